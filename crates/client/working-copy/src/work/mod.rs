//! The user's work as a plain value: commits, uncommitted edits and conflicts.
//!
//! Work is a sequence of *layers* over a base. A layer has at most one [`Edit`] for each path, and
//! each edit names the file that it replaces. A conflict is a note on an edit. The later edits of a
//! conflicted file *wait*: they stay in their layers as they were written, and do not show in the
//! working files. So a file shows its lowest conflict, and conflicts never nest.
//!
//! Nothing in this module reads the disk or asks the trunk.

mod file_merge;
mod replay;
mod rewrite;
mod taken_back;

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use trunkline_model::{Change, ChangeId, ChangedFiles, Changes, FileEntry, RepoPath, Selection};
use trunkline_protocol::{Authorship, NewChangeset};

use crate::error::Result;
use crate::files::{FileEdit, FileList};

pub(crate) use self::file_merge::{FileMerge, NamedFile};
pub(crate) use self::replay::{Departures, TrunkMoves, renames_among};
pub(crate) use self::rewrite::{Outcomes, fold};

/// A marker quotes at most this many characters of a message.
const LABEL_SUBJECT_CHARS_MAX: usize = 60;

/// The edits of one commit, or some uncommitted edits.
pub(crate) type Layer = BTreeMap<RepoPath, Edit>;

/// The new name of each file that has been renamed, by its old name.
pub(crate) type Renames = BTreeMap<RepoPath, RepoPath>;

/// What a layer does to one path.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Edit {
    /// The file in the layers beneath. For a waiting edit, the file that the edit was written against.
    #[n(0)]
    pub(crate) old: Option<FileEntry>,
    /// For a conflict, the working file with whatever the user has resolved so far.
    #[n(1)]
    pub(crate) new: Option<FileEntry>,
    #[n(2)]
    pub(crate) copied_from: Option<RepoPath>,
    #[n(3)]
    pub(crate) conflict: Option<Box<Conflict>>,
    #[n(4)]
    pub(crate) is_waiting: bool,
}

/// Why an edit cannot land until the user has looked at it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Conflict {
    #[n(0)]
    pub(crate) cause: ConflictCause,
    /// The other side, which `revert` takes.
    #[n(1)]
    pub(crate) theirs: Option<FileEntry>,
    /// Lets a later replay merge afresh, unless the user has changed the working file.
    #[n(2)]
    pub(crate) failed_merge: Option<FailedMerge>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct FailedMerge {
    #[n(0)]
    pub(crate) ancestor: Option<FileEntry>,
    #[n(1)]
    pub(crate) ours: Option<FileEntry>,
    /// What the merge put into the working file.
    #[n(2)]
    pub(crate) shown: Option<FileEntry>,
}

/// How a conflict shows in the working files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) enum ConflictCause {
    /// The file has conflict markers.
    #[n(0)]
    Markers,
    /// Markers cannot show the conflict, so the user must confirm a version.
    #[n(1)]
    Unconfirmed,
    /// The user must choose the file's place. It has a `~local` name, because a file or folder was in its
    /// way, or it is a new file whose folder has moved away.
    #[n(2)]
    MovedAside,
}

/// A local commit.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Commit {
    #[n(0)]
    pub(crate) change_id: ChangeId,
    #[n(1)]
    pub(crate) message: String,
    #[n(2)]
    pub(crate) edits: Layer,
    #[n(3)]
    pub(crate) authorship: Option<Authorship>,
    #[cbor(n(4), with = "minicbor::bytes")]
    pub(crate) git_commit: Option<Vec<u8>>,
    /// Set if the deleted files could not be fetched, so that edited renames have yet to be sought.
    #[n(5)]
    pub(crate) may_lack_renames: bool,
}

/// All that the user has done on top of a base.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Work {
    /// Oldest first.
    #[n(0)]
    pub(crate) stack: Vec<Commit>,
    /// Earlier uncommitted edits, for as long as one of them conflicts or waits.
    #[n(1)]
    pub(crate) held: Vec<Layer>,
    /// The newest uncommitted edits, which each snapshot replaces. None conflicts or waits.
    #[n(2)]
    pub(crate) edits: Layer,
}

/// A base with some of its files changed.
#[derive(Clone)]
pub(crate) struct Tree<'b> {
    base: &'b FileList,
    changed: BTreeMap<RepoPath, Option<FileEntry>>,
}

