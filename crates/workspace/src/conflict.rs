//! Merges that the user must finish, and how it is known that they have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trunkline_model::{ChangeId, FileEntry, RepoPath, Selection};

use crate::merge::can_be_text;
use crate::recut::Recut;
use crate::state::State;
use crate::{Error, Result, Workspace, markers};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Conflict {
    pub(crate) path: RepoPath,
    /// The local commit that the resolution belongs in.
    pub(crate) commit: Option<ChangeId>,
    pub(crate) sign: Sign,
}

/// What shows that a conflict is still open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sign {
    /// The file holds markers.
    Markers,
    /// The file is as the merge left it.
    Unchanged(Option<FileEntry>),
    /// Something is still at this path, to which it was moved out of the way.
    Exists,
    /// Nothing: the user has said that it is resolved.
    Resolved,
}

impl State {
    pub(crate) fn conflict_at(&mut self, path: &RepoPath) -> Option<&mut Conflict> {
        self.conflicts.iter_mut().find(|conflict| conflict.path == *path)
    }

    pub(crate) fn note_conflict(&mut self, path: &RepoPath, sign: Sign) {
        match self.conflict_at(path) {
            Some(conflict) => conflict.sign = sign,
            None => self.conflicts.push(Conflict { path: path.clone(), commit: None, sign }),
        }
    }
}

/// What `resolve` does about a file that still holds markers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Markers {
    /// It fails.
    Refuse,
    /// They are meant to be there, and may be committed.
    Keep,
}

impl Workspace<'_> {
    /// Declares the selected conflicts resolved as the files are now, and names them.
    pub fn resolve(&mut self, selection: &Selection, markers: Markers) -> Result<Vec<RepoPath>> {
        let edits = self.edits(selection)?;
        let marked = self.adding_markers(&edits, |path, file| self.disk.read(path, file.mode))?;
        if markers == Markers::Refuse && !marked.is_empty() {
            return Err(Error::Markers(marked));
        }
        let meant = edits.iter().filter(|edit| marked.binary_search(&edit.path).is_ok());
        self.state.meant_markers.extend(meant.filter_map(|edit| Some(edit.new?.content)));
        let mut resolved = BTreeSet::from_iter(marked);
        for conflict in self.state.conflicts.iter_mut().filter(|it| selection.covers(&it.path)) {
            conflict.sign = Sign::Resolved;
            resolved.insert(conflict.path.clone());
        }
        self.save()?;
        Ok(resolved.into_iter().collect())
    }

    pub(crate) fn unresolved(&self) -> Result<Vec<RepoPath>> {
        let mut paths = BTreeSet::new();
        for conflict in &self.state.conflicts {
            if self.is_open(conflict)? {
                paths.insert(conflict.path.clone());
            }
        }
        // The markers may have been moved or copied to another file.
        if self.state.conflicts.iter().any(|it| it.sign == Sign::Markers) {
            let edits = self.edits(&Selection::everything())?;
            paths
                .extend(self.adding_markers(&edits, |path, file| self.disk.read(path, file.mode))?);
        }
        Ok(paths.into_iter().collect())
    }

    fn is_open(&self, Conflict { path, sign, .. }: &Conflict) -> Result<bool> {
        Ok(match (*sign, self.disk.file(path)?) {
            (Sign::Markers, Some(file)) if self.state.meant_markers.contains(&file.content) => {
                false
            }
            (Sign::Markers, Some(file)) if can_be_text(&file) => {
                markers::count(&self.disk.read(path, file.mode)?) > 0
            }
            (Sign::Markers, Some(file)) => file.size > crate::TEXT_BYTES_MAX,
            (Sign::Markers, None) | (Sign::Resolved, _) => false,
            (Sign::Unchanged(left), now) => {
                let mut recut = Recut::new(&self.disk, Some(&self.contents));
                left == now.map(|found| recut.recognise(found, &[left]))
            }
            (Sign::Exists, _) => self.disk.look(path)?.is_some(),
        })
    }

    /// Fails if a conflict is open. Otherwise puts each resolution into the commit that waits for
    /// it, and says whether there were conflicts.
    pub(crate) fn take_resolutions(&mut self) -> Result<bool> {
        if self.state.conflicts.is_empty() {
            return Ok(false);
        }
        let open = self.unresolved()?;
        if !open.is_empty() {
            return Err(Error::Unresolved(open));
        }
        let waiting = self.state.conflicts.iter().filter(|it| it.commit.is_some());
        let waiting: Selection = waiting.map(|it| it.path.clone()).collect();
        let (tip, resolutions) = (self.tip(&waiting)?, self.take_edits(self.edits(&waiting)?)?);
        let conflicts = std::mem::take(&mut self.state.conflicts);
        let mut by_commit: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for edit in resolutions {
            let id =
                conflicts.iter().find(|it| it.path == edit.path).and_then(|it| it.commit.as_ref());
            let index = self.state.stack.iter().position(|commit| Some(&commit.change_id) == id);
            // A resolution that swaps a file and a folder stays an edit, for a commit of its own.
            if let Some(index) = index.filter(|_| !tip.obstructs(&edit.path)) {
                by_commit.entry(index).or_default().push(edit);
            }
        }
        for (index, edits) in by_commit {
            self.fold_into(index, &edits)?;
        }
        self.save()?;
        Ok(true)
    }
}
