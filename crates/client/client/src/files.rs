//! Reading single files and folders, verified.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{
    Content, FileEntry, ObjectId, ObjectKind, PathEntry, RepoPath, Revision, TreeFetcher, TreeId,
    TreeNode, TreeSource, UnpackedObject, resolve,
};
use trunkline_protocol::wire::TreeNodesCall;
use trunkline_protocol::{Error, ObjectRequester, PackedObject, Result, Stream};

use crate::Client;

/// How many chunks of a large file are fetched at once.
const CHUNKS_AHEAD: usize = 16;
/// Damage in transit is rare and transient, and a cache drops a damaged copy when it reads it back.
const ATTEMPTS_ON_DAMAGE: usize = 3;

impl Client {
    /// The file at `path`; `None` if there is none, or a folder. It does not fetch the listing.
    pub async fn find_file(
        &self,
        at: impl Into<Revision>,
        path: &RepoPath,
    ) -> Result<Option<FileEntry>> {
        Ok(self.find_entry(at, path).await?.and_then(PathEntry::file))
    }

    /// The file or the folder at a path, if there is one.
    pub async fn find_entry(
        &self,
        at: impl Into<Revision>,
        path: &RepoPath,
    ) -> Result<Option<PathEntry>> {
        let view = self.view(at).await?;
        resolve(self, |trees| view.find(trees, path)).await
    }

    /// A file's bytes, in order. Each piece is verified before it is given out.
    pub fn read_file(&self, file: FileEntry) -> Stream<Bytes> {
        let client = self.clone();
        let pieces = async move {
            Ok::<_, Error>(match file.open(client.object(file.content.into()).await?)? {
                Content::Whole(bytes) => stream::iter([Ok(bytes)]).left_stream(),
                Content::Chunked(list) => {
                    let chunks = stream::iter(list.0).map(move |chunk| {
                        let client = client.clone();
                        async move { Ok(client.object(chunk.blob).await?.plain) }
                    });
                    chunks.buffered(CHUNKS_AHEAD).right_stream()
                }
            })
        };
        stream::once(pieces).try_flatten().boxed()
    }

    /// Like [`Self::objects`], for objects that the trunk names. A missing one is a retryable error.
    pub fn landed_objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        self.objects(ids, ObjectRequester::Client).map_err(Error::of_landed_object).boxed()
    }

    /// Up to [`TREE_IDS_MAX`](trunkline_protocol::wire::TREE_IDS_MAX) tree nodes, verified and in order.
    /// They come from the node that also gives views, since that node holds their trees.
    pub async fn tree_nodes(&self, ids: &[TreeId]) -> Result<Vec<Arc<TreeNode>>> {
        let mut arrived = self.call_in_bulk(TreeNodesCall(ids.to_vec())).await?.0.into_iter();
        let verify = |id: &TreeId| {
            let (id, kind) = (ObjectId::from(*id), ObjectKind::Tree);
            let plain = Vec::from(arrived.next().filter(|plain| kind.id_of(plain) == id)?).into();
            TreeNode::decode(&UnpackedObject { id, kind, plain }).ok().map(Arc::new)
        };
        let nodes: Option<_> = ids.iter().map(verify).collect();
        nodes.ok_or_else(|| Error::unavailable("the server sent a damaged tree node; try again"))
    }

    /// One landed object, verified and unpacked.
    pub async fn object(&self, id: ObjectId) -> Result<UnpackedObject> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            let found: Vec<_> = self.landed_objects(vec![id]).try_concat().await?;
            match unpack(found.first().expect("a fetch that ends well has brought every object")) {
                Err(_) if attempts < ATTEMPTS_ON_DAMAGE => {}
                settled => return settled,
            }
        }
    }
}

fn unpack(object: &PackedObject) -> Result<UnpackedObject> {
    object.unpack().map_err(|damage| Error::unavailable(format!("{damage}; try again")))
}

impl TreeSource for Client {
    /// A client keeps no nodes.
    fn node(&self, _: TreeId) -> Option<Arc<TreeNode>> {
        None
    }
}

/// Lets [`resolve`] walk a view, with a round trip for each level.
impl TreeFetcher for Client {
    type Error = Error;

    async fn fetch(&self, ids: Vec<TreeId>) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        let ids = ids.into_iter().map(ObjectId::from).collect();
        let objects: Vec<_> = self.landed_objects(ids).try_concat().await?;
        let decode = |object: &PackedObject| match TreeNode::decode(&unpack(object)?) {
            Ok(node) => Ok((TreeId(object.id.0), Arc::new(node))),
            Err(damage) => Err(Error::invalid(damage.to_string())),
        };
        objects.iter().map(decode).collect()
    }
}