impl Edit {
    pub(crate) fn between(old: Option<FileEntry>, new: Option<FileEntry>) -> Self {
        Edit { old, new, ..Edit::default() }
    }

    /// The same edit as a conflict, which no replay resolves.
    pub(crate) fn disputed(self, cause: ConflictCause) -> Self {
        let theirs = self.conflict.as_ref().map_or(self.old, |conflict| conflict.theirs);
        Edit { conflict: Some(Box::new(Conflict { cause, theirs, failed_merge: None })), ..self }
    }

    pub(crate) fn is_plain(&self) -> bool {
        self.conflict.is_none() && !self.is_waiting
    }

    /// Whether this is a conflict that the working files show.
    pub(crate) fn is_open_conflict(&self) -> bool {
        self.conflict.is_some() && !self.is_waiting
    }

    /// Whether this only notes that untracked files have been moved aside to its path.
    pub(crate) fn is_untracked_aside(&self) -> bool {
        *self == Edit::default().disputed(ConflictCause::MovedAside)
    }

    /// Whether our side deletes the file, even if a conflict shows markers in its place.
    fn is_our_deletion(&self) -> bool {
        let merge = self.conflict.as_ref().and_then(|conflict| conflict.failed_merge);
        self.new.is_none() || merge.is_some_and(|merge| merge.ours.is_none())
    }

    /// Whether the working file is gone, although our side of the conflict has the file.
    pub(crate) fn has_lost_its_file(&self) -> bool {
        let merge = self.conflict.as_ref().and_then(|conflict| conflict.failed_merge);
        self.new.is_none() && merge.is_none_or(|merge| merge.ours.is_some())
    }

    /// The old and the new file as the user wrote them, before any merge that has failed. If the user has
    /// begun to resolve the conflict, that is their side.
    pub(crate) fn own_side(&self) -> (Option<FileEntry>, Option<FileEntry>) {
        let merge = self.conflict.as_ref().and_then(|conflict| conflict.failed_merge);
        let untouched = merge.filter(|merge| merge.shown == self.new);
        untouched.map_or((self.old, self.new), |merge| (merge.ancestor, merge.ours))
    }

    /// Every version that the edit may need later.
    pub(crate) fn files(&self) -> impl Iterator<Item = FileEntry> {
        let theirs = self.conflict.as_ref().and_then(|conflict| conflict.theirs);
        let merge = self.conflict.as_ref().and_then(|conflict| conflict.failed_merge);
        let merged = merge.into_iter().flat_map(|merge| [merge.ancestor, merge.ours]);
        [self.old, self.new, theirs].into_iter().chain(merged).flatten()
    }
}

pub(crate) fn layer_of(edits: impl IntoIterator<Item = FileEdit>) -> Layer {
    edits.into_iter().map(|edit| (edit.path, Edit::between(edit.old, edit.new))).collect()
}

pub(crate) fn layer_of_changes(changes: &[Change]) -> Layer {
    let edit = |Change { path, file, copied_from }| {
        (path, Edit { copied_from, ..Edit::between(None, file) })
    };
    changes.iter().cloned().map(edit).collect()
}

pub(crate) fn file_edits(layer: &Layer) -> Vec<FileEdit> {
    let file_edit = |(path, edit): (&RepoPath, &Edit)| FileEdit {
        path: path.clone(),
        old: edit.old,
        new: edit.new,
    };
    layer.iter().map(file_edit).collect()
}

fn as_change((path, edit): (&RepoPath, &Edit)) -> Change {
    Change { path: path.clone(), file: edit.new, copied_from: edit.copied_from.clone() }
}

/// What a layer does to each file, arranged for [`ChangedFiles::may_be_mixed_up`].
pub(crate) fn changed_files(layer: &Layer) -> ChangedFiles {
    ChangedFiles::new(layer.iter().map(|(path, edit)| (as_change((path, edit)), edit.old)))
}

/// The old name of each file that the layer renames, by its new name. Further copies of one deleted
/// file are no renames.
pub(crate) fn rename_sources(layer: &Layer) -> Renames {
    let mut used = BTreeSet::new();
    let source_of = |(to, edit): (&RepoPath, &Edit)| {
        let from = edit.copied_from.as_ref().filter(|_| edit.old.is_none())?;
        let source =
            layer.get(from).filter(|source| source.old.is_some() && source.new.is_none())?;
        (source.conflict.is_none() && used.insert(from.clone())).then(|| (to.clone(), from.clone()))
    };
    layer.iter().filter_map(source_of).collect()
}

