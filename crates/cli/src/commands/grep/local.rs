//! The files of a working copy that are not as in its base. They are searched on this machine.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use trunkline_grep::{Grep, LineWindow};
use trunkline_model::{Name, RepoPath, Selection};
use trunkline_protocol::MatchedFile;
use trunkline_working_copy::{Origin, STATE_FOLDER};

use crate::error::{CommandError, Result};
use crate::working_copy::CurrentWorkingCopy;

/// The default stands for a search outside any working copy.
#[derive(Default)]
pub(super) struct LocalFiles {
    pub(super) origin: Option<Origin>,
    root: PathBuf,
    /// The paths for which the disk counts, and not the base.
    replaced: BTreeSet<RepoPath>,
    unsearched: BTreeSet<RepoPath>,
}

impl LocalFiles {
    pub(super) fn list(
        current: &CurrentWorkingCopy<'_>,
        selection: &Selection,
        grep: &Grep,
    ) -> Result<Self> {
        let working_copy = current.open_to_read()?;
        let replaced = working_copy.paths_unlike_base(selection)?;
        let mut unvisited = Selection::from(replaced.clone()).paths().to_vec();
        let mut local = LocalFiles {
            origin: Some(working_copy.origin().clone()),
            root: current.root().to_owned(),
            replaced: replaced.into_iter().collect(),
            unsearched: BTreeSet::new(),
        };
        drop(working_copy);
        while let Some(path) = unvisited.pop() {
            let on_disk = local.on_disk(&path);
            let Some(found) = unless_gone(&path, on_disk.symlink_metadata())? else { continue };
            if found.is_file() && grep.includes(&path) {
                local.replaced.insert(path.clone());
                local.unsearched.insert(path);
            } else if found.is_dir() {
                let entries =
                    fs::read_dir(on_disk).and_then(Iterator::collect::<io::Result<Vec<_>>>);
                let entries = unless_gone(&path, entries)?.unwrap_or_default();
                let names = entries
                    .iter()
                    .map(|entry| entry.file_name())
                    .filter(|name| name != STATE_FOLDER);
                // A name that the trunk cannot hold, such as `.git`, is no part of the repository.
                unvisited.extend(
                    names.filter_map(|name| path.join(&Name::new(name.as_bytes()).ok()?).ok()),
                );
            }
        }
        Ok(local)
    }

    pub(super) fn replaces(&self, path: &RepoPath) -> bool {
        self.replaced.contains(path)
    }

    /// Searches the files that sort before `end`, or else all that are left.
    pub(super) fn search_before(
        &mut self,
        end: Option<&RepoPath>,
        grep: &Grep,
        print: &mut impl FnMut(&MatchedFile) -> Result,
    ) -> Result {
        while self.unsearched.first().is_some_and(|path| end.is_none_or(|end| path < end))
            && let Some(path) = self.unsearched.pop_first()
        {
            let scanned = File::open(self.on_disk(&path))
                .and_then(|mut file| grep.scan(&path, &mut file, LineWindow::ALL));
            if let Some(scanned) = unless_gone(&path, scanned)?.filter(|scanned| scanned.is_found) {
                print(&MatchedFile { path, lines: scanned.lines })?;
            }
        }
        Ok(())
    }

    fn on_disk(&self, path: &RepoPath) -> PathBuf {
        self.root.join(OsStr::from_bytes(path.as_bytes()))
    }
}

/// A file that has been deleted has no lines.
fn unless_gone<T>(path: &RepoPath, outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(cause) => Err(CommandError::failed(format!("cannot search {path:?}: {cause}"))),
    }
}
