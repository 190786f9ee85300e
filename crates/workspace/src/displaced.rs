//! Copies of the versions that local commits have had to give up.
//!
//! A commit whose version of a file does not merge gets it back through the working file. But that
//! may have moved on, so the version is first written to `.trunkline/displaced/BASE/COMMIT/PATH`.
//! These are plain files for the user, and nothing but `release` removes them.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use trunkline_model::{ChangeId, FileEntry, Mode, RepoPath};

use crate::disk::Syncing;
use crate::error::{At, shown};
use crate::{Result, Workspace, state};

impl Workspace<'_> {
    /// The folder of the copies that were made in moving to the present base, if any were.
    pub fn displaced(&self) -> Option<PathBuf> {
        Some(self.displaced_folder()).filter(|folder| folder.exists()).map(|it| shown(&it))
    }

    /// The copy is durable when this returns. A symlink's holds its target.
    pub(crate) fn copy_displaced(
        &self,
        commit: &ChangeId,
        path: &RepoPath,
        file: FileEntry,
    ) -> Result<()> {
        let file = FileEntry { mode: Mode::File, ..file };
        let staged = self.disk.stage(&file, &self.contents, Syncing::EachFile)?;
        let commit: String = commit.as_str().chars().take(8).collect();
        let copy = self.displaced_folder().join(commit).join(OsStr::from_bytes(path.as_bytes()));
        let folder = copy.parent().expect("it has just been joined to one");
        fs::create_dir_all(folder).and_then(|()| fs::rename(staged, &copy)).at(&copy)?;
        let top = self.disk.state_folder();
        folder.ancestors().take_while(|above| above.starts_with(&top)).try_for_each(state::sync)
    }

    fn displaced_folder(&self) -> PathBuf {
        self.disk.state_folder().join(format!("displaced/{}", self.state.origin.base))
    }
}
