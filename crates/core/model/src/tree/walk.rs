//! Reads tree nodes without I/O. A walk uses the nodes that are in memory and reports the missing
//! ones.

use std::collections::HashMap;
use std::future::Future;
use std::sync::Arc;

use super::{TreeEntry, TreeItem, TreeNode};
use crate::{RepoPath, TreeId};

/// A walk that lacks this many nodes gives up early, which bounds one round of fetching.
const MISSING_MAX: usize = 16_384;

/// Provides the tree nodes that are available without waiting.
pub trait TreeSource {
    /// The node, if it is available.
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>>;
}

impl TreeSource for HashMap<TreeId, Arc<TreeNode>> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.get(&id).cloned()
    }
}

/// A source that can also get the nodes that it lacks.
pub trait TreeFetcher: TreeSource + Sync {
    /// Why fetching failed.
    type Error;

    /// Gets every one of the nodes, in any order, or fails.
    fn fetch(
        &self,
        ids: Vec<TreeId>,
    ) -> impl Future<Output = Result<Vec<(TreeId, Arc<TreeNode>)>, Self::Error>> + Send;
}

/// The nodes that a walk needed and its source lacked. Never empty.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{} tree nodes are missing", .0.len())]
pub struct MissingNodes(pub Vec<TreeId>);

/// Repeats `walk` until it lacks no node. After each attempt, the missing nodes are fetched in one
/// batch.
pub async fn resolve<F: TreeFetcher + ?Sized, T>(
    fetcher: &F,
    walk: impl Fn(&dyn TreeSource) -> Result<T, MissingNodes>,
) -> Result<T, F::Error> {
    let mut source = PinnedNodes { fetched: HashMap::new(), fetcher };
    loop {
        let MissingNodes(ids) = match walk(&source) {
            Ok(found) => return Ok(found),
            Err(missing) => missing,
        };
        source.fetched.extend(fetcher.fetch(ids).await?);
    }
}

/// Keeps fetched nodes, so that a small cache cannot evict them between two attempts.
struct PinnedNodes<'a, F: ?Sized> {
    fetched: HashMap<TreeId, Arc<TreeNode>>,
    fetcher: &'a F,
}

impl<F: TreeSource + ?Sized> TreeSource for PinnedNodes<'_, F> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.fetched.node(id).or_else(|| self.fetcher.node(id))
    }
}

/// One attempt at a walk. It treats a missing node as empty and continues, in order to find as many
/// missing nodes as possible. Its result is valid only if [`Walk::run`] finds that no node was
/// missing.
pub(crate) struct Walk<'a> {
    source: &'a dyn TreeSource,
    missing: Vec<TreeId>,
}

impl<'a> Walk<'a> {
    pub(crate) fn run<T>(
        source: &'a dyn TreeSource,
        body: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, MissingNodes> {
        let mut walk = Walk { source, missing: Vec::new() };
        let found = body(&mut walk);
        walk.missing.sort_unstable();
        walk.missing.dedup();
        if walk.missing.is_empty() { Ok(found) } else { Err(MissingNodes(walk.missing)) }
    }

    pub(crate) fn node(&mut self, id: TreeId) -> Option<Arc<TreeNode>> {
        let node = self.source.node(id);
        if node.is_none() && self.missing.last() != Some(&id) {
            self.missing.push(id);
        }
        node
    }

    /// How many nodes were missing so far. Each stands for at least one entry not seen.
    pub(crate) fn missed(&self) -> usize {
        self.missing.len()
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.missing.len() >= MISSING_MAX
    }

    /// What `name` stands for in a folder. Reads only the shards on the way to it.
    pub(crate) fn child(&mut self, folder: TreeId, name: &[u8]) -> Option<TreeItem> {
        let node = self.node(folder)?;
        self.child_of_node(&node, name)
    }

    /// Like [`Self::child`], for a caller that holds the folder's first node.
    pub(crate) fn child_of_node(&mut self, node: &TreeNode, name: &[u8]) -> Option<TreeItem> {
        match node {
            TreeNode::Leaf(entries) => {
                // A leaf is short and rarely in the CPU cache. A linear scan lets the CPU prefetch
                // all of it, whereas a binary search waits for one cache line after another.
                let found = entries.iter().find(|entry| entry.name.as_bytes() == name);
                found.map(|entry| entry.item)
            }
            TreeNode::Index { shards, .. } => {
                let place = shards.partition_point(|shard| shard.last.as_bytes() < name);
                let shard = shards.get(place)?.node;
                with_stack_room(|| self.child(shard, name))
            }
        }
    }

    /// What `path` stands for beneath `root`.
    pub(crate) fn find(&mut self, root: Option<TreeId>, path: &RepoPath) -> Option<TreeItem> {
        let root = TreeItem::Folder(root?);
        path.elements().try_fold(root, |item, name| self.child(item.folder()?, name))
    }

    /// Adds a folder's entries that sort after `after` to `found`, until it holds `limit`.
    pub(crate) fn entries(
        &mut self,
        folder: TreeId,
        after: &[u8],
        limit: usize,
        found: &mut Vec<TreeEntry>,
    ) {
        match self.node(folder).as_deref() {
            None => {}
            Some(TreeNode::Leaf(entries)) => {
                let later = entries.iter().filter(|entry| entry.name.as_bytes() > after);
                found.extend(later.take(limit - found.len()).cloned());
            }
            Some(TreeNode::Index { shards, .. }) => {
                for shard in shards.iter().filter(|shard| shard.last.as_bytes() > after) {
                    if found.len() + self.missed() * super::shard::LEAF_ENTRIES_USUAL >= limit {
                        return;
                    }
                    self.entries(shard.node, after, limit, found);
                }
            }
        }
    }
}

/// Looks up sorted paths in two trees, reusing the steps that a path shares with the previous one.
pub(crate) struct PathCursor<'p> {
    roots: [Option<TreeItem>; 2],
    steps: Vec<(&'p [u8], [Option<TreeItem>; 2])>,
}

impl<'p> PathCursor<'p> {
    pub(crate) fn new(roots: [Option<TreeId>; 2]) -> Self {
        PathCursor { roots: roots.map(|root| root.map(TreeItem::Folder)), steps: Vec::new() }
    }

    /// What `path` stands for in each tree; `None` if they agree on a folder above it.
    pub(crate) fn find(
        &mut self,
        walk: &mut Walk<'_>,
        path: &'p RepoPath,
    ) -> Option<[Option<TreeItem>; 2]> {
        let mut items = self.roots;
        for (depth, name) in path.elements().enumerate() {
            if items[0] == items[1] {
                return None;
            }
            if self.steps.get(depth).is_none_or(|(known, _)| *known != name) {
                self.steps.truncate(depth);
                self.steps.push((name, items.map(|item| walk.child(item?.folder()?, name))));
            }
            items = self.steps[depth].1;
        }
        Some(items)
    }
}

/// Runs one step of a recursion over folders, growing the stack if needed. Folders nest up to 2,048
/// deep.
pub(super) fn with_stack_room<T>(step: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(128 << 10, 2 << 20, step)
}
