//! A working copy: its state, what has changed in it, local commits, landing and pulling.
//!
//! A working copy has three layers. The *base* is the trunk at one number. The *stack* is the local
//! commits on top of the base, and the tree that they produce is the *tip*. The *working files* are
//! what is on disk. [`WorkingCopy`] implements the workflow once for plain checkouts, overlayfs
//! checkouts and mounts. It uses ordinary file operations, and reaches the trunk and the mount only
//! through a [`WorkingCopyHost`].
//!
//! A command snapshots the working files, computes the next value of the user's work, and appends both
//! to the operation log in one atomic step. Only then are files changed, and only those whose versions
//! the log or the trunk holds. So a command may be killed at any point, and can be undone.
//!
//! Each module imports only from the rows below its own:
//!
//! | Modules | Job |
//! |---|---|
//! | `working_copy` | The commands: commit, land, save and take drafts, pull, resolve and release |
//! | `work_merger`, `draft_records` | Merge the files of a replay; keep a draft's record with its commit |
//! | `attributes`, `ancestry` | Apply `.gitattributes`; find a commit's earlier versions in the log |
//! | `trees` | Reads the base and the tip |
//! | `disk_move`, `storing` | Move the working files from one tree to another; copy them into the store |
//! | `scan`, `lineage` | Compare the working files with a tree; follow a file through lands |
//! | `held_open` | Replaced files that a program may still write to |
//! | `staging` | The new files of a move, and the record of which steps were made |
//! | `private_files` | The permissions that a replaced file passes on |
//! | `left_out` | The purged files whose absence is no edit |
//! | `checked_files` | The files that a release may remove |
//! | `ignores`, `hash_cache` | Which files a scan looks at, and which it need not read again |
//! | `state` | The operation log and the rest of `.trunkline`, with the formats of earlier releases |
//! | `work` | Commits, edits and conflicts as plain values, and their replay on a base |
//! | `git_guard` | Keeps Git from acting on the working copy |
//! | `merge`, `mix_up`, `renames`, `patch` | Compare and merge files |
//! | `contents`, `lock` | File contents that have not landed; the lock that each command holds |
//! | `disk`, `host`, `mount_table`, `open_folder`, `permissions` | The local file system, and everything outside the working copy |
//! | `files`, `parallel`, `error`, `limits` | Plain data and helpers |

mod ancestry;
mod attributes;
mod checked_files;
mod contents;
mod disk;
mod disk_move;
mod draft_records;
mod error;
mod files;
mod git_guard;
mod hash_cache;
mod held_open;
mod host;
mod ignores;
mod left_out;
mod limits;
mod lineage;
mod lock;
mod mapped_writes;
mod merge;
mod mix_up;
mod mount_table;
mod open_folder;
mod parallel;
mod patch;
mod permissions;
mod private_files;
mod renames;
mod scan;
mod staging;
mod state;
mod storing;
mod trees;
mod work;
mod work_merger;
mod working_copy;

pub use attributes::unobeyed_attributes;
pub use checked_files::CheckedFiles;
pub use contents::{ContentStore, OVERWRITTEN};
pub use disk::{STATE_FOLDER, SYNC_ATTRIBUTE};
pub use error::{Error, LaterChange, Result, UnfinishedPull, unless_purged};
pub use files::{FileEdit, Rename};
pub use git_guard::{guard_covered_folder, guard_from_git, is_git_guard};
pub use host::{ChangedPaths, Notice, WorkingCopyHost, edits_between};
pub use left_out::mark_left_out;
pub use limits::TEXT_BYTES_MAX;
pub use lock::{FileTime, RELEASED_MARKER, WorkingCopyLock, checked_at, is_released};
pub use mount_table::{Mounted, mounts_within, parse_mount_table};
pub use open_folder::OpenFolder;
pub use patch::{patch, rename_patch};
pub use renames::{recorded_renames, renames_in_commit, stored_renames};
pub use state::{
    Command, LandConditions, LandStatus, Layout, LogEntry, MOUNT_UPPER, Origin, Unsynced,
    base_before_unfinished_move, create, has_signpost, origin, signpost,
};
pub use trunkline_git_format::attributes::NeededConversion;
pub use work::short_id;
pub use working_copy::{
    ConflictKind, DraftStatus, LandOutcome, LineSource, LocalHistory, LocalRevision, LocalWriter,
    MarkerPolicy, PowerCutRecovery, PullOutcome, SaveOptions, SaveOutcome, WorkingCopy,
    WorkingCopyStatus, boot_id, find_root, has_unlanded_work, mark_as_overlay,
    mark_conflicts_reported, mark_unsynced, mark_untrusted, reattach, substitute_lost_layers,
};
