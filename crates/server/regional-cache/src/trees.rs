//! Decoded tree nodes. They are sent and stored as objects, like contents.
//!
//! A checkpoint's new nodes are larger than the contents that landed since the last checkpoint. A
//! cache therefore derives the nodes from the feed, and fetches a tree only when it cannot.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_admission::Budget;
use trunkline_model::{
    DerivedTree, LandCost, MissingNodes, TreeId, TreeNode, TreeSource, View, derive,
};
use trunkline_protocol::{Error, Result};

use crate::limits::{
    DECODED_NODE_FACTOR, DERIVE_ROUNDS_MAX, DERIVE_ROWS_MAX, TREE_BATCH_NODES, USUAL_NODE_BYTES,
    VISITED_NODES_MAX,
};
use crate::objects::{ObjectCache, Purpose};

pub(crate) struct TreeCache {
    decoded: Cache<TreeId, Arc<TreeNode>, NodeWeight>,
    objects: Arc<ObjectCache>,
}

#[derive(Clone)]
struct NodeWeight;

impl Weighter<TreeId, Arc<TreeNode>> for NodeWeight {
    fn weight(&self, _: &TreeId, node: &Arc<TreeNode>) -> u64 {
        node.memory_bytes() as u64
    }
}

/// The nodes whose whole subtrees have been prefetched.
#[derive(Default)]
pub(crate) struct VisitedNodes(HashSet<TreeId>);

impl TreeSource for TreeCache {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.decoded.get(&id)
    }
}

impl TreeCache {
    pub(crate) fn new(objects: Arc<ObjectCache>, memory_bytes: u64) -> Self {
        TreeCache {
            decoded: crate::memory::bounded(memory_bytes, USUAL_NODE_BYTES, NodeWeight),
            objects,
        }
    }

    /// Builds and keeps the tree that a view shows. Returns true if the tree has this root, and was
    /// small enough to be built.
    pub(crate) async fn derive(
        self: &Arc<Self>,
        view: Arc<View>,
        root: Option<TreeId>,
    ) -> Result<bool> {
        let rows = LandCost::rows_of_each(view.overlay().iter().map(|change| &change.path));
        if rows.sum::<u64>() > DERIVE_ROWS_MAX {
            return Ok(false);
        }
        for _ in 0..DERIVE_ROUNDS_MAX {
            let (trees, view) = (self.clone(), view.clone());
            let round = tokio::task::spawn_blocking(move || {
                let derived = derive(&*trees, view.checkpoint().root, view.overlay())?;
                Ok(trees.insert_if_root_matches(derived, root))
            });
            match round.await.map_err(|cause| Error::unavailable(cause.to_string()))? {
                Ok(is_right) => return Ok(is_right),
                Err(MissingNodes(ids)) => {
                    drop(self.fetch(ids, Purpose::Background, &Budget::unlimited()).await?)
                }
            }
        }
        Ok(false)
    }

    fn insert_if_root_matches(&self, derived: DerivedTree, root: Option<TreeId>) -> bool {
        if derived.root != root {
            tracing::error!(?root, derived = ?derived.root, "a replica derived another tree; using the replica's");
            return false;
        }
        for (object, node) in derived.nodes {
            // Most of these nodes are replaced within minutes, and the replicas have them all.
            self.objects.local.insert_in_memory(&object);
            self.decoded.insert(TreeId(object.id().0), node);
        }
        true
    }

    pub(crate) async fn fetch(
        &self,
        ids: Vec<TreeId>,
        purpose: Purpose,
        budget: &Budget,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        let (mut nodes, mut memory) = (Vec::with_capacity(ids.len()), Vec::new());
        let ids = ids.into_iter().map(Into::into).collect();
        let mut batches = self.objects.get(ids, purpose, budget.clone());
        // The tree exists, so a replica that lacks a part of it has yet to derive that.
        let not_yet = |error: Error| Error::unavailable(error.message);
        while let Some(batch) = batches.try_next().await.map_err(not_yet)? {
            // The cache may drop a node at once, so whoever decodes it pays until the fetch ends.
            let new = batch.iter().filter(|object| self.node(TreeId(object.id().0)).is_none());
            let bytes: usize = new.map(|object| DECODED_NODE_FACTOR * object.plain_len()).sum();
            if bytes > 0 {
                memory.push(budget.reserve(bytes).await?);
            }
            for object in batch {
                let id = TreeId(object.id().0);
                let node = match self.node(id) {
                    Some(node) => node,
                    None => {
                        let node = TreeNode::decode(&object.unpack());
                        let node = Arc::new(node.map_err(|it| Error::invalid(it.to_string()))?);
                        self.decoded.insert(id, node.clone());
                        node
                    }
                };
                nodes.push((id, node));
            }
        }
        Ok(nodes)
    }

