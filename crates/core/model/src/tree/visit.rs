//! Visits the selected files of a tree and its overlay in path order, without allocating for a file.
//!
//! A checkout lists tens of thousands of files, and most of its folders are as they were for the
//! previous checkout. The visitor is therefore offered each folder whose files are determined by its
//! id alone, and may supply them from a cache.

use std::borrow::Cow;
use std::sync::Arc;

use super::walk::with_stack_room;
use super::{TreeItem, TreeNode, Walk};
use crate::path::{compare, covers, shared_prefix_len};
use crate::{FileChange, FileEntry, Name, RepoPath, Selection, TreeId};

/// Receives files in path order. See [`View::visit_files`](crate::View::visit_files).
pub trait FileVisitor {
    /// What the visitor remembers between the start and the end of a whole folder.
    type FolderStart;

    /// Receives the next file.
    fn file(&mut self, path: &[u8], file: FileEntry);

    /// The files with this name in the folders above the selected paths are visited too.
    fn outer_name(&self) -> Option<Name> {
        None
    }

    /// Whether the visit should end. Each of the `missing_nodes` stands for at least one more file.
    fn is_full(&self, missing_nodes: usize) -> bool;

    /// Announces that all files of the folder `id` come next. `prefix` is the folder's path with its
    /// final `/`. Returns `None` if the visitor has supplied those files itself.
    fn enter_folder(&mut self, prefix: &[u8], id: TreeId) -> Option<Self::FolderStart>;

    /// Announces that every file of that folder has been visited. It is not called for a folder in
    /// which the visit ended.
    fn leave_folder(&mut self, start: Self::FolderStart);
}

pub(crate) fn visit(
    walk: &mut Walk<'_>,
    root: Option<TreeId>,
    overlay: &[FileChange],
    selection: &Selection,
    after: &RepoPath,
    visitor: &mut impl FileVisitor,
) {
    let outer_name = visitor.outer_name();
    let is_outer = |path: &RepoPath| {
        path.elements().next_back() == outer_name.as_ref().map(Name::as_bytes)
            && path.parent().is_some_and(|folder| selection.overlaps(&folder))
    };
    let is_wanted = |FileChange { path, .. }: &&FileChange| {
        path > after && (selection.covers(path) || is_outer(path))
    };
    let overlay = overlay.iter().rev().filter(is_wanted).map(Cow::Borrowed).collect();
    let mut visit = Visit { walk, visitor, overlay, after: after.as_bytes(), path: Vec::new() };
    // The folders above the cursor may have outer files after it. If such a folder has a selected path
    // that an earlier page has passed, it has the last such path too.
    let passed = selection.paths().partition_point(|path| path < after && !path.covers(after));
    let first = passed.saturating_sub(usize::from(outer_name.is_some()));
    let (folders, outer_files) = Default::default();
    let mut finder = PathFinder { root, previous: &[], folders, outer_name, outer_files };
    for selected in &selection.paths()[first..] {
        selected.as_bytes().clone_into(&mut visit.path);
        if visit.is_done() {
            return;
        }
        let item = finder.find(visit.walk, selected.as_bytes());
        for outer in finder.outer_files.drain(..) {
            if outer.path > *after && !selection.covers(&outer.path) {
                visit.add_unless_changed(outer);
            }
        }
        if let Some(item) = item {
            visit.item(item);
        }
    }
    visit.overlay_while(|_, _| true);
}

struct Visit<'a, 's, V> {
    walk: &'a mut Walk<'s>,
    visitor: &'a mut V,
    /// The changes and outer files that are still to come, in reverse order.
    overlay: Vec<Cow<'a, FileChange>>,
    after: &'a [u8],
    /// The path that is being visited.
    path: Vec<u8>,
}

impl<V: FileVisitor> Visit<'_, '_, V> {
    fn is_done(&self) -> bool {
        self.visitor.is_full(self.walk.missed()) || self.walk.has_given_up()
    }

    /// Whether an earlier page held everything at and beneath the current path.
    fn is_behind_cursor(&self) -> bool {
        compare(&self.path, self.after).is_lt() && !covers(&self.path, self.after)
    }

    /// Visits the overlay's changes for as long as `is_due` holds for their path and the current one.
    fn overlay_while(&mut self, is_due: impl Fn(&[u8], &[u8]) -> bool) {
        while let Some(change) = self.overlay.last()
            && is_due(change.path.as_bytes(), &self.path)
            && !self.is_done()
        {
            if let Some(file) = change.file {
                self.visitor.file(change.path.as_bytes(), file);
            }
            self.overlay.pop();
        }
    }

