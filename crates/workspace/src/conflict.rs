//! Merges that the user must finish, and how it is known that they have.

use serde::{Deserialize, Serialize};
use trunkline_model::{Change, ChangeId, Changes, FileEntry, RepoPath, Selection};

use crate::disk::OnDisk;
use crate::merge::{can_be_text, has_markers};
use crate::state::State;
use crate::{Error, Result, Workspace};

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

    /// Drops commits that merging has left with nothing to do and nothing to wait for.
    pub(crate) fn drop_empty_commits(&mut self) {
        let awaited = |id| self.conflicts.iter().any(|it| it.commit.as_ref() == Some(&id));
        self.stack.retain(|commit| !commit.changes.is_empty() || awaited(commit.change_id.clone()));
    }
}

impl Workspace<'_> {
    /// Declares the selected conflicts resolved as the files are now, and names them.
    pub fn resolve(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let mut resolved = Vec::new();
        for conflict in self.state.conflicts.iter_mut().filter(|it| selection.covers(&it.path)) {
            conflict.sign = Sign::Resolved;
            resolved.push(conflict.path.clone());
        }
        self.save()?;
        Ok(resolved)
    }

    pub(crate) fn unresolved(&self) -> Result<Vec<RepoPath>> {
        let mut paths = Vec::new();
        for conflict in &self.state.conflicts {
            if self.is_open(conflict)? {
                paths.push(conflict.path.clone());
            }
        }
        paths.sort_unstable();
        Ok(paths)
    }

    fn is_open(&self, Conflict { path, sign, .. }: &Conflict) -> Result<bool> {
        let found = self.disk.look(path)?;
        let file = match found {
            Some(OnDisk::File(stat)) => Some(self.disk.identify(path, stat.mode)?),
            _ => None,
        };
        Ok(match (sign, file) {
            (Sign::Markers, Some(file)) if can_be_text(&file) => {
                has_markers(&self.disk.read(path, file.mode)?)
            }
            (Sign::Markers, Some(file)) => file.size > crate::TEXT_BYTES_MAX,
            (Sign::Markers, None) | (Sign::Resolved, _) => false,
            (Sign::Unchanged(left), now) => *left == now,
            (Sign::Exists, _) => found.is_some(),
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
        let conflicts = std::mem::take(&mut self.state.conflicts);
        let waiting: Selection =
            conflicts.iter().filter(|it| it.commit.is_some()).map(|it| it.path.clone()).collect();
        let tip = self.tip(&waiting)?;
        for edit in self.keep_contents(self.edits(&waiting)?)? {
            let id =
                conflicts.iter().find(|it| it.path == edit.path).and_then(|it| it.commit.as_ref());
            let commit = self.state.stack.iter_mut().find(|commit| Some(&commit.change_id) == id);
            // A resolution that swaps a file and a folder stays an edit, for a commit of its own.
            if let Some(commit) = commit.filter(|_| !tip.obstructs(&edit.path)) {
                let resolution = Change { path: edit.path, file: edit.new, copied_from: None };
                commit.changes = Changes::new([&commit.changes[..], &[resolution]].concat())?;
            }
        }
        self.state.drop_empty_commits();
        self.save()?;
        Ok(true)
    }
}
