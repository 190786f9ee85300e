//! A replica: the land rule on the replicated log, and everything that a node can be asked.
//!
//! The data folder has three parts:
//!
//! - `log`, the Raft log. A land is durable once a majority has synced it there.
//! - `state`, the result of applying the log: history, the path index, and the contents that came in
//!   the log, until `write_behind` has put them in the blob store and `read_back` has found them there.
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
mod garbage;
mod maintenance;
mod mirror;
mod read_back;
mod scrub;
mod seals;
mod service;
mod state;
mod takeover;
mod threads;
mod witness;
mod write_behind;

pub use config::Limits;
pub use feature_level::software;
pub use service::{MemberUrls, Replica, ReplicaComponents};
pub use state::{State, state_folder};
pub use takeover::TrunkTakeover;
pub use threads::Threads;
pub use trunkline_state::HistoryItem;
pub use witness::StoreWitness;
