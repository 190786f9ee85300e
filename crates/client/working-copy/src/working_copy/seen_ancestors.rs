//! Remembering which versions a mount's uncommitted edits were made to.
//!
//! A mount lists no base. If the trunk loses that base, only this record and the operation log can tell
//! the user's edit from the trunk's. A missing record costs needless conflicts, so it is not synced.

use std::collections::BTreeMap;

use trunkline_model::{ChangesetId, FileEntry, RepoPath, Selection};

use super::WorkingCopy;
use crate::error::Result;
use crate::scan::Differences;
use crate::state::Layout;
use crate::state::file::{encode, read_cache};

const FILE: &str = "seen-ancestors";

/// A new file has `None`.
type Ancestors = BTreeMap<RepoPath, Option<FileEntry>>;

impl WorkingCopy<'_> {
    /// Notes the old versions of these edits, for a command that records no operation.
    pub(super) fn note_ancestors(
        &self,
        Differences { edits, lacks_rules, .. }: &Differences,
        selection: &Selection,
    ) {
        if self.origin().layout != Layout::Mount || self.state.head.pending.is_some() {
            return;
        }
        let known = self.ancestors_on(self.origin().base_id);
        let mut all = known.clone();
        // Builds leave many new files that go again.
        let is_edited =
            |path: &RepoPath| edits.binary_search_by(|edit| edit.path.cmp(path)).is_ok();
        all.retain(|path, old| old.is_some() || !selection.covers(path) || is_edited(path));
        let is_committed =
            |path| self.state.view.work.stack.iter().any(|it| it.edits.contains_key(path));
        let of_base = edits.iter().filter(|edit| !is_committed(&edit.path));
        let counting = of_base.filter(|edit| edit.old.is_some() || !lacks_rules);
        all.extend(counting.map(|edit| (edit.path.clone(), edit.old)));
        if all != known {
            let _ = std::fs::write(
                self.disk.state_folder().join(FILE),
                encode(&(self.origin().base_id, all)),
            );
        }
    }

    /// The noted files of the base that the newest operation has left.
    pub(super) fn seen_ancestors(&mut self) -> Result<Ancestors> {
        let folder = self.disk.state_folder();
        self.state.begin_log(&folder)?;
        let newest = self.state.head.read(&folder, self.state.head.newest())?;
        Ok(self.ancestors_on(newest.after.origin.base_id))
    }

    fn ancestors_on(&self, base: ChangesetId) -> Ancestors {
        let noted: Option<(ChangesetId, Ancestors)> =
            read_cache(&self.disk.state_folder().join(FILE));
        noted.filter(|(id, _)| *id == base).map(|(_, files)| files).unwrap_or_default()
    }
}
