//! Derives the tree at each checkpoint.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use metrics::counter;
use minicbor::{Decode, Encode};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use trunkline_database::damaged;
use trunkline_model::{
    Change, Checkpoint, FileChange, FileEntry, LandCost, RepoPath, Seq, TreeId, TreeItem, TreeNode,
    TreeSource, derive,
};
use trunkline_state::LandRecord;

use crate::checkpoints::Position;
use crate::cursor::Kind;
use crate::deriver::{Derivation, Deriver};
use crate::limits::{
    FIRST_PENDING_CHANGES_BYTES_MAX, PENDING_CHANGES_BYTES_MAX, TREE_UPDATE_ROWS_MAX,
};
use crate::node_rows::{self, Depth, NodeWriter};
use crate::store::{Batch, KeySpace};

/// Version 2 stores nodes as differences, and reads the whole nodes of version 1.
pub(crate) const KIND: Kind = Kind { version: 2, ..Kind::new("trees", 1, b't') };

/// The memory of a pending change beside its path: its slot in the map and its place in the list.
const PENDING_CHANGE_OVERHEAD_BYTES: usize = 224;

/// The share of the cache for nodes that were read again. The rest holds new nodes until the next
/// checkpoint needs them. By default nodes that were long replaced would keep nearly all the room.
const REUSED_NODES_SHARE: f64 = 0.5;

/// A checkpoint whose tree is derived. The default is trunk 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct DerivedTree {
    /// The number and the root.
    #[n(0)]
    pub checkpoint: Checkpoint,
    /// The [total weight](LandRecord::total_weight) at that number.
    #[n(1)]
    total_weight: u64,
}

impl DerivedTree {
    /// The work of building a view on this tree, in ordinary changes. The view is of the land with
    /// this number and this [total weight](LandRecord::total_weight).
    pub fn distance_to(&self, seq: Seq, total_weight: u64) -> u64 {
        // An empty land weighs nothing, and still costs a read.
        let lands = seq.0.saturating_sub(self.checkpoint.seq.0);
        total_weight.saturating_sub(self.total_weight).max(lands)
    }
}

fn checkpoint_key(seq: Seq) -> Vec<u8> {
    [&b"c"[..], &seq.0.to_be_bytes()].concat()
}

pub(crate) fn put_checkpoint(
    batch: &mut Batch,
    at: Position,
    root: Option<TreeId>,
) -> io::Result<()> {
    let checkpoint = Checkpoint { seq: at.seq, root };
    batch.put(&checkpoint_key(at.seq), &DerivedTree { checkpoint, total_weight: at.total_weight })
}

/// The newest derived tree at or before `seq`.
pub(crate) fn at_or_before(rows: &KeySpace, seq: Seq) -> io::Result<DerivedTree> {
    Ok(newest_first(rows, seq)?.next().transpose()?.unwrap_or_default())
}

/// The derived trees at or before `seq`.
pub(crate) fn newest_first(
    rows: &KeySpace,
    seq: Seq,
) -> io::Result<impl Iterator<Item = io::Result<DerivedTree>> + use<>> {
    rows.scan_backward(&checkpoint_key(Seq::ZERO), &checkpoint_key(seq))
}

/// The deriver of trees, and the cache of decoded nodes that it shares with readers.
#[derive(Clone)]
pub(crate) struct Trees(Arc<Cache<TreeId, CachedNode, NodeWeight>>);

#[derive(Clone)]
struct CachedNode {
    node: Arc<TreeNode>,
    /// Saves two lookups when the node's successor is stored.
    depth: Depth,
    /// The store in which the node has that depth. The cache outlives a store that is replaced.
    generation: u64,
}

#[derive(Clone)]
struct NodeWeight;

impl Weighter<TreeId, CachedNode> for NodeWeight {
    fn weight(&self, _: &TreeId, cached: &CachedNode) -> u64 {
        // The cache's own entry is as large as the node of a folder with one file.
        const ENTRY_BYTES: usize = 192;
        (ENTRY_BYTES + cached.node.memory_bytes()) as u64
    }
}

impl Trees {
    pub(crate) fn new(cache_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity((cache_bytes / 2048) as usize)
            .weight_capacity(cache_bytes)
            .hot_allocation(REUSED_NODES_SHARE)
            .build()
            .expect("the cache's options are valid");
        Trees(Arc::new(Cache::with_options(options, NodeWeight, <_>::default(), <_>::default())))
    }

