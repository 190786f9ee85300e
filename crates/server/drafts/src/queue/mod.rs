//! The merge queue. `docs/reference/queue.md` has its rules, and `docs/design/review.md` the reasons.
//!
//! Safety lies in [`terms`] alone, which the policy gate calls for every submit: each required check
//! must have passed on a tree that equals the landed tree within the result's guard. All other files
//! only arrange for such results to exist. A mistake in them costs a run or a wait.

pub(crate) mod clock;
mod decide;
mod plan;
mod stack;
mod status;
pub(crate) mod terms;
pub(crate) mod trees;

pub(crate) use decide::{Wake, advance, take_step};
pub(crate) use stack::{Admission, QueuedStack};
pub use status::queue;
pub(crate) use status::{entry_status, queue_need, refuse_save_of_queued_draft};
pub use trees::LayerParts;
