//! The tree at any trunk number: a checkpoint, plus an overlay of the changes since that
//! checkpoint.
//!
//! Deriving a tree for every land would rewrite each folder from the changed files up to the root,
//! which is many times the size of the changeset. Trees are therefore derived only at checkpoints.
//! A number is readable as soon as its changeset is known, even if derivation is behind.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use crate::tree::{Difference, Walk, diff, visit};
use crate::{
    Change, ChangesetId, FileEntry, FileVisitor, MissingNodes, Name, RepoPath, Selection, Seq,
    TreeId, TreeItem, TreeSource,
};

/// A number whose tree has been derived. The default is trunk 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct Checkpoint {
    /// The number.
    #[n(0)]
    pub seq: Seq,
    /// The root of its tree; `None` if it holds no file.
    #[n(1)]
    pub root: Option<TreeId>,
}

/// The net effect of one or more lands on a path.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct FileChange {
    /// The path.
    #[n(0)]
    pub path: RepoPath,
    /// `None` if no file is there.
    #[n(1)]
    pub file: Option<FileEntry>,
}

/// The last change to each path, sorted by path. `changes` must be in the order in which they
/// landed.
pub fn net_changes<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Vec<FileChange> {
    let last: BTreeMap<_, _> =
        changes.into_iter().map(|change| (&change.path, change.file)).collect();
    last.into_iter().map(|(path, file)| FileChange { path: path.clone(), file }).collect()
}

/// What is at a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum PathEntry {
    /// A file of any mode.
    #[n(0)]
    File(#[n(0)] FileEntry),
    /// A folder. Only the root can be empty.
    #[n(1)]
    Folder,
}

impl PathEntry {
    /// The file, unless this is a folder.
    pub fn file(self) -> Option<FileEntry> {
        match self {
            PathEntry::File(file) => Some(file),
            PathEntry::Folder => None,
        }
    }
}

/// A part of a long, sorted answer.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Page<T, Cursor> {
    /// The items, in order. A page may be empty although more pages follow.
    #[n(0)]
    pub items: Vec<T>,
    /// The cursor for the next page, or `None` on the last page.
    #[n(1)]
    pub next: Option<Cursor>,
}

/// The tree at one number. The default is trunk 0.
///
/// Two views of the same number may be based on different checkpoints, and still give the same
/// answers.
#[derive(Debug, Clone, Default, Encode, Decode)]
pub struct View {
    #[n(0)]
    seq: Seq,
    #[n(1)]
    id: ChangesetId,
    #[n(2)]
    checkpoint: Checkpoint,
    /// Sorted by path.
    #[n(3)]
    overlay: Vec<FileChange>,
}

/// A page of a folder's entries, sorted by name.
pub type Listing = Page<(Name, PathEntry), Name>;

