//! The *Git index*: what the gateways have derived for the whole trunk's repository, as the replicas keep
//! it for new gateways. The replicas check none of its ids, so a gateway must check whatever it reads.

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use trunkline_model::{ChangesetId, Layer, RepoPath, Seq};

use crate::Summary;

/// A commit without its text, which follows from its land's header, its tree and its parent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct IndexedCommit {
    /// The number of its ancestors and itself, with its branch's number above [`Self::HEIGHT_BITS`].
    #[n(0)]
    pub position: u64,
    /// Its land.
    #[n(1)]
    pub seq: Seq,
    /// Its Git id.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub id: [u8; 20],
    /// The Git id of its tree.
    #[cbor(n(3), with = "minicbor::bytes")]
    pub tree: [u8; 20],
    /// The position of the newest imported merge up to this commit, or 0.
    #[n(4)]
    pub boundary: u64,
    /// How many trees all commits up to this one wrote.
    #[n(5)]
    pub trees_written: u64,
    /// How many files they wrote.
    #[n(6)]
    pub files_written: u64,
    /// The position of the newest commit up to this one that leaves out a file, or 0.
    #[n(7)]
    pub newest_incomplete: u64,
    /// On a release branch, the position at which that branch leaves `main`.
    #[n(8)]
    pub fork: Option<u64>,
    /// The first of the files that this commit leaves out, and their number.
    #[n(9)]
    pub left_out: Option<(RepoPath, u64)>,
}

impl IndexedCommit {
    /// How many of a position's bits count commits.
    pub const HEIGHT_BITS: u32 = 40;

    /// The position of the parent, or 0.
    pub fn parent_position(&self) -> u64 {
        let before = self.position.saturating_sub(1);
        self.fork.filter(|fork| *fork == before % (1 << Self::HEIGHT_BITS)).unwrap_or(before)
    }
}

/// The next commits of `main` or of one release branch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct GitIndexPage {
    /// The page is ignored unless the index has this [epoch](GitIndexReply::epoch).
    #[n(0)]
    pub epoch: u64,
    /// The position of the first commit. The page is ignored unless that follows its branch's tip.
    #[n(1)]
    pub first: u64,
    /// The last land that the page covers. The page is ignored if the trunk has lost that land.
    #[n(2)]
    pub land: (Seq, ChangesetId),
    /// If the objects do not fit in one page, all parts but the last have no commits.
    #[n(3)]
    pub part: u32,
    /// Consecutive commits.
    #[n(4)]
    pub commits: Vec<IndexedCommit>,
    /// The objects that those commits brought, sorted. The top six bytes of each are its *fingerprint*: its
    /// kind and the start of its id. The last two are its commit's distance from `first`.
    #[n(5)]
    pub objects: Vec<u64>,
}

/// Says which draft or candidate a Git object belongs to. Nothing else leads from its id to that layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct LayerObject {
    /// The object's Git id.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub id: [u8; 20],
    /// What the object is to the layer.
    #[n(1)]
    pub role: LayerRole,
    /// The draft's version, or the candidate.
    #[n(2)]
    pub layer: Layer,
}

/// What a Git object is to a draft or a candidate. The numbers are part of stored keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum LayerRole {
    /// The commit as which a gateway has served the layer.
    #[n(0)]
    ServedCommit = 0,
    /// A tree or a blob that such a commit brings, and that a partial clone may ask for later.
    #[n(1)]
    TreeOrBlob = 1,
    /// A commit that was pushed for review. Only earlier releases record this.
    #[n(2)]
    PushedCommit = 2,
}

/// A call about the Git index. Only a gateway's own token may change the index.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum GitIndexRequest {
    /// Gives the position of the newest commit of `main` and of each branch.
    #[n(0)]
    Tips,
    /// Gives the commits at some of the first of these positions.
    #[n(1)]
    Commits(#[n(0)] Vec<u64>),
    /// For each inclusive range of fingerprints, gives the positions of the oldest commits that brought such
    /// an object. The two ends of a range must share their top two bytes.
    #[n(2)]
    Find(#[n(0)] Vec<(u64, u64)>),
    /// Adds a page.
    #[n(3)]
    Add(#[n(0)] GitIndexPage),
    /// Empties the index if it still has this epoch, because something in it is wrong.
    #[n(4)]
    Clear(#[n(0)] u64),
    /// Records objects of drafts and candidates.
    #[n(5)]
    AddLayerObjects(#[n(0)] Vec<LayerObject>),
    /// Gives the records of these ids.
    #[n(6)]
    FindLayerObjects(#[n(0)] Vec<ByteArray<20>>),
    // The number 7 was a search for versions by author, date and subject.
    /// Gives how many imported merges and purges the clones with this token's name know of.
    #[n(8)]
    KnownBoundaries(#[n(0)] String),
    /// Sets that count.
    #[n(9)]
    SetKnownBoundaries(#[n(0)] String, #[n(1)] u64),
}

impl GitIndexRequest {
    /// Each range of a search may make the replica read a 768th of all fingerprints.
    pub const RANGES_MAX: usize = 64;
    /// How many objects of drafts and candidates one call may name, so that they fit in one log entry.
    pub const LAYER_OBJECTS_MAX: usize = 4096;
}

/// The reply to a [`GitIndexRequest`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct GitIndexReply {
    /// How often the index has been emptied.
    #[n(0)]
    pub epoch: u64,
    /// The tips or the results of a search, sorted.
    #[n(1)]
    pub positions: Vec<u64>,
    /// Each commit with its parent and its land, or `None` if there is no such commit.
    #[n(2)]
    pub commits: Vec<Option<(IndexedCommit, Option<IndexedCommit>, Summary)>>,
    /// The records that were found.
    #[n(3)]
    pub layer_objects: Option<Vec<LayerObject>>,
    // The number 4 was a list of versions.
    /// The count of known boundaries, if one has been set.
    #[n(5)]
    pub known_boundaries: Option<u64>,
}
