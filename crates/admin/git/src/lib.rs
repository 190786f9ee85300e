//! Imports a Git history onto the trunk, and exports the trunk to Git.
//!
//! [`import`] lands the first-parent history of one commit. A merge becomes its difference from
//! its first parent. Renames and copies are recorded as Git detects them. The repository is read
//! through the `git` program. Each commit's change id is `git:` followed by its hash, so the trunk
//! itself records how far an import has come. Each land also carries its Git commit, so that a Git
//! gateway can serve the commit under its old id.
//!
//! [`export`] writes a `git fast-import` stream. The exported trees equal the imported trees. The
//! commit ids differ, because committers, time zones, signatures and second parents are not kept.

mod error;
mod export;
mod import;

pub use error::GitError;
pub use export::{ExportReport, export};
#[cfg(any(test, feature = "fuzzing"))]
pub use import::commit::parse_as_everything;
pub use import::{
    CopySearch, ImportOptions, ImportReport, ImportWarning, LeftOut, LeftOutRef, OnWarning,
    RefsReport, import,
};

/// Receives the progress of an import or an export. Each call replaces the previous one.
pub type OnProgress<'a> = &'a (dyn Fn(TransferProgress) + Sync);

/// How far an import or an export has come.
#[derive(Debug, Clone, Copy, Default)]
pub struct TransferProgress {
    /// The commits that are finished.
    pub commits_done: u64,
    /// All commits of this run.
    pub commits: u64,
    /// The files read so far. This count also rises during one large commit.
    pub files_done: u64,
}