    /// Fetches the nodes of a tree that earlier calls have not visited, a level at a time. Stops
    /// early if the nodes fill most of the memory for trees.
    pub(crate) async fn prefetch(
        &self,
        root: Option<TreeId>,
        visited: &mut VisitedNodes,
    ) -> Result<()> {
        if visited.0.len() > VISITED_NODES_MAX {
            visited.0.clear();
        }
        let mut free_bytes = self.decoded.capacity() as usize / 4 * 3;
        let mut seen = HashSet::new();
        let mut level = Vec::from_iter(root);
        while !level.is_empty() {
            level.retain(|id| !visited.0.contains(id) && seen.insert(*id));
            for ids in std::mem::take(&mut level).chunks(TREE_BATCH_NODES) {
                if free_bytes == 0 {
                    break;
                }
                for (_, node) in
                    self.fetch(ids.to_vec(), Purpose::Background, &Budget::unlimited()).await?
                {
                    free_bytes = free_bytes.saturating_sub(node.memory_bytes());
                    level.extend(node.children());
                }
            }
        }
        visited.0.extend(seen);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use trunkline_admission::{Admission, Limits, Workload};
    use trunkline_auth::SigningKey;
    use trunkline_client::{Client, Config};
    use trunkline_model::{FileChange, Mode, TrunkId, pack_content};
    use trunkline_protocol::{Grant, Role};
    use trunkline_store::DiskCache;

    use super::*;
    use crate::objects::{LocalObjects, Origin, Peers};
    use crate::replicas::Replicas;

    /// A cache that no other node answers.
    async fn lone_cache(folder: &std::path::Path) -> TreeCache {
        let grant = Grant { name: "c".into(), role: Role::Read, paths: Vec::new(), acts_for: None };
        let token = SigningKey::generate(TrunkId([1; 16])).sign(&grant, 1, 60);
        let urls = ["http://127.0.0.1:1".to_owned()];
        let client = Client::new(Config::new(&urls[0], &token)).unwrap();
        let disk = DiskCache::open(folder, DiskCache::CAPACITY_BYTES_MIN).await.unwrap();
        let replicas = Replicas::start(&client, &urls, &mut tokio::task::JoinSet::new()).unwrap();
        let (local, peers) = (LocalObjects::new(16 << 20, disk), Peers::new(&client, &urls, 0));
        let objects = ObjectCache::new(local, peers.unwrap(), Origin::new(None, None, replicas));
        TreeCache::new(Arc::new(objects), 16 << 20)
    }

    #[tokio::test]
    async fn a_caller_pays_for_the_nodes_that_it_decodes_and_not_for_those_that_are_cached() {
        let folder = tempfile::tempdir().unwrap();
        let trees = lone_cache(folder.path()).await;
        let file = Some(pack_content(b"", Mode::File).0);
        let change = |number| FileChange { path: format!("{number:04}").parse().unwrap(), file };
        let nodes = derive(&trees, None, &Vec::from_iter((0..2000).map(change))).unwrap().nodes;
        nodes.iter().for_each(|(object, _)| trees.objects.local.insert_in_memory(object));
        let ids = Vec::from_iter(nodes.iter().map(|(object, _)| TreeId(object.id().0)));

        let node = Admission::new(&Limits { read_memory_bytes: 16 << 10, ..Limits::default() });
        let small = node.admit(&"ada".into(), Workload::Read, false).unwrap();
        let fetch =
            async |budget| trees.fetch(ids.clone(), Purpose::Client, budget).await.map(drop);
        assert!(fetch(&small).await.unwrap_err().message.contains("memory"));
        let unlimited = Budget::unlimited();
        assert_eq!(fetch(&unlimited).await, Ok(()));
        assert_eq!(fetch(&small).await, Ok(()));
    }
}