impl Commit {
    pub(crate) fn new(change_id: ChangeId, message: &str, edits: Layer) -> Self {
        Commit {
            change_id,
            message: message.to_owned(),
            edits,
            authorship: None,
            git_commit: None,
            may_lack_renames: false,
        }
    }

    /// What the commit does to the tree below it, without the edits that conflict or wait.
    pub(crate) fn plain_edits(&self) -> Vec<FileEdit> {
        let mut edits = file_edits(&self.edits);
        edits.retain(|edit| self.edits[&edit.path].is_plain());
        edits
    }

    /// The commit as the trunk would take it, without the edits that conflict or wait.
    pub(crate) fn to_changeset(&self) -> Result<NewChangeset> {
        let plain = self.edits.iter().filter(|(_, edit)| edit.is_plain());
        Ok(NewChangeset {
            change_id: self.change_id.clone(),
            message: self.message.clone(),
            authorship: self.authorship.clone(),
            changes: Changes::new(plain.map(as_change).collect())?,
            git_commit: self.git_commit.clone(),
        })
    }

    /// The edits of the result name no old files until [`Work::anchor`] has been called.
    pub(crate) fn of_changeset(changeset: &NewChangeset) -> Self {
        let NewChangeset { change_id, message, authorship, changes, git_commit } =
            changeset.clone();
        Commit {
            authorship,
            git_commit,
            ..Commit::new(change_id, &message, layer_of_changes(&changes))
        }
    }
}

impl Work {
    /// Oldest first.
    pub(crate) fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.stack.iter().map(|commit| &commit.edits).chain(self.uncommitted())
    }

    pub(crate) fn layers_mut(&mut self) -> impl Iterator<Item = &mut Layer> {
        let committed = self.stack.iter_mut().map(|commit| &mut commit.edits);
        committed.chain(&mut self.held).chain([&mut self.edits])
    }

    pub(crate) fn uncommitted(&self) -> impl Iterator<Item = &Layer> {
        self.held.iter().chain([&self.edits])
    }

    pub(crate) fn changesets(&self) -> Result<Vec<NewChangeset>> {
        self.stack.iter().map(Commit::to_changeset).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.stack.is_empty() && self.uncommitted().all(Layer::is_empty)
    }

    /// The path of every edit.
    pub(crate) fn paths(&self) -> BTreeSet<RepoPath> {
        self.layers().flat_map(Layer::keys).cloned().collect()
    }

    /// The paths of the base's files that the work changes or deletes.
    pub(crate) fn changed_base_paths(&self) -> Vec<RepoPath> {
        self.first_edits()
            .filter(|(_, edit)| edit.old.is_some())
            .map(|(path, _)| path.clone())
            .collect()
    }

    /// The lowest edit of each path.
    pub(crate) fn first_edits(&self) -> impl Iterator<Item = (&RepoPath, &Edit)> {
        let mut seen = BTreeSet::new();
        self.layers().flatten().filter(move |(path, _)| seen.insert(*path))
    }

    /// The paths at which the last edit leaves a file, whether or not that edit waits.
    pub(crate) fn written_paths(&self) -> Selection {
        let last = BTreeMap::from_iter(self.layers().flatten());
        last.into_iter()
            .filter(|(_, edit)| edit.new.is_some())
            .map(|(path, _)| path.clone())
            .collect()
    }

    /// The base's name for each file that the work renames, by every name that the work gives it.
    pub(crate) fn names_in_base(&self) -> Renames {
        self.renames_of_base_files().into_iter().map(|(from, to)| (to, from)).collect()
    }

    /// Each rename of one of the base's files, oldest first: the name in the base, and the new name.
    pub(crate) fn renames_of_base_files(&self) -> Vec<(RepoPath, RepoPath)> {
        // A name that its file has left has `None`, because a later file there is not the base's.
        let (mut origins, mut renames) = (BTreeMap::new(), Vec::new());
        for layer in self.layers() {
            let of_base =
                |(to, from)| Some((origins.get(&from).cloned().unwrap_or(Some(from))?, to));
            let moved = Vec::from_iter(rename_sources(layer).into_iter().filter_map(of_base));
            let left = layer.iter().filter(|(_, it)| it.new.is_none() && it.conflict.is_none());
            origins.extend(left.map(|(path, _)| (path.clone(), None)));
            origins
                .extend(moved.iter().map(|(from, to)| (RepoPath::clone(to), Some(from.clone()))));
            renames.extend(moved);
        }
        renames
    }

    /// The conflicts that the working files show.
    pub(crate) fn conflicts(&self) -> BTreeMap<&RepoPath, &Edit> {
        self.layers().flatten().filter(|(_, edit)| edit.is_open_conflict()).collect()
    }

    /// Whether no edit conflicts or waits.
    pub(crate) fn is_settled(&self) -> bool {
        self.layers().flat_map(Layer::values).all(Edit::is_plain)
    }

    /// Whether each edit that shows finds its old file on `base`, and has room there.
    pub(crate) fn fits(&self, base: &FileList) -> bool {
        let mut tree = Tree::of(base);
        for layer in self.layers() {
            let shown = layer.iter().filter(|(_, edit)| !edit.is_waiting);
            let (deleted, written): (Vec<_>, Vec<_>) =
                shown.partition(|(_, edit)| edit.new.is_none());
            for (path, edit) in deleted.into_iter().chain(written) {
                let has_room = edit.new.is_none() || tree.obstacle(path).is_none();
                if edit.old != tree.get(path) || !has_room {
                    return false;
                }
                tree.set(path.clone(), edit.new);
            }
        }
        true
    }

    /// The tree after the first `count` layers.
    pub(crate) fn tree_after<'b>(&self, base: &'b FileList, count: usize) -> Tree<'b> {
        let applied = self.layers().take(count).flatten().filter(|(_, edit)| !edit.is_waiting);
        Tree { base, changed: applied.map(|(path, edit)| (path.clone(), edit.new)).collect() }
    }

    /// The tree that a snapshot compares the working files with.
    pub(crate) fn beneath_edits<'b>(&self, base: &'b FileList) -> Tree<'b> {
        self.tree_after(base, self.stack.len() + self.held.len())
    }

    /// The tree that the working files show.
    pub(crate) fn shown<'b>(&self, base: &'b FileList) -> Tree<'b> {
        self.tree_after(base, usize::MAX)
    }
}

