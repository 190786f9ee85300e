//! Requests and answers for reading.

use std::convert::Infallible;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::{
    ChangesetId, DamagedObject, FileChange, Object, ObjectId, RepoPath, Revision, Selection, Seq,
    TrunkId, UnpackedObject, codec, encode_as,
};

/// How new a head must be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum Freshness {
    /// The newest that the node has seen.
    #[n(0)]
    Known,
    /// Confirmed by a quorum, so it covers every land acknowledged before the request.
    #[n(1)]
    Confirmed,
}

/// What a node is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// The replica that orders lands.
    Leader,
    /// A replica that votes.
    Follower,
    /// A replica that is catching up, and neither votes nor answers.
    Recovering,
    /// A regional cache.
    Cache,
    /// A Git gateway.
    Git,
    /// A search node.
    Search,
    /// A role from a newer version of Trunkline.
    #[serde(other)]
    Unknown,
}

// The number of a role is its position in this list.
const NODE_ROLES: [NodeRole; 7] = [
    NodeRole::Unknown,
    NodeRole::Leader,
    NodeRole::Follower,
    NodeRole::Recovering,
    NodeRole::Cache,
    NodeRole::Git,
    NodeRole::Search,
];

encode_as!(NodeRole, |role| NODE_ROLES.iter().position(|it| it == role), |number: usize| {
    Ok::<_, Infallible>(NODE_ROLES.get(number).copied().unwrap_or(NodeRole::Unknown))
});

/// A node's own report of its state.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    /// Its name in the configuration.
    #[n(0)]
    pub name: String,
    /// What it is doing.
    #[n(1)]
    pub role: NodeRole,
    /// The history that it serves.
    #[n(2)]
    pub trunk: TrunkId,
    /// The newest number that it has seen.
    #[n(3)]
    pub head: Seq,
    /// Whether it would serve a request now.
    #[n(4)]
    pub ready: bool,
    /// Of a cache: the URLs of its region's caches, itself included, among which keys are shared.
    #[n(5)]
    pub region: Vec<String>,
    /// Of a cache or a replica: the URLs of the replicas.
    #[n(6)]
    pub replicas: Vec<String>,
    /// Of a node that is not ready: what it waits for, in words for an operator.
    #[n(7)]
    pub waiting_for: Option<String>,
    /// The release of Trunkline that the node runs.
    #[n(8)]
    pub version: String,
    /// Only replicas report these.
    #[n(9)]
    pub feature_levels: Option<FeatureLevels>,
    /// Of a cache: the URLs of the Git gateways, those of its own region first.
    #[n(10)]
    pub git_gateways: Option<Vec<String>>,
    /// Of a cache: those URLs in `region` whose caches are still fetching their share of the head.
    #[n(11)]
    pub warming: Option<Vec<String>>,
    /// Of a replica that cannot serve the head's files yet: the land that its trees have reached.
    #[n(12)]
    pub derived_through: Option<Seq>,
    /// The URLs of the search nodes to which it forwards searches.
    #[n(13)]
    pub search_nodes: Option<Vec<String>>,
    /// Of a replica: the names of the members that `replicas` lacks, because their ports are unknown.
    #[n(14)]
    pub unlisted_replicas: Option<Vec<String>>,
}

impl Status {
    /// The caches that a client should ask for objects. A cache that is warming up is left out, so that
    /// its standbys answer for it. That would overload them if most of the region were warming up.
    pub fn serving_caches(&self) -> Vec<String> {
        let warming = self.warming.as_deref().unwrap_or_default();
        let is_minority = 2 * warming.len() <= self.region.len();
        self.region.iter().filter(|url| !(is_minority && warming.contains(url))).cloned().collect()
    }
}

/// How far an upgrade has come. The cluster's level rises once every replica supports a higher one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct FeatureLevels {
    /// The level that the cluster uses, as far as this replica knows.
    #[n(0)]
    pub cluster: u32,
    /// The highest level that this replica supports.
    #[n(1)]
    pub supported: u32,
}

