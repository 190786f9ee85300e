//! Remembering which versions a mount's uncommitted edits were made to.
//!
//! A mount lists no base. If the trunk loses that base, only this record and the operation log can tell
//! the user's edit from the trunk's. A missing record costs needless conflicts, so it is not synced.

use std::collections::BTreeMap;

use trunkline_model::{ChangesetId, FileEntry, RepoPath};

use super::WorkingCopy;
use crate::error::Result;
use crate::files::FileEdit;
use crate::state::Layout;
use crate::state::file::{encode, read_cache};

const FILE: &str = "seen-ancestors";

type Ancestors = BTreeMap<RepoPath, FileEntry>;

impl WorkingCopy<'_> {
    /// Notes the old versions of these edits, for a command that records no operation.
    pub(super) fn note_ancestors(&self, edits: &[FileEdit]) {
        if self.origin().layout != Layout::Mount || self.state.head.pending.is_some() {
            return;
        }
        let known = self.ancestors_on(self.origin().base_id);
        let mut all = known.clone();
        let is_committed =
            |path| self.state.view.work.stack.iter().any(|it| it.edits.contains_key(path));
        let of_base = edits.iter().filter(|edit| !is_committed(&edit.path));
        all.extend(of_base.filter_map(|edit| Some((edit.path.clone(), edit.old?))));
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