    pub(crate) fn cached_node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.0.get(&id).map(|cached| cached.node)
    }

    pub(crate) fn node(&self, rows: &KeySpace, id: TreeId) -> io::Result<Option<Arc<TreeNode>>> {
        match self.cached_node(id) {
            Some(node) => Ok(Some(node)),
            None => Ok(self.stored_node(rows, id)?.map(|stored| stored.node)),
        }
    }

    /// A node with the depth that it has in these rows.
    fn stored_node(&self, rows: &KeySpace, id: TreeId) -> io::Result<Option<CachedNode>> {
        let generation = rows.store.database.generation();
        if let Some(cached) = self.0.get(&id).filter(|cached| cached.generation == generation) {
            return Ok(Some(cached));
        }
        let Some((object, depth)) = node_rows::read_with_depth(rows, id.into())? else {
            return Ok(None);
        };
        let node = Arc::new(TreeNode::decode(&object.unpack()).map_err(damaged)?);
        let stored = CachedNode { node, depth, generation };
        self.0.insert(id, stored.clone());
        Ok(Some(stored))
    }
}

impl Deriver for Trees {
    fn kind(&self) -> Kind {
        KIND
    }

    fn is_cumulative(&self) -> bool {
        true
    }

    fn begin(&self, rows: &KeySpace, after: Seq) -> io::Result<Box<dyn Derivation>> {
        let Checkpoint { seq, root } = at_or_before(rows, after)?.checkpoint;
        if seq != after {
            return Err(rows.store.mark_corrupt(damaged(format!("the tree at {after} is lost"))));
        }
        let (trees, pending) = (self.clone(), HashMap::default());
        let pending_bytes_max = match after {
            Seq::ZERO => FIRST_PENDING_CHANGES_BYTES_MAX,
            _ => PENDING_CHANGES_BYTES_MAX,
        };
        Ok(Box::new(TreeBuilder { trees, root, pending, pending_bytes: 0, pending_bytes_max }))
    }
}

/// Collects the last change to each path, so that a path that changes often is written only once.
struct TreeBuilder {
    trees: Trees,
    /// This tree, with `pending` laid over it, is the tree after the changes so far.
    root: Option<TreeId>,
    pending: HashMap<RepoPath, Option<FileEntry>>,
    pending_bytes: usize,
    pending_bytes_max: usize,
}

impl Derivation for TreeBuilder {
    fn add(&mut self, batch: &mut Batch, _: &LandRecord, page: Vec<Change>) -> io::Result<()> {
        if self.pending_bytes >= self.pending_bytes_max {
            self.apply_pending(batch)?;
        }
        for Change { path, file, .. } in page {
            let bytes = PENDING_CHANGE_OVERHEAD_BYTES + path.as_bytes().len();
            if self.pending.insert(path, file).is_none() {
                self.pending_bytes += bytes;
            }
        }
        Ok(())
    }

    fn finish(&mut self, batch: &mut Batch, at: Position) -> io::Result<()> {
        self.apply_pending(batch)?;
        let stored = batch.space.get::<DerivedTree>(&checkpoint_key(at.seq))?;
        if stored.is_some_and(|stored| stored.checkpoint.root != self.root) {
            let cause = format!("the tree at {} does not follow from the lands", at.seq);
            return Err(batch.space.store.mark_corrupt(damaged(cause)));
        }
        counter!("trunkline_checkpoints_total").increment(1);
        put_checkpoint(batch, at, self.root)
    }
}

impl TreeBuilder {
    /// Applies the pending changes in parts of bounded size.
    ///
    /// A tree's shape depends only on its entries, so the result is the same however the changes are
    /// cut. A cut may separate a new file from the deletions of the files in the folder that it
    /// replaces. That is harmless: the file replaces the whole folder, and deleting a file that is
    /// not there does nothing.
    fn apply_pending(&mut self, batch: &mut Batch) -> io::Result<()> {
        let pending = std::mem::take(&mut self.pending).into_iter();
        let mut changes = Vec::from_iter(pending.map(|(path, file)| FileChange { path, file }));
        self.pending_bytes = 0;
        changes.sort_unstable_by(|left, right| left.path.cmp(&right.path));

        let (mut start, mut rows) = (0, 0);
        let paths = changes.iter().map(|change| &change.path);
        for (added_rows, end) in LandCost::rows_of_each(paths).zip(1..) {
            rows += added_rows;
            if rows >= TREE_UPDATE_ROWS_MAX || end == changes.len() {
                self.apply(batch, &changes[start..end])?;
                (start, rows) = (end, 0);
            }
        }
        Ok(())
    }

