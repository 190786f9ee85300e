//! What the local commits and the uncommitted edits add to the history of a path.

use std::collections::HashMap;

use trunkline_model::{Change, RepoPath, Selection, net_changes};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use crate::error::Result;
use crate::files::{FileEdit, FileList};
use crate::patch::kept_lines;

/// The part of a path's history that has not landed.
#[derive(Debug)]
pub struct LocalHistory {
    /// The commits and the uncommitted edits that touched the path, newest first.
    pub revisions: Vec<LocalRevision>,
    /// The path's name in the base, where the trunk's history of it goes on.
    pub base_path: RepoPath,
}

/// What one commit, or the uncommitted edits, did to a path.
#[derive(Debug)]
pub struct LocalRevision {
    /// The commit's index in the stack, or `None` for the uncommitted edits.
    pub commit: Option<usize>,
    /// The path's name afterwards.
    pub path: RepoPath,
    /// The path's name before, if this revision renamed it.
    pub source: Option<RepoPath>,
    /// The change to the path itself. A folder has none.
    change: Option<Change>,
}

/// What last wrote a line of a working file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LineSource {
    /// The base has the line, at this index.
    Base(usize),
    /// The commit at this index of the stack wrote it.
    Commit(usize),
    /// An uncommitted edit wrote it.
    Uncommitted,
}

impl WorkingCopy<'_> {
    /// The commits that the working files show, oldest first.
    pub fn applied_commits(&self) -> &[NewChangeset] {
        &self.state.stack
    }

    /// Follows a file or folder back to the base, across renames.
    pub fn local_history(&self, path: &RepoPath) -> Result<LocalHistory> {
        let (stack, uncommitted) = (&self.state.stack, self.uncommitted_changes(path)?);
        let commits = stack.iter().enumerate().map(|(at, it)| (Some(at), &it.changes[..]));
        let mut history = LocalHistory { revisions: Vec::new(), base_path: path.clone() };
        for (commit, changes) in commits.chain([(None, &uncommitted[..])]).rev() {
            let path = history.base_path.clone();
            let mut within = changes.iter().filter(|it| path.covers(&it.path)).peekable();
            let Some(first) = within.peek() else { continue };
            let change = (first.path == path).then(|| Change::clone(first));
            let mut source = within.find_map(|change| old_name(&path, change));
            // Moving files into a folder that was there already does not rename the folder.
            if source.is_some() && self.has_path(commit.unwrap_or(stack.len()), &path)? {
                source = None;
            }
            history.base_path = source.clone().unwrap_or(history.base_path);
            history.revisions.push(LocalRevision { commit, path, source, change });
        }
        Ok(history)
    }

    /// The newest version of a file whose history this is, and the source of each of its lines.
    /// `base_text` is the file in the base. Gives `None` if the file does not exist now.
    pub fn attribute_lines(
        &self,
        history: &LocalHistory,
        base_text: Option<Vec<u8>>,
    ) -> Result<Option<(Vec<u8>, Vec<LineSource>)>> {
        let mut version = base_text.map(|text| {
            let line_count = text.split_inclusive(|byte| *byte == b'\n').count();
            (text, Vec::from_iter((0..line_count).map(LineSource::Base)))
        });
        for LocalRevision { commit, path, change, .. } in history.revisions.iter().rev() {
            let (old_text, old_sources) = version.take().unwrap_or_default();
            let Some(file) = change.as_ref().and_then(|change| change.file) else { continue };
            let (text, writer) = match commit {
                Some(index) => (self.contents.read(&file)?, LineSource::Commit(*index)),
                None => (self.read_working_file(path, &file)?, LineSource::Uncommitted),
            };
            let lines = kept_lines(&old_text, &text).into_iter();
            let sources = lines.map(|kept| kept.map_or(writer, |at| old_sources[at])).collect();
            version = Some((text, sources));
        }
        Ok(version)
    }

    /// The uncommitted edits at or beneath `path`, as a commit would record them.
    fn uncommitted_changes(&self, path: &RepoPath) -> Result<Vec<Change>> {
        // The root is never renamed, and a scan of everything can be slow.
        let mut edits = Vec::new();
        if !path.is_root() {
            edits = self.edits(&vec![path.clone()].into())?;
        }
        // An added file may have been renamed, and only a look at the whole working copy can tell.
        let mut renames = Vec::new();
        if edits.iter().any(|edit| edit.old.is_none()) {
            renames = self.renames(&self.edits(&Selection::everything())?);
        }
        let sources = HashMap::<_, _>::from_iter(renames.into_iter().map(|(from, to)| (to, from)));
        let change = |FileEdit { path, new, .. }| Change {
            copied_from: sources.get(&path).cloned(),
            path,
            file: new,
        };
        Ok(edits.into_iter().map(change).collect())
    }

    /// Whether the tree after the first `commit_count` commits has a file or folder at `path`.
    fn has_path(&self, commit_count: usize, path: &RepoPath) -> Result<bool> {
        let below = self.state.stack[..commit_count].iter().flat_map(|it| it.changes.iter());
        let base = self.base(&vec![path.clone()].into())?;
        let tree = FileList::clone(&base).with(net_changes(below));
        Ok(!tree.under(path).is_empty())
    }
}

/// The name that `path` had, if `change` is the rename of `path` or of a file beneath it that kept
/// its place in the folder.
fn old_name(path: &RepoPath, change: &Change) -> Option<RepoPath> {
    let place = &change.path.as_bytes()[path.as_bytes().len()..];
    let name = change.copied_from.as_ref()?.as_bytes().strip_suffix(place)?;
    RepoPath::new(name).ok().filter(|name| !name.is_root() && !path.is_root())
}
