//! What a checked-out draft, the local commits and the uncommitted edits add to the history of a path.

use std::collections::HashMap;

use trunkline_model::{Change, RepoPath, Revision, Selection, former_name, net_changes};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use crate::error::Result;
use crate::files::{FileEdit, FileList};
use crate::patch::kept_lines;
use crate::{Rename, edits_between, stored_renames};

/// The part of a path's history that has not landed.
#[derive(Debug)]
pub struct LocalHistory {
    /// The draft, the commits and the uncommitted edits that touched the path, newest first.
    pub revisions: Vec<LocalRevision>,
    /// The path's name in the base, where the trunk's history of it goes on.
    pub base_path: RepoPath,
}

/// Something that changes the working files, and has not landed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum LocalWriter {
    /// The draft or the candidate that the working copy lays over its base.
    Layer,
    /// The commit at this index of the stack.
    Commit(usize),
    /// The uncommitted edits.
    Uncommitted,
}

/// What one writer did to a path.
#[derive(Debug)]
pub struct LocalRevision {
    /// What made the revision.
    pub writer: LocalWriter,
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
    /// The line has not landed.
    Local(LocalWriter),
}

impl WorkingCopy<'_> {
    /// The commits that the working files show, oldest first.
    pub fn applied_commits(&self) -> &[NewChangeset] {
        &self.state.stack
    }

    /// Follows a file or folder back to the base, across renames.
    pub fn local_history(&self, path: &RepoPath) -> Result<LocalHistory> {
        let commits = (0..self.state.stack.len()).rev().map(LocalWriter::Commit);
        let layer = self.origin().draft.map(|_| LocalWriter::Layer);
        let writers =
            Vec::from_iter([LocalWriter::Uncommitted].into_iter().chain(commits).chain(layer));
        let mut history = LocalHistory { revisions: Vec::new(), base_path: path.clone() };
        for (position, &writer) in writers.iter().enumerate() {
            let path = history.base_path.clone();
            let changes = self.changes_under(writer, &path)?;
            let Some(first) = changes.first() else { continue };
            let change = (first.path == path).then(|| first.clone());
            let mut source = former_name(&changes, &path);
            let is_file = change.as_ref().is_some_and(|own| own.file.is_some());
            // Moving files into a folder that was there already, or out of one that stays, renames no folder.
            if let Some(old) = source.as_ref().filter(|_| !is_file)
                && (!self.files_after(writers.get(position + 1), &path)?.under(&path).is_empty()
                    || self.files_after(Some(&writer), old)?.has_folder(old))
            {
                source = None;
            }
            history.base_path = source.clone().unwrap_or(history.base_path);
            history.revisions.push(LocalRevision { writer, path, source, change });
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
        for LocalRevision { writer, path, change, .. } in history.revisions.iter().rev() {
            let (old_text, old_sources) = version.take().unwrap_or_default();
            let Some(file) = change.as_ref().and_then(|change| change.file) else { continue };
            let text = match writer {
                LocalWriter::Uncommitted => self.read_working_file(path, &file)?,
                _ => self.contents.read(&file)?,
            };
            let (lines, writer) =
                (kept_lines(&old_text, &text).into_iter(), LineSource::Local(*writer));
            let sources = lines.map(|kept| kept.map_or(writer, |at| old_sources[at])).collect();
            version = Some((text, sources));
        }
        Ok(version)
    }

    /// A writer's changes at or beneath `path`, as a commit would record them.
    fn changes_under(&self, writer: LocalWriter, path: &RepoPath) -> Result<Vec<Change>> {
        match writer {
            LocalWriter::Commit(index) => {
                let changes = self.state.stack[index].changes.iter();
                Ok(changes.filter(|change| path.covers(&change.path)).cloned().collect())
            }
            // The root is never renamed, and a scan of everything can be slow.
            _ if path.is_root() => Ok(Vec::new()),
            LocalWriter::Uncommitted => {
                as_changes(path, |paths| self.edits(paths), |edits| self.renames(edits))
            }
            LocalWriter::Layer => {
                let origin = self.origin();
                let edits =
                    |paths: &_| edits_between(self.host, origin.base, origin.revision(), paths);
                as_changes(path, edits, |edits| stored_renames(edits, &self.contents))
            }
        }
    }

    /// The files that a writer leaves, or else those that have landed: at least those under `path`.
    fn files_after(&self, writer: Option<&LocalWriter>, path: &RepoPath) -> Result<FileList> {
        let selection = Selection::from(vec![path.clone()]);
        Ok(match writer {
            None => {
                let base = self.origin().base.into();
                FileList::of_manifest(
                    self.host.manifest_with_purged(base, Revision::EMPTY, &selection)?.items,
                )
            }
            Some(LocalWriter::Layer) => FileList::clone(&*self.trees().base(&selection)?),
            Some(LocalWriter::Commit(index)) => {
                let changes = self.state.stack[..=*index].iter().flat_map(|it| it.changes.iter());
                FileList::clone(&*self.trees().base(&selection)?).with(net_changes(changes))
            }
            Some(LocalWriter::Uncommitted) => self
                .trees()
                .tip(&selection)?
                .with(self.edits(&selection)?.iter().map(FileEdit::outcome)),
        })
    }
}

/// The edits at or beneath `path`, each with the path from which its file was renamed.
fn as_changes(
    path: &RepoPath,
    list_edits: impl Fn(&Selection) -> Result<Vec<FileEdit>>,
    find_renames: impl Fn(&[FileEdit]) -> Vec<Rename>,
) -> Result<Vec<Change>> {
    let (edits, mut renames) = (list_edits(&vec![path.clone()].into())?, Vec::new());
    // An added file may have been renamed, and only a look at all edits can tell.
    if edits.iter().any(|edit| edit.old.is_none()) {
        renames = find_renames(&list_edits(&Selection::everything())?);
    }
    let sources = HashMap::<_, _>::from_iter(renames.into_iter().map(|(from, to)| (to, from)));
    let change = |FileEdit { path, new, .. }| Change {
        copied_from: sources.get(&path).cloned(),
        path,
        file: new,
    };
    Ok(edits.into_iter().map(change).collect())
}
