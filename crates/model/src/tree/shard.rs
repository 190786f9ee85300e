//! Cuts a folder's sorted entries into nodes.
//!
//! A node ends after a name whose hash says so, once it has `ITEMS_MIN` items, and at `ITEMS_MAX`
//! whatever the names. The shards are cut into index nodes in the same way, up to a single root.
//! So the shape depends only on the entries, all leaves are equally deep, and chosen names can
//! neither grow a node nor deepen the tree.

use std::sync::Arc;

use super::{Entry, Shard, TreeNode};
use crate::{Name, Object, TreeId};

pub(super) const ITEMS_MIN: usize = 24;
const ITEMS_MAX: usize = 96;
/// One name in this many may end a node.
const CUT_ODDS: u8 = 16;

fn ends_node(items: usize, last: &Name, height: usize) -> bool {
    let chosen = || blake3::hash(last.as_bytes()).as_bytes()[height % 32].is_multiple_of(CUT_ODDS);
    items >= ITEMS_MAX || (items >= ITEMS_MIN && chosen())
}

/// Builds one folder from entries and whole old nodes, given in order.
#[derive(Default)]
pub(super) struct FolderBuilder {
    entries: Vec<Entry>,
    /// At `[h]`, the finished nodes of height `h` that have no parent yet.
    orphans: Vec<Vec<Shard>>,
    pub(super) built: Vec<(Object, Arc<TreeNode>)>,
}

impl FolderBuilder {
    pub(super) fn push_entry(&mut self, entry: Entry) {
        let ends = ends_node(self.entries.len() + 1, &entry.name, 0);
        self.entries.push(entry);
        if ends {
            self.close(0);
        }
    }

    /// Whether a node of this height would start here. An old node that ended by the rule, and
    /// whose entries did not change, would then be built again exactly, and can be reused unread.
    pub(super) fn is_between_nodes(&self, height: usize) -> bool {
        self.entries.is_empty() && self.orphans.iter().take(height).all(Vec::is_empty)
    }

    pub(super) fn push_node(&mut self, shard: Shard, height: usize) {
        if self.orphans.len() <= height {
            self.orphans.resize_with(height + 1, Vec::new);
        }
        let ends = ends_node(self.orphans[height].len() + 1, &shard.last, height + 1);
        self.orphans[height].push(shard);
        if ends {
            self.close(height + 1);
        }
    }

    /// The folder's root; `None` if it is empty.
    pub(super) fn finish(&mut self) -> Option<TreeId> {
        for height in 0.. {
            self.close(height);
            let mut rest = self.orphans.iter().skip(height).flatten();
            match (rest.next(), rest.next()) {
                (None, _) => break,
                (Some(root), None) => return Some(root.node),
                _ => {}
            }
        }
        None
    }

    /// Makes a node of this height from the items that wait for one, if there are any.
    fn close(&mut self, height: usize) {
        let (last, node) = if height == 0 {
            let entries = std::mem::take(&mut self.entries);
            (entries.last().map(|entry| entry.name.clone()), TreeNode::Leaf(entries))
        } else {
            let shards = std::mem::take(&mut self.orphans[height - 1]);
            (
                shards.last().map(|shard| shard.last.clone()),
                TreeNode::Index { height: height as u8, shards },
            )
        };
        let Some(last) = last else { return };
        let object = node.pack();
        let shard = Shard { last, node: TreeId(object.id().0) };
        self.built.push((object, Arc::new(node)));
        self.push_node(shard, height);
    }
}
