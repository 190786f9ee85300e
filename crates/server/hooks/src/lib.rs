//! Posts lands and the events of drafts to the URLs that an administrator has registered.
//!
//! Only the leader posts. Each hook has a task that reads the feeds from the hook's place, and posts one
//! event at a time until the receiver accepts it. The places go into the log every few seconds, so a new
//! leader repeats some events, and skips none.
//!
//! - `admin` checks and proposes changes to the hooks.
//! - `delivery` runs the tasks, and records their places.
//! - `events` turns the feeds into bodies, and `receiver` signs and posts them.

mod admin;
mod delivery;
mod events;
mod limits;
mod receiver;

pub use admin::{change, list};
pub use delivery::deliver;