impl<'b> Tree<'b> {
    pub(crate) fn of(base: &'b FileList) -> Self {
        Tree { base, changed: BTreeMap::new() }
    }

    pub(crate) fn get(&self, path: &RepoPath) -> Option<FileEntry> {
        self.changed.get(path).copied().unwrap_or_else(|| self.base.get(path))
    }

    pub(crate) fn set(&mut self, path: RepoPath, file: Option<FileEntry>) {
        self.changed.insert(path, file);
    }

    /// Whether a file is at or beneath `path`.
    pub(crate) fn occupies(&self, path: &RepoPath) -> bool {
        let in_base = self.base.under(path).iter().map(|(inner, _)| inner);
        let changed = self.changed.range(path..).map(|(inner, _)| inner);
        let mut candidates = in_base.chain(changed.take_while(|inner| path.covers(inner)));
        candidates.any(|inner| self.get(inner).is_some())
    }

    /// What keeps `path` from being a file: a file above it, or `path` itself if it is a folder.
    pub(crate) fn obstacle(&self, path: &RepoPath) -> Option<RepoPath> {
        let is_folder = || self.get(path).is_none() && self.occupies(path);
        let file_above = path.parents().find(|folder| self.get(folder).is_some());
        file_above.or_else(|| is_folder().then(|| path.clone()))
    }

    /// The edits that lead to `other`, in path order. The two bases differ by `between_bases`.
    pub(crate) fn edits_to(&self, other: &Tree<'_>, between_bases: &[FileEdit]) -> Vec<FileEdit> {
        let changed = self.changed.keys().chain(other.changed.keys());
        let paths = BTreeSet::from_iter(changed.chain(between_bases.iter().map(|edit| &edit.path)));
        let edit = |path: &RepoPath| FileEdit {
            path: path.clone(),
            old: self.get(path),
            new: other.get(path),
        };
        paths.into_iter().map(edit).filter(|edit| edit.old != edit.new).collect()
    }
}

/// The start of a local commit's change id, by which people name the commit. Control characters are
/// escaped, because the id of a draft may be a stranger's.
pub fn short_id(commit: &NewChangeset) -> String {
    let escape =
        |it: char| if it.is_control() { it.escape_default().collect() } else { it.to_string() };
    commit.change_id.as_str().chars().take(8).map(escape).collect()
}

/// The start of a message, as conflict markers quote it.
pub(crate) fn subject(message: &str) -> String {
    message.lines().next().unwrap_or_default().chars().take(LABEL_SUBJECT_CHARS_MAX).collect()
}
