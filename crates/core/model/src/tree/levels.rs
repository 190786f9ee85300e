//! Names the nodes that hold a selection's files, one level of the tree at a time.
//!
//! A walk starts over for each level that its source lacks. A reader that lacks much of a tree, as for
//! an old trunk number, can fetch these levels first and then walk once.

use super::{TreeNode, TreeSource};
use crate::{RepoPath, Selection, TreeId};

/// The nodes at one depth that lead to selected files.
pub struct TreeLevel<'s>(Vec<SelectedNode<'s>>);

struct SelectedNode<'s> {
    id: TreeId,
    /// The selected paths beneath the node. If there are none, all of the node is selected.
    paths: &'s [RepoPath],
    /// Where the name of this folder's entry starts in a path.
    name_start: usize,
}

impl<'s> TreeLevel<'s> {
    /// The level that holds only the root.
    pub fn top(root: Option<TreeId>, selection: &'s Selection) -> Self {
        let paths = match selection.paths() {
            [] => return TreeLevel(Vec::new()),
            [only] if only.is_root() => &[],
            paths => paths,
        };
        TreeLevel(Vec::from_iter(root.map(|id| SelectedNode { id, paths, name_start: 0 })))
    }

    /// The ids of the level's nodes. There are none beneath the last level.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = TreeId> {
        self.0.iter().map(|node| node.id)
    }

    /// The first `nodes_max` nodes of the next level. Nodes that `source` lacks are not followed.
    ///
    /// A folder that is selected whole is left out if `is_known` holds for its id and the length of its
    /// path with the final `/`.
    pub fn next(
        &self,
        source: &dyn TreeSource,
        nodes_max: usize,
        is_known: impl Fn(TreeId, usize) -> bool,
    ) -> Self {
        let mut next = Vec::new();
        for selected in &self.0 {
            if let Some(node) = source.node(selected.id).filter(|_| next.len() < nodes_max) {
                selected.add_children(&node, &mut next);
            }
        }
        next.retain(|node| !(node.paths.is_empty() && is_known(node.id, node.name_start)));
        next.truncate(nodes_max);
        TreeLevel(next)
    }
}

impl<'s> SelectedNode<'s> {
    fn add_children(&self, node: &TreeNode, level: &mut Vec<SelectedNode<'s>>) {
        let SelectedNode { mut paths, name_start, .. } = *self;
        let is_whole = paths.is_empty();
        match node {
            TreeNode::Index { shards, .. } => {
                for shard in shards {
                    let last = shard.last.as_bytes();
                    let inside;
                    (inside, paths) =
                        paths.split_at(paths.partition_point(|path| self.name(path) <= last));
                    if is_whole || !inside.is_empty() {
                        level.push(SelectedNode { id: shard.node, paths: inside, name_start });
                    }
                }
            }
            TreeNode::Leaf(entries) => {
                for entry in entries {
                    let Some(id) = entry.item.folder() else { continue };
                    let name = entry.name.as_bytes();
                    paths = &paths[paths.partition_point(|path| self.name(path) < name)..];
                    let name_end = name_start + name.len();
                    let inside =
                        match &paths[..paths.partition_point(|path| self.name(path) == name)] {
                            [] if !is_whole => continue,
                            [folder] if folder.as_bytes().len() == name_end => &[],
                            inside => inside,
                        };
                    level.push(SelectedNode { id, paths: inside, name_start: name_end + 1 });
                }
            }
        }
    }

    /// The entry of this folder through which a selected path leads.
    fn name<'p>(&self, path: &'p RepoPath) -> &'p [u8] {
        let mut elements = path.as_bytes()[self.name_start..].split(|byte| *byte == b'/');
        elements.next().unwrap_or_default()
    }
}
