//! The files that differ between two trees, in path order. Equal nodes are skipped unread.
//!
//! Listing a tree is the same walk, against the empty tree.

use std::cmp::Ordering;

use super::walk::{PathCursor, with_stack_room};
use super::{TreeEntry, TreeItem, TreeNode, TreeShard, Walk};
use crate::path::{compare, covers};
use crate::{FileEntry, RepoPath, Selection, TreeId};

/// A path whose file is not the same in two trees.
pub(crate) struct Difference {
    pub(crate) path: RepoPath,
    pub(crate) old: Option<FileEntry>,
    pub(crate) new: Option<FileEntry>,
}

/// The selected differences whose paths sort after `after`, and whether more may follow.
///
/// `has_room` is told of each difference, and ends the walk by returning false.
pub(crate) fn diff(
    walk: &mut Walk<'_>,
    [old, new]: [Option<TreeId>; 2],
    selection: &Selection,
    after: &RepoPath,
    limit: usize,
    has_room: &mut dyn FnMut(&RepoPath) -> bool,
) -> (Vec<Difference>, bool) {
    let (after, path, found) = (after.as_bytes(), Vec::new(), Vec::new());
    let mut differ = Differ { walk, after, limit, has_room, path, found };
    let mut cursor = PathCursor::new([old, new]);
    for selected in selection.paths() {
        selected.as_bytes().clone_into(&mut differ.path);
        if old != new
            && !differ.is_done()
            && !differ.is_behind_cursor()
            && let Some([old, new]) = cursor.find(differ.walk, selected)
        {
            differ.items(old, new);
        }
    }
    let is_cut = differ.found.len() >= differ.limit;
    (differ.found, is_cut)
}

/// What is left to compare of one side of a folder, in reverse order.
type Stack = Vec<Pending>;

enum Pending {
    Entry(TreeEntry),
    Shard { shard: TreeShard, height: u8 },
}

impl Pending {
    /// When the two sides differ, the side with the higher rank is opened first.
    fn rank(&self) -> u8 {
        match self {
            Pending::Entry(_) => 0,
            Pending::Shard { height, .. } => height.saturating_add(1),
        }
    }
}

struct Differ<'a, 's> {
    walk: &'a mut Walk<'s>,
    after: &'a [u8],
    limit: usize,
    has_room: &'a mut dyn FnMut(&RepoPath) -> bool,
    /// The path that is being compared.
    path: Vec<u8>,
    found: Vec<Difference>,
}

impl Differ<'_, '_> {
    fn is_done(&self) -> bool {
        self.found.len() + self.walk.missed() >= self.limit || self.walk.has_given_up()
    }

    /// Whether an earlier page held everything at and beneath the current path.
    fn is_behind_cursor(&self) -> bool {
        compare(&self.path, self.after).is_lt() && !covers(&self.path, self.after)
    }

    fn items(&mut self, old: Option<TreeItem>, new: Option<TreeItem>) {
        if old == new || self.is_behind_cursor() {
            return;
        }
        let (old_file, new_file) = (old.and_then(TreeItem::file), new.and_then(TreeItem::file));
        if old_file != new_file && compare(&self.path, self.after).is_gt() {
            let path = RepoPath::of_tree(&self.path);
            if !(self.has_room)(&path) {
                self.limit = 0;
            }
            self.found.push(Difference { path, old: old_file, new: new_file });
        }
        let (old, new) = (old.and_then(TreeItem::folder), new.and_then(TreeItem::folder));
        match (old, new) {
            (None, Some(new)) => with_stack_room(|| self.added(new)),
            _ if old != new => with_stack_room(|| self.folders(old, new)),
            _ => {}
        }
    }

    /// Lists all of a new folder or of one of its shards, without copying an entry.
    fn added(&mut self, id: TreeId) {
        match self.walk.node(id).as_deref() {
            None => {}
            Some(TreeNode::Leaf(entries)) => {
                for TreeEntry { name, item } in entries {
                    if self.is_done() {
                        return;
                    }
                    self.within(name.as_bytes(), |differ| differ.items(None, Some(*item)));
                }
            }
            Some(TreeNode::Index { shards, .. }) => {
                for TreeShard { last, node } in shards {
                    if self.is_done() {
                        return;
                    }
                    if !self.within(last.as_bytes(), |differ| differ.is_behind_cursor()) {
                        with_stack_room(|| self.added(*node));
                    }
                }
            }
        }
    }

    fn folders(&mut self, old_root: Option<TreeId>, new_root: Option<TreeId>) {
        let (mut old, mut new) = (Stack::new(), Stack::new());
        let missed = self.walk.missed();
        old_root.into_iter().for_each(|root| self.open(root, &mut old));
        new_root.into_iter().for_each(|root| self.open(root, &mut new));
        // If one side is missing, all of the other side would look changed and would be fetched
        // needlessly.
        if self.walk.missed() > missed {
            return;
        }
        while !self.is_done() {
            let order = match (old.last(), new.last()) {
                (None, None) => return,
                (Some(Pending::Shard { shard: a, .. }), Some(Pending::Shard { shard: b, .. }))
                    if a == b =>
                {
                    old.pop();
                    new.pop();
                    continue;
                }
                (Some(Pending::Entry(a)), Some(Pending::Entry(b))) => a.name.cmp(&b.name),
                (a, b) => b.map(Pending::rank).cmp(&a.map(Pending::rank)),
            };
            let missed = self.walk.missed();
            let old_entry = (order != Ordering::Greater).then(|| self.advance(&mut old)).flatten();
            let new_entry = (order != Ordering::Less).then(|| self.advance(&mut new)).flatten();
            if self.walk.missed() > missed && old_root.is_some() && new_root.is_some() {
                return;
            }
            self.entries(old_entry, new_entry);
        }
    }

    /// Takes the next entry, or opens the next shard in its place.
    fn advance(&mut self, stack: &mut Stack) -> Option<TreeEntry> {
        match stack.pop()? {
            Pending::Entry(entry) => Some(entry),
            Pending::Shard { shard, .. } => {
                if !self.within(shard.last.as_bytes(), |differ| differ.is_behind_cursor()) {
                    self.open(shard.node, stack);
                }
                None
            }
        }
    }

    fn open(&mut self, id: TreeId, stack: &mut Stack) {
        match self.walk.node(id).as_deref() {
            None => {}
            Some(TreeNode::Leaf(entries)) => {
                stack.extend(entries.iter().rev().cloned().map(Pending::Entry))
            }
            Some(TreeNode::Index { height, shards }) => {
                let height = height.saturating_sub(1);
                stack.extend(
                    shards.iter().rev().cloned().map(|shard| Pending::Shard { shard, height }),
                );
            }
        }
    }

    /// Compares two entries of one name, of which either may be absent.
    fn entries(&mut self, old: Option<TreeEntry>, new: Option<TreeEntry>) {
        let item = |entry: &Option<TreeEntry>| entry.as_ref().map(|entry| entry.item);
        if let Some(entry) = old.as_ref().or(new.as_ref()) {
            self.within(entry.name.as_bytes(), |differ| differ.items(item(&old), item(&new)));
        }
    }

    fn within<T>(&mut self, name: &[u8], step: impl FnOnce(&mut Self) -> T) -> T {
        let length = self.path.len();
        if length > 0 {
            self.path.push(b'/');
        }
        self.path.extend_from_slice(name);
        let result = step(self);
        self.path.truncate(length);
        result
    }
}
