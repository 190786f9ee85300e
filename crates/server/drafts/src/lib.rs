//! Drafts, their review, the merge queue, and the gate that judges every land by the policies.
//!
//! This crate decides what a request about a draft means, and what a change still needs. The rows are
//! in `trunkline-state`, and the rules of `POLICY` files in `trunkline-policy`. All that needs a log,
//! a disk or a blob store is behind [`Host`], which a replica implements.
//!
//! Each kind of request has a file. Every request about a draft first confirms that its host is
//! current, so its answer covers every record that was acknowledged before, on any node.

mod authorship;
mod base_tree;
mod blocks;
mod cancel;
mod conditions;
mod contents;
mod departures;
mod evidence;
mod host;
mod line;
mod lineage;
mod list;
mod merge;
mod named_paths;
mod people;
mod policy_gate;
mod policy_mistakes;
mod queue;
mod queue_index;
mod queue_limits;
mod read;
mod readiness;
mod rebase;
mod records;
mod refused_content;
mod renewal;
mod results;
mod review;
mod reviewed;
mod run_requests;
mod save;
mod stack;
mod submit;
mod update;
mod waiting;

pub use base_tree::files_replaced_by_stack;
pub use conditions::is_one_line;
pub use host::{Condition, Host, Work};
pub use list::list;
pub use named_paths::refuse_patterns;
pub use policy_gate::{Judgement, PolicyGate, refuse_for_good, withdraw_land};
pub use queue::{LayerParts, queue};
pub use queue_index::QueueIndex;
pub use read::{changes, draft, events, version};
pub use records::CHANGE_MEMORY_BYTES;
pub use refused_content::content_rules;
pub use reviewed::ReviewedVersion;
pub use save::save;
pub use submit::submit;
pub use update::update;
pub use waiting::land_waiting_drafts;