    fn apply(&mut self, batch: &mut Batch, changes: &[FileChange]) -> io::Result<()> {
        // The walk reads the nodes of the previous part, and the cache may have evicted them.
        batch.commit()?;
        let rows = &batch.space.clone();
        let source = DiskSource { trees: &self.trees, rows, failure: RefCell::default() };
        let tree = derive(&source, self.root, changes).map_err(|missing| {
            source.failure.take().unwrap_or_else(|| rows.store.mark_corrupt(damaged(missing)))
        })?;
        let tree_bytes = tree.nodes.iter().map(|(object, _)| object.packed().len() as u64).sum();
        counter!("trunkline_tree_bytes_total").increment(tree_bytes);
        let mut writer = NodeWriter::new(batch);
        let mut predecessors = HashMap::from_iter(tree.root.zip(self.root));
        let (generation, mut written) = (rows.store.database.generation(), Vec::new());
        // Parents come first in this order, and a parent tells which nodes its children replace.
        for (object, node) in tree.nodes.into_iter().rev() {
            let id = TreeId(object.id().0);
            let predecessor = match predecessors.remove(&id) {
                Some(id) => self.trees.stored_node(rows, id)?,
                None => None,
            };
            predecessors
                .extend(predecessor.iter().flat_map(|old| replaced_children(&node, &old.node)));
            let depth =
                writer.write(&object, predecessor.map(|old| (old.node.pack(), old.depth)))?;
            written.push((id, CachedNode { node, depth, generation }));
        }
        // Only now, so that the new nodes do not evict predecessors that are still needed.
        written.into_iter().rev().for_each(|(id, cached)| self.trees.0.insert(id, cached));
        self.root = tree.root;
        Ok(())
    }
}

/// Pairs each new child of `node` with the child that `old` had in its place.
fn replaced_children(node: &TreeNode, old: &TreeNode) -> Vec<(TreeId, TreeId)> {
    let mut pairs = Vec::new();
    match (node, old) {
        (TreeNode::Leaf(entries), TreeNode::Leaf(old_entries)) => {
            for entry in entries {
                if let TreeItem::Folder(child) = entry.item
                    && let Ok(at) = old_entries.binary_search_by(|old| old.name.cmp(&entry.name))
                    && let TreeItem::Folder(old_child) = old_entries[at].item
                {
                    pairs.push((child, old_child));
                }
            }
        }
        (TreeNode::Index { shards, .. }, TreeNode::Index { shards: old_shards, .. }) => {
            for shard in shards {
                let at = old_shards.partition_point(|old| old.last < shard.last);
                let old_shard = old_shards.get(at).or(old_shards.last());
                pairs.extend(old_shard.map(|old| (shard.node, old.node)));
            }
        }
        _ => {}
    }
    pairs.retain(|(child, old_child)| child != old_child);
    pairs
}

/// Reads nodes from the disk during the walk. That may block, because a deriver has its own thread.
struct DiskSource<'a> {
    trees: &'a Trees,
    rows: &'a KeySpace,
    failure: RefCell<Option<io::Error>>,
}

impl TreeSource for DiskSource<'_> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.trees.node(self.rows, id).unwrap_or_else(|cause| {
            self.failure.replace(Some(cause));
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Mode, pack_content};

    use super::*;

    #[test]
    fn a_full_cache_keeps_the_nodes_of_one_checkpoint_until_the_next() {
        const NODES: u64 = 5000;
        let node =
            CachedNode { node: Arc::new(TreeNode::Leaf(Vec::new())), depth: 0, generation: 0 };
        let id = |number: u64| TreeId(pack_content(&number.to_be_bytes(), Mode::File).0.content.0);
        let trees = Trees::new(5 * NODES * NodeWeight.weight(&id(0), &node));
        let mut found = 0;
        for checkpoint in 1..20 {
            let replaced = (checkpoint - 1) * NODES..checkpoint * NODES;
            found = replaced.clone().filter_map(|number| trees.cached_node(id(number))).count();
            replaced.for_each(|number| trees.0.insert(id(number + NODES), node.clone()));
        }
        assert!(found as u64 > NODES * 9 / 10, "only {found} nodes were still in memory");
    }
}