    fn add_unless_changed(&mut self, outer: FileChange) {
        if let Err(place) = self.overlay.binary_search_by(|change| outer.path.cmp(&change.path)) {
            self.overlay.insert(place, Cow::Owned(outer));
        }
    }

    fn next_changed_path(&self) -> Option<&[u8]> {
        self.overlay.last().map(|change| change.path.as_bytes())
    }

    fn item(&mut self, item: TreeItem) {
        self.overlay_while(|changed, current| compare(changed, current).is_lt());
        if self.is_done() {
            return;
        }
        match item {
            TreeItem::File(file) => {
                let is_replaced = self.next_changed_path() == Some(&self.path);
                if !is_replaced && compare(&self.path, self.after).is_gt() {
                    self.visitor.file(&self.path, file);
                }
            }
            TreeItem::Folder(_) if self.is_behind_cursor() => {}
            TreeItem::Folder(id) => with_stack_room(|| self.folder(id)),
        }
    }

    fn folder(&mut self, id: TreeId) {
        let is_changed = self.next_changed_path().is_some_and(|path| covers(&self.path, path));
        let is_whole = !is_changed && compare(&self.path, self.after).is_ge();
        if !self.path.is_empty() {
            self.path.push(b'/');
        }
        if !is_whole {
            return self.node(id);
        }
        if let Some(start) = self.visitor.enter_folder(&self.path, id) {
            self.node(id);
            if !self.is_done() && self.walk.missed() == 0 {
                self.visitor.leave_folder(start);
            }
        }
    }

    /// Visits a folder or one of its shards. The current path is the folder's, with its final `/`.
    fn node(&mut self, id: TreeId) {
        let prefix_len = self.path.len();
        match self.walk.node(id).as_deref() {
            None => {}
            Some(TreeNode::Leaf(entries)) => {
                for entry in entries {
                    self.path.extend_from_slice(entry.name.as_bytes());
                    self.item(entry.item);
                    self.path.truncate(prefix_len);
                }
            }
            Some(TreeNode::Index { shards, .. }) => {
                for shard in shards {
                    self.path.extend_from_slice(shard.last.as_bytes());
                    let is_skipped = self.is_done() || self.is_behind_cursor();
                    self.path.truncate(prefix_len);
                    if !is_skipped {
                        with_stack_room(|| self.node(shard.node));
                    }
                }
            }
        }
    }
}

/// Looks up sorted paths. It keeps the folders above the previous path, since a build graph names many
/// files of each folder.
struct PathFinder<'p> {
    root: Option<TreeId>,
    previous: &'p [u8],
    /// The length of each folder's path with its final `/`, and its node if the folder exists.
    folders: Vec<(usize, Option<Arc<TreeNode>>)>,
    outer_name: Option<Name>,
    /// The files with that name in the folders that have been entered.
    outer_files: Vec<FileChange>,
}

impl<'p> PathFinder<'p> {
    fn find(&mut self, walk: &mut Walk<'_>, path: &'p [u8]) -> Option<TreeItem> {
        if path.is_empty() {
            return self.root.map(TreeItem::Folder);
        }
        let shared = shared_prefix_len(std::mem::replace(&mut self.previous, path), path);
        while self.folders.pop_if(|(prefix_len, _)| *prefix_len > shared).is_some() {}
        if self.folders.is_empty() {
            self.enter(walk, &[], Some(self.root?));
        }
        loop {
            let (prefix_len, folder) = self.folders.last()?;
            let (folder, rest) = (folder.as_deref()?, &path[*prefix_len..]);
            let Some(name_len) = rest.iter().position(|byte| *byte == b'/') else {
                return walk.child_of_node(folder, rest);
            };
            let child = walk.child_of_node(folder, &rest[..name_len]).and_then(TreeItem::folder);
            let prefix = &path[..prefix_len + name_len + 1];
            self.enter(walk, prefix, child);
        }
    }

    fn enter(&mut self, walk: &mut Walk<'_>, prefix: &[u8], folder: Option<TreeId>) {
        let node = folder.and_then(|id| walk.node(id));
        if let (Some(node), Some(name)) = (&node, &self.outer_name)
            && let Some(TreeItem::File(file)) = walk.child_of_node(node, name.as_bytes())
            && let Ok(path) = RepoPath::new([prefix, name.as_bytes()].concat())
        {
            self.outer_files.push(FileChange { path, file: Some(file) });
        }
        self.folders.push((prefix.len(), node));
    }
}
