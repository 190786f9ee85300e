//! How replicas talk: numbered requests and responses, in length-framed messages.
//!
//! A replica keeps one connection to each peer for each [`Lane`], and opens one more for each
//! snapshot, so nothing large is ever ahead of a heartbeat or a vote.

mod client;
pub(crate) mod framing;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod fuzzing;
mod recovery;
pub(crate) mod wire;

pub(crate) use client::{Lane, Peers};
pub(crate) use recovery::{Epoch, Floor, Report, StandingRequest, StandingTicket, Ticket};
pub(crate) use wire::{Fitness, LeaderRequest, RaftRequest, Request, Response, unexpected};
