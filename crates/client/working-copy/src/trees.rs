//! Reading a working copy's base and tip, and the rules that apply to its files. Nothing here changes the work.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use trunkline_model::{RepoPath, Selection};

use crate::contents::ContentStore;
use crate::disk::Disk;
use crate::error::Result;
use crate::files::FileList;
use crate::host::WorkingCopyHost;
use crate::ignores::Ignores;
use crate::merge::Merger;
use crate::state::{Layout, State};

/// The part of an open working copy that can only be read.
#[derive(Clone, Copy)]
pub(crate) struct Trees<'a> {
    pub(crate) host: &'a dyn WorkingCopyHost,
    pub(crate) disk: &'a Disk,
    pub(crate) contents: &'a ContentStore<'a>,
    pub(crate) state: &'a State,
    /// A checkout's base, once it has been read.
    pub(crate) listed: &'a OnceLock<Arc<FileList>>,
}

impl<'a> Trees<'a> {
    /// The base's files: at least those that are selected.
    pub(crate) fn base(self, selection: &Selection) -> Result<Arc<FileList>> {
        match self.listed_base()? {
            Some(all) => Ok(all),
            None if selection.paths().is_empty() => Ok(Arc::default()),
            None => Ok(Arc::new(FileList::of_manifest(self.host.mounted_files(selection)?))),
        }
    }

    /// The base's files: at least those at exactly these paths.
    pub(crate) fn base_at(self, paths: &BTreeSet<RepoPath>) -> Result<FileList> {
        match self.state.head.origin.layout {
            Layout::Checkout => {
                self.state.head.base.find(&self.disk.state_folder(), &Vec::from_iter(paths))
            }
            Layout::Mount => self.base(&paths.iter().cloned().collect()).map(Arc::unwrap_or_clone),
        }
    }

    /// The tip's files: at least those that are selected.
    pub(crate) fn tip(self, selection: &Selection) -> Result<FileList> {
        Ok(Arc::unwrap_or_clone(self.base(selection)?).with(self.state.stack_changes()))
    }

    /// All the base's files, if the state lists them.
    pub(crate) fn listed_base(self) -> Result<Option<Arc<FileList>>> {
        if self.state.head.origin.layout == Layout::Checkout && self.listed.get().is_none() {
            let listed = self.state.head.base.load(&self.disk.state_folder())?;
            self.listed.get_or_init(|| Arc::new(listed));
        }
        Ok(self.listed.get().cloned())
    }

    pub(crate) fn merger(self) -> Merger<'a> {
        Merger { disk: self.disk, contents: self.contents }
    }

    pub(crate) fn ignores(self) -> Ignores<'a> {
        Ignores::new(self.disk, &self.state.head.origin, Some(self.host))
            .hiding(Some(&self.state.head.formerly_ignored))
    }

    /// Those of these files that a rule hides, and whether some rules could not be fetched.
    pub(crate) fn ignored_among<'p>(
        self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<(Vec<RepoPath>, bool)> {
        let mut ignores = self.ignores();
        let mut ignored = Vec::new();
        for path in paths {
            ignored.extend(ignores.is_ignored(path, false)?.then(|| path.clone()));
        }
        Ok((ignored, ignores.lacks_rules()))
    }
}
