//! A replica: the land rule on the replicated log, and everything that a node can be asked.
//!
//! The data folder has three parts:
//!
//! - `log`, the Raft log. A land is durable once a majority has synced it there.
//! - `state`, the result of applying the log: history, the path index, and the contents that came in
//!   the log, until the crate `upkeep` has put them in the blob store and has found them there.
//! - `derived`, trees and path history. It may be deleted at any time, even while the replica runs.
//!   The head's tree then comes back first.
//!
//! `service` answers requests from these. All that a land needs before the log (cost,
//! access, hashes) runs in parallel on whichever replica got it.
//!
//! Only [`state_folder`] and [`Threads::pool`] touch the operating system. The crate `node` puts a
//! replica together on those. The simulation does so on a disk, a clock and threads of its own.

mod config;
mod duties;
mod feature_level;
mod maintenance;
mod service;
mod state;
mod takeover;
mod threads;

pub use config::Limits;
pub use feature_level::software;
pub use service::{MemberUrls, Replica, ReplicaComponents};
pub use state::{State, state_folder};
pub use takeover::TrunkTakeover;
pub use threads::Threads;
pub use trunkline_state::HistoryItem;
pub use trunkline_upkeep::StoreWitness;
