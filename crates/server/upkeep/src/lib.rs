//! What a replica does to keep the blob stores complete, so that it can drop its own copies.
//!
//! The leader does nearly all of it:
//!
//! - `write_behind` puts the contents that came in the log into the stores.
//! - `read_back` reads them again much later, and only then lets the replicas drop them.
//! - `seals` outdates each older copy of a store before that.
//! - `mirror` and `scrub` keep two stores equal and undamaged.
//! - `garbage` deletes the staged contents of closed weeks.
//! - `volumes` completes a copy that is mounted over a folder store.
//!
//! [`StoreWitness`] keeps the log's position in the stores. This crate reaches its replica only through
//! the trait [`Host`].

mod garbage;
mod host;
mod mirror;
mod read_back;
mod retention;
mod retry;
mod scrub;
mod seals;
mod volumes;
mod witness;
mod write_behind;

pub use garbage::keep_collecting;
pub use host::{Condition, FailingPuts, Host, Limits, LiveTables, Work};
pub use retention::{find_lost, will_be_stored};
pub use retry::until_done;
pub use volumes::keep_following_volumes;
pub use witness::StoreWitness;
pub use write_behind::{held_bytes_max, keep_storing};
