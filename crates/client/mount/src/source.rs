//! Fetches the trunk's trees and file contents for a mount.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_client::Client;
use trunkline_model::{
    Content, FileEntry, ObjectId, Revision, TreeFetcher, TreeId, TreeNode, TreeSource,
    UnpackedObject, View,
};
use trunkline_node_cache::CachedContents;
use trunkline_protocol::{Error, Result};

use crate::limits::TREE_CACHE_BYTES;
use crate::progress::while_progressing;

/// Decoded tree nodes, shared by all mounts and checkouts of a machine. Cloning is cheap.
#[derive(Clone)]
pub struct TreeCache(Arc<Cache<TreeId, Arc<TreeNode>, TreeNodeWeight>>);

#[derive(Clone)]
struct TreeNodeWeight;

impl Weighter<TreeId, Arc<TreeNode>> for TreeNodeWeight {
    fn weight(&self, _: &TreeId, node: &Arc<TreeNode>) -> u64 {
        node.memory_bytes() as u64
    }
}

impl TreeCache {
    /// The node, if it is here.
    pub fn get(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.0.get(&id)
    }

    /// Keeps a node that has been verified against its id.
    pub fn insert(&self, id: TreeId, node: Arc<TreeNode>) {
        self.0.insert(id, node);
    }
}

impl Default for TreeCache {
    fn default() -> Self {
        TreeCache(Arc::new(Cache::with_weighter(1 << 10, TREE_CACHE_BYTES, TreeNodeWeight)))
    }
}

/// Reads the trunk through the node cache, with one user's token.
#[derive(Clone)]
pub struct TrunkSource {
    /// Fetches views, and checks the token.
    pub client: Client,
    /// Fetches tree nodes and file contents through the node cache.
    pub contents: CachedContents,
    /// Keeps decoded tree nodes, so that they are not decoded from `contents` again.
    pub trees: TreeCache,
}

impl TrunkSource {
    pub(crate) async fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes> {
        while_progressing(&self.client, || self.contents.read(file, offset, length)).await
    }

    /// A part of a small file, if the node cache has the file.
    pub(crate) fn read_cached(
        &self,
        file: &FileEntry,
        offset: u64,
        length: usize,
    ) -> Option<Bytes> {
        let object = (!file.is_chunked()).then(|| self.contents.cached(file.content.into()))??;
        let Content::Whole(all) = file.open(object).ok()? else { return None };
        let start = all.len().min(offset as usize);
        Some(all.slice(start..all.len().min(start + length)))
    }

    pub(crate) async fn prefetch(&self, files: &[FileEntry]) -> Result<()> {
        while_progressing(&self.client, || self.contents.prefetch(files)).await
    }

    pub(crate) async fn view(&self, revision: Revision) -> Result<View> {
        while_progressing(&self.client, || self.client.view(revision)).await
    }

    fn decode(&self, object: &UnpackedObject) -> Result<(TreeId, Arc<TreeNode>)> {
        let node = TreeNode::decode(object).map_err(|damage| Error::invalid(damage.to_string()))?;
        let (id, node) = (TreeId(object.id.0), Arc::new(node));
        self.trees.insert(id, node.clone());
        Ok((id, node))
    }
}

impl TreeSource for TrunkSource {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        let from_disk = || Some(self.decode(&self.contents.cached(id.into())?).ok()?.1);
        self.trees.get(id).or_else(from_disk)
    }
}

impl TreeFetcher for TrunkSource {
    type Error = Error;

    async fn fetch(&self, ids: Vec<TreeId>) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        let ids: Vec<_> = ids.into_iter().map(ObjectId::from).collect();
        while_progressing(&self.client, || self.contents.objects(&ids))
            .await?
            .iter()
            .map(|object| self.decode(object))
            .collect()
    }
}
