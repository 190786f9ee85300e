//! Edits to files, and trees as flat lists of files.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use trunkline_model::{FileChange, FileEntry, Mode, Name, RepoPath, Selection};

use crate::error::Result;
use crate::limits::TEXT_BYTES_MAX;

/// A file's old path, and its new one.
pub type Rename = (RepoPath, RepoPath);

/// A file that differs between two trees.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct FileEdit {
    /// The file's path.
    #[n(0)]
    pub path: RepoPath,
    /// The file before the edit, or `None` if it was added.
    #[n(1)]
    pub old: Option<FileEntry>,
    /// The file after the edit, or `None` if it was deleted.
    #[n(2)]
    pub new: Option<FileEntry>,
}

impl FileEdit {
    /// The path with its new file, without the old file.
    pub(crate) fn outcome(&self) -> FileChange {
        FileChange { path: self.path.clone(), file: self.new }
    }

    /// The edit that undoes this one.
    #[must_use]
    pub fn reversed(self) -> FileEdit {
        FileEdit { path: self.path, old: self.new, new: self.old }
    }
}

/// A tree, or a part of a tree, as a list of files that is sorted by path.
#[derive(Debug, Clone, Default)]
pub(crate) struct FileList(Vec<(RepoPath, FileEntry)>);

impl FileList {
    pub(crate) fn from_sorted(files: Vec<(RepoPath, FileEntry)>) -> Self {
        debug_assert!(files.is_sorted_by(|left, right| left.0 < right.0));
        FileList(files)
    }

    pub(crate) fn of_manifest(manifest: Vec<FileChange>) -> Self {
        let files = manifest.into_iter().filter_map(|change| Some((change.path, change.file?)));
        FileList::from_sorted(files.collect())
    }

    /// The tree that results from `changes`.
    pub(crate) fn with(self, changes: impl IntoIterator<Item = FileChange>) -> Self {
        let changes: BTreeMap<_, _> = changes.into_iter().map(|it| (it.path, it.file)).collect();
        if changes.is_empty() {
            return self;
        }
        let mut old = self.0.into_iter().peekable();
        let mut new = Vec::with_capacity(old.len());
        for (path, file) in changes {
            new.extend(std::iter::from_fn(|| old.next_if(|(known, _)| *known < path)));
            old.next_if(|(known, _)| *known == path);
            new.extend(file.map(|file| (path, file)));
        }
        new.extend(old);
        FileList(new)
    }

    /// The edits that `changes` would make to this tree. Changes that would do nothing are left
    /// out.
    pub(crate) fn edits_by(&self, changes: impl IntoIterator<Item = FileChange>) -> Vec<FileEdit> {
        let edit = |FileChange { path, file }| FileEdit { old: self.get(&path), path, new: file };
        changes.into_iter().map(edit).filter(|edit| edit.old != edit.new).collect()
    }

    pub(crate) fn get(&self, path: &RepoPath) -> Option<FileEntry> {
        let at = self.0.binary_search_by(|(known, _)| known.cmp(path));
        at.ok().map(|at| self.0[at].1)
    }

    /// The file at `path`, or all files beneath it.
    pub(crate) fn under(&self, path: &RepoPath) -> &[(RepoPath, FileEntry)] {
        let from = &self.0[self.0.partition_point(|(known, _)| known < path)..];
        &from[..from.partition_point(|(known, _)| path.covers(known))]
    }

    /// The files at, above and beneath the selected paths.
    pub(crate) fn near(&self, selection: &Selection) -> Self {
        let beneath = selection.paths().iter().flat_map(|path| self.under(path)).cloned();
        let above = selection.paths().iter().flat_map(RepoPath::parents);
        let above =
            above.filter_map(|path| Some(FileChange { file: Some(self.get(&path)?), path }));
        FileList::from_sorted(beneath.collect()).with(above)
    }

    pub(crate) fn has_folder(&self, path: &RepoPath) -> bool {
        self.under(path).first().is_some_and(|(first, _)| first != path)
    }
}

pub(crate) fn can_be_text(file: &FileEntry) -> bool {
    matches!(file.mode, Mode::File | Mode::Exec) && file.size <= TEXT_BYTES_MAX
}

pub(crate) fn is_text(bytes: &[u8]) -> bool {
    !bytes.contains(&0)
}

/// The first of `path~local`, `path~local2` and so on that is free.
pub(crate) fn aside_name(
    path: &RepoPath,
    is_free: impl Fn(&RepoPath) -> Result<bool>,
) -> Result<RepoPath> {
    let (folder, name) = path.parent().zip(path.name()).expect("the root is never in the way");
    // A name holds 255 bytes, and the suffix needs room.
    let stem = &name.as_bytes()[..name.as_bytes().len().min(230)];
    for attempt in 1.. {
        let suffix = if attempt == 1 { "~local".to_owned() } else { format!("~local{attempt}") };
        let aside = folder.join(&Name::new([stem, suffix.as_bytes()].concat())?)?;
        if is_free(&aside)? {
            return Ok(aside);
        }
    }
    unreachable!("a folder holds finitely many names")
}

/// Whether `path` may be, or lie beneath, a name that [`aside_name`] gives.
pub(crate) fn is_aside_name(path: &RepoPath) -> bool {
    path.as_bytes().array_windows().any(|window| window == b"~local")
}

/// The file that a step writes. A submodule link is only a folder.
pub(crate) fn new_file(step: &FileEdit) -> Option<FileEntry> {
    step.new.filter(|file| file.mode != Mode::Gitlink)
}
