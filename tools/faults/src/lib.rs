//! Attacks Trunkline's promises from the outside, on real processes.
//!
//! - [`load`] lands, reads, watches, checks out, works in working copies and backs up, and writes
//!   down a [`record`] of all that it sends and gets back. It judges nothing.
//! - [`check`] replays the records on a plain model of the trunk, and names each broken promise.
//! - [`suite`] does both while it breaks a [`rig`], which is a cluster on this machine. On separate
//!   machines, `load` and `check` run alone and something else does the breaking.
//! - [`reviews`] races submits of drafts against votes and policies under the same faults.
//! - [`failover`] and [`overload`] measure the promises that are about time.
//! - [`git`] does all of that for real `git` clients and the Git gateways.
//! - [`attacks`] sets one hostile client against a cluster that is at work.
//!
//! The checks were written from the documents, without reading the product's code, and this crate
//! links none of it. `docs/design/promises.md` lists the promises, and `docs/design/fault-testing.md` the commands.

pub mod api;
pub mod attacks;
pub mod change;
pub mod check;
pub mod failover;
pub mod git;
pub mod load;
pub mod lost_region;
pub mod overload;
pub mod record;
pub mod reviews;
pub mod rig;
pub mod suite;
