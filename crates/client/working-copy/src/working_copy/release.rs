//! Checking that removing a working copy loses no work.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use trunkline_model::{GIT_FOLDER, RepoPath, Selection};

use super::WorkingCopy;
use crate::checked_files;
use crate::disk::folders_above;
use crate::error::{Error, Result};
use crate::host::ChangedPaths;

impl WorkingCopy<'_> {
    /// Marks the working copy as released, unless removing it would lose work. Checking and
    /// marking happen under one lock, so no commit can come between. An editor takes no lock, so the
    /// removal that follows keeps whatever has changed since the check began.
    pub fn release(self) -> Result<()> {
        self.lock.mark_check_start()?;
        let listed = self.list_files();
        // Only a user who has no work here may be told that `--force` saves the room for the list.
        self.refuse_to_lose_work().and(listed).inspect_err(|_| {
            self.lock.unmark_check_start();
            checked_files::forget(&self.disk);
        })?;
        self.lock.mark_released()
    }

    fn list_files(&self) -> Result<()> {
        let base = self.trees().listed_base()?.unwrap_or_default();
        let roots = self.host.touched()?.roots(&self.disk, &base)?;
        checked_files::record(&self.disk, &roots, self.state.head.origin.layout).map_err(|error| {
            match error {
                Error::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
                    Error::NoRoomToRelease
                }
                other => other,
            }
        })
    }

    fn refuse_to_lose_work(&self) -> Result<()> {
        if let Some(shelf) = self.shelves().next() {
            return Err(Error::HoldsShelf(shelf.to_owned()));
        }
        // This slow search comes first, so that an edit during it leaves the working copy whole.
        let nested = self.refuse_nested_repositories(&self.host.touched()?);
        // A `.gitignore` names what a build can make again. The user's own rules hide notes and
        // secrets too, so the files that only they hide count as work here.
        let (touched, ignores) =
            (self.host.touched()?, self.trees().ignores().without_global_rules());
        let found = self.differences_where(&touched, &Selection::everything(), ignores)?;
        if self.state.has_unlanded_commits() || !found.is_empty() && self.has_unlanded_work()? {
            return Err(Error::UnlandedWork(self.disk.root_path().to_owned()));
        }
        nested?;
        if !found.edits.is_empty() {
            let paths = found.edits.into_iter().map(|edit| edit.path);
            return Err(Error::GloballyIgnored(paths.collect()));
        }
        let newly_ignored = self.newly_ignored()?;
        if !newly_ignored.is_empty() {
            return Err(Error::NewlyIgnored(newly_ignored));
        }
        let formerly_ignored = self.formerly_ignored()?;
        if !formerly_ignored.is_empty() {
            return Err(Error::FormerlyIgnored(formerly_ignored));
        }
        self.sole_copies()?.pop().map_or(Ok(()), |folder| Err(Error::HoldsSoleCopies(folder)))
    }

    /// Fails if the folder holds another working copy or a Git repository. This searches the ignored
    /// folders too, which a scan for changes leaves out.
    fn refuse_nested_repositories(&self, touched: &ChangedPaths) -> Result<()> {
        let refuse_git = |folder: &RepoPath| match self.disk.holds_folder(folder, GIT_FOLDER) {
            true => Err(Error::HoldsGitRepository(self.disk.display_path(folder).join(GIT_FOLDER))),
            false => Ok(()),
        };
        let base = self.trees().listed_base()?.unwrap_or_default();
        let mut left = touched.roots(&self.disk, &base)?.paths().to_vec();
        // A `.git` folder is touched under its stand-in name, so it lies beside one of these paths.
        folders_above(left.iter()).iter().try_for_each(refuse_git)?;
        while let Some(path) = left.pop() {
            let Some(folder) = self.disk.folder(&path)? else { continue };
            if !path.is_root() && self.disk.is_working_copy(&path) {
                return Err(Error::HoldsWorkingCopy(self.disk.display_path(&path)));
            }
            refuse_git(&path)?;
            // A folder that cannot be listed, or whose path is too long, is no usable working copy.
            let names = folder.subfolder_names().unwrap_or_default();
            left.extend(names.iter().flat_map(|name| path.join(name)));
        }
        Ok(())
    }
}
