//! The land rule as a deterministic state machine. It uses no network, clock or randomness.
//!
//! A [`Proposal`] checks the form and the cost of a stack, and turns the stack into log entries.
//! Every replica passes those entries to [`apply`], which reads the state through [`Tables`] and
//! returns the [`Writes`] to make and a [`Reply`] for each entry. The rule itself is in `rule.rs`.
//!
//! The log may deliver a command twice, and the second copy may come after later commands. The
//! documentation of each [`Command`] says why that is harmless.
//!
//! Replicas of different versions share one log. [`FEATURE_LEVEL`] explains how they stay equal.
//!
//! ```
//! use trunkline_model::{ChangeId, Changes, Header, Seq, Timestamp};
//! use trunkline_state::{MemoryTables, Outcome, Proposal, TokenId};
//!
//! let header = Header {
//!     change_id: ChangeId::new("first")?,
//!     author: "ada".into(),
//!     landed_by: "ada".into(),
//!     time: Timestamp(0),
//!     message: "Start".into(),
//!     extensions: Default::default(),
//! };
//! let token = TokenId::new("ada".into(), 0);
//! let proposal = Proposal::new(token, Seq::ZERO, [(header, &Changes::default())])?;
//! let entries = proposal.into_entries(Vec::new());
//!
//! let mut state = MemoryTables::default();
//! let replies = state.apply(&[entries.verdict.clone(), entries.verdict])?;
//! assert_eq!(replies, [Ok(Outcome::Landed(Seq(1))), Ok(Outcome::Landed(Seq(1)))]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod apply;
mod attempts;
mod audit;
mod backlog;
mod backup_places;
mod command;
mod convert;
mod drafts;
mod earlier_restores;
mod feature_levels;
pub mod git_boundaries;
mod git_heads;
pub mod git_index;
pub mod git_layers;
mod history;
mod history_scan;
mod hook_holders;
mod hooks;
mod index;
mod info;
mod limits;
mod memory;
mod name_history;
mod names;
mod path_key;
mod policies;
mod preload;
mod proposal;
mod purges;
mod quotas;
mod releases;
mod replay;
mod reply;
mod restore;
mod retained;
mod returned_chunks;
mod rule;
mod sign_ins;
mod staged_contents;
mod staging;
mod tables;
mod tip;
mod tokens;
mod transaction;
mod uploads;
mod weeks;
mod written_files;

pub use apply::{Applied, apply, apply_preloaded};
pub use attempts::{REFUSED_ATTEMPTS_FEATURE_LEVEL, is_attempt_refused};
pub use audit::{AUDIT_FEATURE_LEVEL, audit_event_of_request, audit_events_after};
pub use backlog::{BacklogBatch, QueuedBatch, backlog_object};
pub use backup_places::{BACKUP_PLACES_FEATURE_LEVEL, PlaceRecord, backup_places};
pub use command::{
    CHECKED_INPUTS_FEATURE_LEVEL, Command, DraftCommand, DraftOperation, EntryHeader,
    FULL_CHECK_NAMES_FEATURE_LEVEL, Fragment, InlineObject, NewVersion, PolicyEdit, PreparedLand,
    Reporters, StagingId, TokenId, TokenRecord, UploadedObject, WaitingSubmit,
};
pub use convert::{disk_error, proposal_error, refusal_error, summary, token_id, unexpected};
pub use drafts::queue::{EntryPlan, QUEUE_FEATURE_LEVEL, QueueEntry, QueueStep, QueueTotals};
pub use drafts::{
    DRAFT_KEY_PREFIX, DataLoss, DraftRecord, DraftRoom, DraftStanding, KeptNumbers,
    drafts_in_state, first_version_changes_under, read_candidate, read_draft_event, read_version,
    version_changes, version_landed_as, waiting_drafts,
};
pub use git_heads::offered_git_head;
pub use history::{LandRecord, changes_starting_with, find_change};
pub use history_scan::scan_lands;
pub use hook_holders::is_hook_holder;
pub use hooks::{HOOKS_FEATURE_LEVEL, HookCommand, next_position, read_hooks};
pub use index::{files_beneath, last_write, touched_since};
pub use info::{
    Backlog, BatchNumber, DraftTotals, RetainedNumber, RetainedTotals, StateInfo, UploadNumber,
    UploadTotals,
};
pub use limits::{BRANCH_WEIGHT_MAX, ENTRY_BYTES, PAGE_CHANGES_MAX, TICKS_PER_WEEK};
pub use memory::MemoryTables;
pub use name_history::{NameHistory, accounts_at, accounts_of_name, present_names};
pub use names::{
    account_id, is_name_free, is_name_of_person, name_last_given, name_of_person, names_of_people,
    needs_binding,
};
pub use path_key::{PathKey, PathWalk};
pub use policies::policies_in_force;
pub use preload::Preload;
pub use proposal::{InvalidProposal, Proposal};
pub use purges::{ErasureReport, PURGE_FEATURE_LEVEL, PurgeTotals, erasure_reports, tombstones};
pub use quotas::{QuotaUse, quota_uses};
pub use releases::{
    Named, RELEASES_FEATURE_LEVEL, ReleaseCommand, ReleaseTotals, branch_name, branches_after,
    deleted_tags, find_name, has_release_receipt, read_branch, read_release_event,
    release_events_after, tags_after,
};
pub use replay::{IndexedStack, ReplayedIndex};
pub use reply::{
    DraftReceipt, Misfit, Outcome, PathConflict, Refusal, Reply, decode_reply, encode_reply,
};
pub use restore::{
    AdminRecord, DraftHistoryEntry, HistoryItem, ReleaseHistoryEntry, restore_receipt,
};
pub use retained::{RetainedBatch, is_retained};
pub use sign_ins::{SignInRecord, sign_ins_of};
pub use staged_contents::{StagedReceipt, staged_object};
pub use staging::{LandEntries, StagedLand, staged_lands};
pub use tables::{KeyRange, Rows, Table, Tables, Writes};
pub use tip::{Tip, changeset_id_at, land_at};
pub use tokens::{informed_nodes, revocations, token_records};
pub use uploads::{Upload, UploadEvent, UploadReceipt, UploadStatus, uploaded_object};
pub use weeks::{Week, oldest_live_week};
pub use written_files::written_files;

pub use feature_levels::{
    AUTHORITY_FEATURE_LEVEL, CREATOR_ROOM_FEATURE_LEVEL, DRAFTS_FEATURE_LEVEL, FEATURE_LEVEL,
    GIT_HEADS_FEATURE_LEVEL, INFORMED_NODES_FEATURE_LEVEL, KEPT_PARTS_FEATURE_LEVEL,
    LAST_RESULT_FEATURE_LEVEL, LASTING_REFUSALS_FEATURE_LEVEL, POLICY_WRITERS_FEATURE_LEVEL,
    RENEWAL_FEATURE_LEVEL, RETENTION_FEATURE_LEVEL, SHARED_QUOTA_FEATURE_LEVEL,
    STAGING_FEATURE_LEVEL, STRICT_RULES_FEATURE_LEVEL, TOKEN_LIST_FEATURE_LEVEL,
    UNDISTURBED_SUBMITS_FEATURE_LEVEL, check_feature_level,
};

/// Reads an object that came in the log, with a land or ahead of one. If an accepted land names the
/// object and this gives `None`, the blob store has it.
pub fn unstored_object(
    tables: &dyn Tables,
    id: trunkline_model::ObjectId,
) -> std::io::Result<Option<InlineObject>> {
    backlog_object(tables, id)?.map_or_else(|| uploaded_object(tables, id), |it| Ok(Some(it)))
}
