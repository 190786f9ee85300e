//! The real server and the real client, around a service that fails on cue.
//!
//! These tests need a fault at an exact point, such as in the middle of a stream. What the API
//! answers is tested against real clusters, with the command line's tests.

mod blame;
mod connections;
mod failover;
mod limits;
mod memory;
mod overload;
mod rig;
mod versions;
mod views;
