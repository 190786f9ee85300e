//! The real binary against real clusters. A module for each topic; see [`harness`] to add one.

mod git;
mod harness;

mod house_rules;
mod local_cluster;
mod main_job;