/// Asks which selected files differ between two numbers. Since trunk 0, that is all of them.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct ManifestRequest {
    /// The revision to read.
    #[n(0)]
    pub at: Revision,
    /// The revision that the caller holds. It may be newer than `at`.
    #[n(1)]
    pub since: Revision,
    /// The files and folders of interest. Those that do not exist are left out of the answer.
    #[n(2)]
    pub selection: Selection,
    /// The last page's `next`, or the root for the first page.
    #[n(3)]
    pub after: RepoPath,
    /// Also lists the files with this name in the folders above the selected paths, if `since` is
    /// empty.
    #[n(9)]
    pub outer_name: Option<trunkline_model::Name>,
}

/// The files that differ, in path order. One page is enough for all but the largest checkouts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Manifest {
    /// The land that the answering node has under the number `at`.
    #[n(0)]
    pub at_id: ChangesetId,
    /// The same for `since`. If the caller holds a different id, its land was lost.
    #[n(1)]
    pub since_id: ChangesetId,
    /// There may be none although more follow.
    #[n(3)]
    pub items: Vec<FileChange>,
    /// The cursor for the next page, or `None` on the last page.
    #[n(2)]
    pub next: Option<RepoPath>,
}

/// Asks for history, newest first.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct LogRequest {
    /// The newest number to consider.
    #[n(0)]
    pub from: Seq,
    /// Only lands that touched this file, or anything in this folder. The root means every land.
    #[n(1)]
    pub path: RepoPath,
    /// At most this many. A node may give fewer; only an empty answer means that there are no more.
    #[n(2)]
    pub limit: u32,
}

impl LogRequest {
    /// An answer ends once its messages and authors have this many bytes.
    pub const PAGE_BYTES: usize = 4 << 20;
}

/// Asks for the lands of a few authors, newest first.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct LandsByRequest {
    /// The newest number to consider.
    #[n(0)]
    pub from: Seq,
    /// Each is compared with the whole author of a land.
    #[n(1)]
    pub authors: Vec<String>,
    /// At most this many. A node may give fewer; only an empty answer means that there are no more.
    #[n(2)]
    pub limit: u32,
}

impl LandsByRequest {
    /// A replica reads a list for each author. For more authors, filter the whole log.
    pub const AUTHORS_MAX: usize = 256;
}

/// Who requests objects. This decides where a cache fetches the objects that it lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum ObjectRequester {
    /// An ordinary client. A cache fetches a missing object from the cache that owns it.
    #[n(0)]
    Client,
    /// Another cache, which believes that this node owns the objects. The request is not passed to
    /// a third cache.
    #[n(1)]
    Peer,
    /// The owner, which has just fetched the objects. It wants no reply, and asks its standby to
    /// fetch copies.
    #[n(3)]
    OwnerOffering,
    /// The owner, which lacks the objects. The node sends only the objects that it holds itself,
    /// and fetches nothing.
    #[n(4)]
    LocalOnly,
    /// A check of the landed contents. A replica leaves out the copies in staging and in held
    /// uploads, which would hide the loss of a permanent copy until they are deleted.
    #[n(9)]
    Verifier,
    /// A client that is prewarming. It is served like [`Self::Client`], but only while no job waits.
    #[n(10)]
    Prewarm,
    /// A check of the contents that were staged in this week. A replica reads them from each blob store.
    #[n(11)]
    VerifierOfWeek(#[n(0)] u64),
}

/// An object as it is sent. Its bytes have not been verified against its id.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PackedObject {
    /// What the sender says that it is.
    #[n(0)]
    pub id: ObjectId,
    /// The packed form.
    #[cbor(n(1), with = "codec::foreign")]
    pub packed: Bytes,
}

impl PackedObject {
    /// Verifies the object, in order to store or forward it.
    pub fn verify(self) -> Result<Object, DamagedObject> {
        Object::verify(self.id, self.packed)
    }

    /// Verifies and decompresses the object.
    pub fn unpack(&self) -> Result<UnpackedObject, DamagedObject> {
        UnpackedObject::verify(self.id, &self.packed)
    }
}

impl From<Object> for PackedObject {
    fn from(object: Object) -> Self {
        PackedObject { id: object.id(), packed: object.packed().clone() }
    }
}
