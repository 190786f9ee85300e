//! The binary encodings between tiers.
//!
//! Each [`Call`] is a `POST` to its route, with the call as the body. The answer is its reply, or
//! for objects and the feed a stream of [`Frame`]s. A refusal has the public API's JSON form.
//!
//! Every message begins with one CBOR value with numbered fields (see [`trunkline_model::codec`]),
//! and later versions add their fields there. Objects and a manifest's files follow that value,
//! packed by hand, so that they take few bytes and decoded objects share the body's buffer.

mod calls;
mod frame;
mod land;
mod manifest;
mod manifest_writer;
mod reader;
mod reused_buffer;

use bytes::Bytes;
pub use calls::{
    AuthorsCall, ChangesCall, ConfirmRevocationsCall, ContentRulesCall, DraftBaseCall, DraftCall,
    DraftChangesCall, DraftEventsCall, DraftOverlayCall, DraftUploadCall, DraftVersionCall,
    FeedCall, FindChangeCall, FindGitCommitCall, HeadCall, LayerBaseCall, MissingBlobsCall,
    MissingDraftBlobsCall, OBJECT_IDS_MAX, ObjectsCall, OverlayCall, PolicyText, ReportErasedCall,
    RevisionsCall, RevocationNews, RevocationNewsCall, StatusCall, TREE_IDS_MAX, TombstonesCall,
    TreeNodes, TreeNodesCall, UploadCall, ViewCall, VoidedEventsCall,
};
pub use frame::{Frame, FrameReader, encode_objects};
pub use manifest::CompressedManifestCall;
pub use manifest_writer::{ManifestPiece, ManifestPosition, ManifestWriter};

use crate::{Result, VersionRange};

/// How the route of every call begins.
pub const ROUTE_PREFIX: &str = "/rpc/";
/// Carries the sender's [`VersionRange`], on every call and on a `not_found` answer.
pub const VERSION_HEADER: &str = "trunkline-wire";
/// Carries the trunk id that the caller's numbers belong to. Any request may have it.
pub const TRUNK_HEADER: &str = "trunkline-trunk";
/// In each response of a node whose machine lets it run only now and then. Callers should prefer others.
pub const STARVED_HEADER: &str = "trunkline-starved";
/// In the response to each call, once a content has been purged: how many tombstones the node knows.
pub const TOMBSTONES_HEADER: &str = "trunkline-tombstones";
/// Carries a [`RequestId`](crate::RequestId), both ways.
pub const REQUEST_ID_HEADER: &str = "x-request-id";

/// A message with a binary form.
pub trait Wire: Sized {
    /// The binary form.
    fn encode(&self) -> Bytes;

    /// Reads bytes that may be hostile.
    fn decode(bytes: Bytes) -> Result<Self>;

    /// About how much memory [`Self::decode`] would take, found without taking any. It is 0 for a
    /// message that cannot grow much.
    fn decoded_bytes(_: &Bytes) -> Result<usize> {
        Ok(0)
    }
}

/// A request between tiers.
pub trait Call: Wire + Send + 'static {
    /// Where it is posted.
    const ROUTE: &'static str;
    /// The longest body that a server takes.
    const BYTES_MAX: usize = 64 << 10;
    /// The answer: one message, or [`Frame`] for a stream of them.
    type Reply: Send + 'static;

    /// The oldest protocol version that may serve this request. A request that sets a field which
    /// older nodes must not ignore returns the version that introduced the field.
    fn version_min(&self) -> u32 {
        VersionRange::SUPPORTED.oldest
    }
}
