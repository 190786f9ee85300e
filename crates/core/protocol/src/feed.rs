//! The feed: the stream of lands that replicas and caches send to their followers.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use trunkline_model::{Change, Changes, ChangesetId, Checkpoint, Header, ObjectId, Seq, codec};

use crate::Revocations;

/// The most lands that a feed buffers at once. This bounds the memory that a stalled follower
/// holds.
pub const FEED_BATCH_LANDS_MAX: usize = 64;

/// A batch of lands also ends once it takes this much memory.
pub const FEED_BATCH_BYTES: usize = 1 << 20;

/// A landed changeset without its file list.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Summary {
    /// Its number.
    #[n(0)]
    pub seq: Seq,
    /// Its link in the hash chain.
    #[n(1)]
    pub id: ChangesetId,
    /// Who, when and why.
    #[n(2)]
    pub header: Header,
    /// How many paths it touched.
    #[n(3)]
    pub change_count: u64,
}

/// One land in the feed.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Landed {
    /// What landed.
    #[n(0)]
    pub summary: Summary,
    /// `None` if the list has over 4,096 changes or over about 1 MiB. A regional cache has then
    /// received the list as [`ChangesPage`]s, and other followers can request it.
    #[n(1)]
    pub changes: Option<Changes>,
}

impl Landed {
    /// About how much memory it takes in a cache.
    pub fn memory_bytes(&self) -> usize {
        // Its own fields, its short strings, and its entry in an index.
        const FIXED_BYTES: usize = 640;
        let changes = self.changes.as_deref().map_or(0, list_memory_bytes);
        FIXED_BYTES + self.summary.header.variable_bytes() + changes
    }
}

/// One page of a file list that is too long for [`Landed`].
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct ChangesPage {
    /// The land's number.
    #[n(0)]
    pub seq: Seq,
    /// The land's id.
    #[n(1)]
    pub land: ChangesetId,
    /// How many changes the earlier pages hold.
    #[n(2)]
    pub offset: u64,
    /// Sorted by path.
    #[n(3)]
    pub changes: Vec<Change>,
}

impl ChangesPage {
    /// The offset of the next page.
    pub fn end(&self) -> u64 {
        self.offset + self.changes.len() as u64
    }

    /// About how much memory it takes in a cache.
    pub fn memory_bytes(&self) -> usize {
        list_memory_bytes(&self.changes)
    }
}

fn list_memory_bytes(changes: &[Change]) -> usize {
    let weigh = |change: &Change| {
        let source = change.copied_from.as_ref().map_or(0, |from| from.as_bytes().len());
        size_of::<Change>() + change.path.as_bytes().len() + source
    };
    changes.iter().map(weigh).sum()
}

/// Contents that the replicas have just taken, for a land that is still to come. Any replica serves
/// them. The blob store gets them only after a land has named them.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Uploaded {
    /// Small files, chunks and chunk lists.
    #[n(0)]
    pub objects: Vec<ObjectId>,
    /// The packed size of all the objects together.
    #[n(1)]
    pub packed_bytes: u64,
}

/// What a follower of the trunk hears. A follower skips the variants that it does not know.
#[derive(Debug, Clone, Encode, Decode)]
pub enum FeedEvent {
    /// The next land. No land is missed or repeated.
    #[n(0)]
    Landed(#[cbor(n(0), with = "codec::foreign")] Arc<Landed>),
    /// The sender can now serve the tree of this checkpoint. The newest checkpoint is sent at the
    /// start, and later ones may be skipped.
    #[n(1)]
    Checkpoint(#[n(0)] Checkpoint),
    /// All revoked tokens. Sent first, and again whenever they change.
    #[n(2)]
    Revocations(#[cbor(n(0), with = "codec::foreign")] Arc<Revocations>),
    /// The sender can reach a leader, and this is its head. An idle feed sends this several times a
    /// second, so a follower that receives nothing should move to another node.
    #[n(3)]
    Heartbeat(#[n(0)] Seq),
    /// A hint for prefetching, which only replicas send, and only to regional caches. A follower
    /// that reconnects or lags misses some.
    #[n(4)]
    Uploaded(#[cbor(n(0), with = "codec::foreign")] Arc<Uploaded>),
    /// A part of the next land's file list. Only replicas send these, and only to regional caches.
    /// All pages come in order, before the land itself.
    #[n(5)]
    ChangesPage(#[cbor(n(0), with = "codec::foreign")] Arc<ChangesPage>),
}
