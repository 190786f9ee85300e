//! Measures a Trunkline cluster from the outside, and checks every answer that it gives.
//!
//! A run has four steps, each a module:
//!
//! 1. [`generate`] makes a Git repository and a [`trace`] of lands and checkouts from a seed.
//! 2. [`replay`] plays the trace, or one machine's slice of it, in open loop through the HTTP API and
//!    the `trunkline` command. It judges nothing: it only writes down a [`record`].
//! 3. [`check`] compares the records with a plain model of the trunk, after the clock has stopped.
//! 4. [`report`] turns the same records into latencies, rates and costs.
//!
//! The model shares no code with the product, so that one mistake cannot hide in both. The only
//! product code in this crate sends the lands that the JSON API cannot carry.
//!
//! `docs/design/benchmarks.md` says how to use it and what each figure means.

pub mod age;
pub mod check;
pub mod cluster;
pub mod content;
pub mod control_group;
pub mod cores;
pub mod drafts;
pub mod folder;
pub mod generate;
mod git;
pub mod load;
pub mod prepared;
pub mod queue;
mod random;
pub mod record;
pub mod replay;
pub mod report;
pub mod search;
pub mod trace;