impl View {
    /// The view at `seq`, from all changes after the checkpoint up to `seq`, oldest first.
    pub fn new<'a>(
        seq: Seq,
        id: ChangesetId,
        checkpoint: Checkpoint,
        since: impl IntoIterator<Item = &'a Change>,
    ) -> Self {
        View { seq, id, checkpoint, overlay: net_changes(since) }
    }

    /// The view at a later number on the same checkpoint, from the changes in between, oldest first.
    /// It copies this overlay, which costs far less than sorting it again.
    pub fn advanced<'a>(
        &self,
        seq: Seq,
        id: ChangesetId,
        since: impl IntoIterator<Item = &'a Change>,
    ) -> Self {
        let (newer, mut older) = (net_changes(since), &self.overlay[..]);
        let mut overlay = Vec::with_capacity(older.len() + newer.len());
        for change in newer {
            let (before, rest) = older.split_at(older.partition_point(|it| it.path < change.path));
            overlay.extend_from_slice(before);
            older = &rest[usize::from(rest.first().is_some_and(|it| it.path == change.path))..];
            overlay.push(change);
        }
        overlay.extend_from_slice(older);
        View { seq, id, checkpoint: self.checkpoint, overlay }
    }

    /// The trunk number of this view.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// The id of the land with that number. It identifies all history up to the number.
    pub fn id(&self) -> ChangesetId {
        self.id
    }

    /// The checkpoint that this view is based on.
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// The net changes since the checkpoint, sorted by path.
    pub fn overlay(&self) -> &[FileChange] {
        &self.overlay
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let weigh = |change: &FileChange| size_of::<FileChange>() + change.path.as_bytes().len();
        size_of::<View>() + self.overlay.iter().map(weigh).sum::<usize>()
    }

    /// What is at `path`, if anything.
    pub fn find(
        &self,
        source: &dyn TreeSource,
        path: &RepoPath,
    ) -> Result<Option<PathEntry>, MissingNodes> {
        Walk::run(source, |walk| self.find_in(walk, path))
    }

    /// The file at `path`, if there is one. Unlike [`Self::find`], this never has to look at the
    /// files beneath a folder.
    pub fn file(
        &self,
        source: &dyn TreeSource,
        path: &RepoPath,
    ) -> Result<Option<FileEntry>, MissingNodes> {
        let in_tree = |walk: &mut Walk<'_>| walk.find(self.checkpoint.root, path)?.file();
        self.overlay_file(path).map_or_else(|| Walk::run(source, in_tree), Ok)
    }

    fn find_in(&self, walk: &mut Walk<'_>, path: &RepoPath) -> Option<PathEntry> {
        let (own, beneath) = self.overlay_at(path);
        if let Some(file) = own.and_then(|change| change.file) {
            return Some(PathEntry::File(file));
        }
        if path.is_root() || beneath.iter().any(|change| change.file.is_some()) {
            return Some(PathEntry::Folder);
        }
        match walk.find(self.checkpoint.root, path)? {
            TreeItem::File(file) => own.is_none().then_some(PathEntry::File(file)),
            TreeItem::Folder(_) if beneath.is_empty() => Some(PathEntry::Folder),
            TreeItem::Folder(_) => {
                // The overlay has only deletions beneath this folder. The folder still exists if it
                // has more files than that.
                let (folder, limit) = (Selection::from(vec![path.clone()]), beneath.len() + 1);
                let (roots, start) = ([None, self.checkpoint.root], RepoPath::root());
                let (files, _) = diff(walk, roots, &folder, &start, limit, &mut |_| true);
                let is_kept = |file: &Difference| {
                    beneath.binary_search_by(|change| change.path.cmp(&file.path)).is_err()
                };
                files.iter().any(is_kept).then_some(PathEntry::Folder)
            }
        }
    }

    /// The overlay's change to `path` itself, and its changes beneath `path`.
    fn overlay_at(&self, path: &RepoPath) -> (Option<&FileChange>, &[FileChange]) {
        let from = &self.overlay[self.overlay.partition_point(|change| change.path < *path)..];
        match &from[..from.partition_point(|change| path.covers(&change.path))] {
            [own, beneath @ ..] if own.path == *path => (Some(own), beneath),
            beneath => (None, beneath),
        }
    }

    /// Up to `limit` entries of `folder` whose names sort after `after`; `None` if it is no folder.
    pub fn list(
        &self,
        source: &dyn TreeSource,
        folder: &RepoPath,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<Option<Listing>, MissingNodes> {
        Walk::run(source, |walk| {
            let is_folder = self.find_in(walk, folder) == Some(PathEntry::Folder);
            is_folder.then(|| {
                self.list_in(walk, folder, after.map_or(b"", Name::as_bytes), limit.max(1))
            })
        })
    }

    fn list_in(
        &self,
        walk: &mut Walk<'_>,
        folder: &RepoPath,
        after: &[u8],
        limit: usize,
    ) -> Listing {
        let mut in_tree = Vec::new();
        if let Some(TreeItem::Folder(id)) = walk.find(self.checkpoint.root, folder) {
            walk.entries(id, after, limit, &mut in_tree);
        }
        let mut next =
            in_tree.last().filter(|_| in_tree.len() >= limit).map(|last| last.name.clone());
        let found = |item: TreeItem| item.file().map_or(PathEntry::Folder, PathEntry::File);
        let mut entries: BTreeMap<_, _> =
            in_tree.into_iter().map(|entry| (entry.name, found(entry.item))).collect();

        let depth = folder.elements().count();
        let beneath = self.overlay_at(folder).1.iter();
        let mut overlaid: Vec<_> =
            beneath.filter_map(|change| change.path.elements().nth(depth)).collect();
        overlaid.dedup();
        overlaid.retain(|name| {
            *name > after && next.as_ref().is_none_or(|last| *name <= last.as_bytes())
        });
        if overlaid.len() > limit {
            overlaid.truncate(limit);
            next = overlaid.last().copied().map(Name::of_element);
            entries.retain(|name, _| Some(name) <= next.as_ref());
        }
        for name in overlaid.into_iter().map(Name::of_element) {
            let path = folder.join(&name).expect("it is the start of a valid path");
            match self.find_in(walk, &path) {
                Some(found) => entries.insert(name, found),
                None => entries.remove(&name),
            };
        }
        let mut items = Vec::from_iter(entries);
        if items.len() > limit {
            items.truncate(limit);
            next = items.last().map(|(name, _)| name.clone());
        }
        Page { items, next }
    }

    /// Gives the selected files whose paths sort after `after` to the visitor, until it is full. After
    /// an error, the visitor has seen only some of them.
    pub fn visit_files(
        &self,
        source: &dyn TreeSource,
        selection: &Selection,
        after: &RepoPath,
        visitor: &mut impl FileVisitor,
    ) -> Result<(), MissingNodes> {
        let root = self.checkpoint.root;
        Walk::run(source, |walk| visit(walk, root, &self.overlay, selection, after, visitor))
    }

    /// The selected files that differ from `old`, as they are here, in path order.
    ///
    /// A page starts behind `after` (the root, for the first) and holds about `limit` of them.
    pub fn changes_since(
        &self,
        source: &dyn TreeSource,
        old: &View,
        selection: &Selection,
        after: &RepoPath,
        limit: usize,
    ) -> Result<Page<FileChange, RepoPath>, MissingNodes> {
        self.changes_while(source, old, selection, after, limit, &mut |_| true)
    }

    /// Like [`Self::changes_since`], for a caller that limits the page's memory. `has_room` is told of
    /// each path that is copied out of a tree, and makes that path the page's last by returning false.
    pub fn changes_while(
        &self,
        source: &dyn TreeSource,
        old: &View,
        selection: &Selection,
        after: &RepoPath,
        limit: usize,
        has_room: &mut dyn FnMut(&RepoPath) -> bool,
    ) -> Result<Page<FileChange, RepoPath>, MissingNodes> {
        Walk::run(source, |walk| {
            self.changes_in(walk, old, selection, after, limit.max(1), has_room)
        })
    }

    fn changes_in(
        &self,
        walk: &mut Walk<'_>,
        old: &View,
        selection: &Selection,
        after: &RepoPath,
        limit: usize,
        has_room: &mut dyn FnMut(&RepoPath) -> bool,
    ) -> Page<FileChange, RepoPath> {
        let roots = [old.checkpoint.root, self.checkpoint.root];
        let (in_trees, is_cut) = diff(walk, roots, selection, after, limit, has_room);
        let next = in_trees.last().filter(|_| is_cut).map(|last| last.path.clone());

        let on_page =
            |path: &&RepoPath| *path > after && next.as_ref().is_none_or(|last| *path <= last);
        let overlays = old.overlay.iter().chain(&self.overlay).map(|change| &change.path);
        let mut overlaid: Vec<_> =
            overlays.filter(on_page).filter(|path| selection.covers(path)).collect();
        overlaid.sort();
        overlaid.dedup();

        let mut items = Vec::with_capacity(in_trees.len());
        let mut in_trees = in_trees.into_iter().peekable();
        let as_is = |found: Difference| FileChange { path: found.path, file: found.new };
        for path in overlaid {
            items.extend(
                std::iter::from_fn(|| in_trees.next_if(|found| found.path < *path)).map(as_is),
            );
            let (before, now) = match (
                in_trees.next_if(|found| found.path == *path),
                old.overlay_file(path),
                self.overlay_file(path),
            ) {
                (_, Some(before), Some(now)) => (before, now),
                (Some(found), before, now) => {
                    (before.unwrap_or(found.old), now.unwrap_or(found.new))
                }
                (None, before, now) => {
                    // The trees agree here. Ask the old one, which for a first checkout is empty.
                    let in_both = walk.find(old.checkpoint.root, path).and_then(TreeItem::file);
                    (before.unwrap_or(in_both), now.unwrap_or(in_both))
                }
            };
            if before != now {
                items.push(FileChange { path: path.clone(), file: now });
            }
        }
        items.extend(in_trees.map(as_is));
        Page { items, next }
    }

    /// The overlay's file or deletion at `path`. Returns `None` if the overlay does not mention the
    /// path.
    fn overlay_file(&self, path: &RepoPath) -> Option<Option<FileEntry>> {
        self.overlay_at(path).0.map(|change| change.file)
    }
}
