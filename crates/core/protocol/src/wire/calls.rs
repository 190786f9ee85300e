//! Every call, with its route, its size limit and its reply.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{
    Change, ChangeId, Chunk, ContentId, DraftChange, DraftVersion, EventNumber, Layer, ObjectId,
    Overlay, Page, RepoPath, Revision, Seq, Tombstones, VersionNumber, View, codec,
};

use super::reader::{ListLength, NoFields, Reader, put_objects};
use super::{Call, CompressedManifestCall, Frame, Wire};
use crate::land::object_bytes;
use crate::{
    AdminReply, AdminRequest, Blame, BlameRequest, CountedJobsCall, Draft, DraftEvents, DraftPage,
    DraftQuery, DraftUpdate, FindPeersCall, Freshness, GitHeadOffer, GitIndexReply,
    GitIndexRequest, LandRequest, LandsByRequest, LogRequest, Manifest, ManifestRequest,
    ObjectRequester, PackedObject, PathRevision, PeerReferral, PeerRequest, PopularFiles,
    PopularFilesRequest, QueuePage, QueueQuery, ReadReport, ReleaseQuery, ReleaseUpdate, Releases,
    Result, SaveRequest, Status, SubmitRequest, Submitted, Summary,
};

/// The most objects that one call may ask for.
pub const OBJECT_IDS_MAX: usize = 1 << 17;

/// The most tree nodes that one [`TreeNodesCall`] may ask for. A node has at most 6 KiB.
pub const TREE_IDS_MAX: usize = 2048;

/// Asks for tree nodes. Any regional cache holds the whole tree, so this needs no owner.
#[derive(Debug, Encode, Decode)]
pub struct TreeNodesCall(#[n(0)] pub Vec<trunkline_model::TreeId>);

/// The plain bytes of those nodes, in the same order.
#[derive(Debug, Encode, Decode)]
pub struct TreeNodes(#[n(0)] pub Vec<minicbor::bytes::ByteVec>);

/// Asks for the node's status.
#[derive(Debug, Encode, Decode)]
pub struct StatusCall;

/// Asks for a head that is at least this number.
#[derive(Debug, Encode, Decode)]
pub struct HeadCall(#[n(0)] pub Seq, #[n(1)] pub Freshness);

/// Asks for the tree at a revision.
#[derive(Debug, Encode, Decode)]
pub struct ViewCall(#[n(0)] pub Revision);

/// Asks for objects of any kind. They arrive in batches, in any order.
#[derive(Debug, Encode, Decode)]
pub struct ObjectsCall(#[n(0)] pub Vec<ObjectId>, #[n(1)] pub ObjectRequester);

/// Asks for the lands that touched a path, up to and including its newest rename.
#[derive(Debug, Encode, Decode)]
pub struct RevisionsCall(#[n(0)] pub LogRequest);

/// Asks for a list that has the author of every land up to this number.
#[derive(Debug, Encode, Decode)]
pub struct AuthorsCall(#[n(0)] pub Seq);

/// Asks for the changes of one land whose paths sort after this path.
#[derive(Debug, Encode, Decode)]
pub struct ChangesCall(#[n(0)] pub Seq, #[n(1)] pub RepoPath);

/// Asks for the number that a change id landed as.
#[derive(Debug, Encode, Decode)]
pub struct FindChangeCall(#[n(0)] pub ChangeId, #[n(1)] pub Freshness);

/// Asks a Git gateway for the land whose commit id starts with these digits.
#[derive(Debug, Encode, Decode)]
pub struct FindGitCommitCall(#[n(0)] pub String);

/// Asks a node for the revocations that it knows.
#[derive(Debug, Encode, Decode)]
pub struct RevocationNewsCall;

/// A node's revocations, and how long ago they were known to be complete.
#[derive(Debug, Encode, Decode)]
pub struct RevocationNews {
    /// All revoked tokens.
    #[cbor(n(0), with = "trunkline_model::codec::foreign")]
    pub revocations: std::sync::Arc<crate::Revocations>,
    /// The caller's lease must end when the sender's does, so it starts this much earlier.
    #[n(1)]
    pub age_ms: u64,
}

/// Tells the replicas that the calling regional cache refuses these tokens. The reply says whether that
/// was recorded. It is not if the list is out of date.
#[derive(Debug, Encode, Decode)]
pub struct ConfirmRevocationsCall(
    #[cbor(n(0), with = "trunkline_model::codec::foreign")] pub std::sync::Arc<crate::Revocations>,
    // Field 1 is retired.
);

impl ConfirmRevocationsCall {
    /// A regional cache serves only after this call, so no cache is ever newer than all replicas.
    fn needed_version(&self) -> u32 {
        crate::VersionRange::SUPPORTED.newest
    }
}

/// Asks a node for the tombstones that it knows.
#[derive(Debug, Encode, Decode)]
pub struct TombstonesCall;

/// Tells the replicas that the calling node holds no copy of these purged contents.
#[derive(Debug, Encode, Decode)]
pub struct ReportErasedCall(#[n(0)] pub Vec<ContentId>);

/// Asks for every land from this number on, without end.
#[derive(Debug, Encode, Decode)]
pub struct FeedCall(
    #[n(0)] pub Seq,
    // Field 1 is retired.
);

/// Asks which of these blobs a writer must send, because the replicas do not have them.
#[derive(Debug, Encode, Decode)]
pub struct MissingBlobsCall(#[n(0)] pub Vec<Chunk>);

/// Asks for a draft with its whole review.
#[derive(Debug, Encode, Decode)]
pub struct DraftCall(#[n(0)] pub ChangeId);

/// Asks for one version of a draft, without its files.
#[derive(Debug, Encode, Decode)]
pub struct DraftVersionCall {
    /// The version.
    #[n(0)]
    pub number: VersionNumber,
    // Field 1 is retired.
}

/// Asks for the changes of one version whose paths sort after this path.
#[derive(Debug, Encode, Decode)]
pub struct DraftChangesCall(#[n(0)] pub VersionNumber, #[n(1)] pub RepoPath);

/// Asks what a version and its parents do to a tree.
#[derive(Debug, Encode, Decode)]
pub struct DraftOverlayCall(#[n(0)] pub VersionNumber);

/// Asks for the trunk number on which a version was written. A regional cache answers this itself.
#[derive(Debug, Encode, Decode)]
pub struct DraftBaseCall(#[n(0)] pub VersionNumber);

/// Asks what a layer does to the tree at this number, or else to its own base.
#[derive(Debug, Encode, Decode)]
pub struct OverlayCall(#[n(0)] pub Layer, #[n(1)] pub Option<Seq>);

/// Asks for the trunk number on which a layer was written. A regional cache answers this itself.
#[derive(Debug, Encode, Decode)]
pub struct LayerBaseCall(#[n(0)] pub Layer);

/// Asks for the next events of drafts from this number on, or else for the next event's number.
#[derive(Debug, Encode, Decode)]
pub struct DraftEventsCall {
    /// The number of the first event.
    #[n(0)]
    pub from: Option<EventNumber>,
    // Field 1 is retired.
}

/// Asks for those policies of these folders that may refuse contents.
#[derive(Debug, Encode, Decode)]
pub struct ContentRulesCall(#[n(0)] pub Vec<RepoPath>);

/// A `POLICY` file that is in force.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PolicyText {
    /// The folder that has the file.
    #[n(0)]
    pub folder: RepoPath,
    /// The file's text.
    #[n(1)]
    pub text: String,
    /// Whether an import has written the file.
    #[n(2)]
    pub is_imported: bool,
}

/// The first call of a `backup` with protocol version 7. It is always refused, with the advice to upgrade.
#[derive(Debug, Encode, Decode)]
pub struct VoidedEventsCall(#[n(0)] pub Option<ChangeId>);

/// Stores objects for a later land to name.
#[derive(Debug)]
pub struct UploadCall(pub Vec<PackedObject>);

impl Wire for UploadCall {
    fn encode(&self) -> Bytes {
        let mut out = codec::encode(&NoFields);
        put_objects(&mut out, &self.0);
        out.into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        Reader::all(&bytes, |reader| {
            let NoFields = reader.fields()?;
            reader.objects().map(UploadCall)
        })
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        Reader::all(bytes, |reader| {
            let NoFields = reader.fields()?;
            reader.skip_objects().map(object_bytes)
        })
    }
}

/// Asks which of these blobs a writer must send before it saves a draft.
#[derive(Debug, Encode, Decode)]
pub struct MissingDraftBlobsCall(#[n(0)] pub Vec<Chunk>);

/// Stages objects for a draft to name.
#[derive(Debug)]
pub struct DraftUploadCall(pub UploadCall);

impl Wire for DraftUploadCall {
    fn encode(&self) -> Bytes {
        self.0.encode()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        UploadCall::decode(bytes).map(DraftUploadCall)
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        UploadCall::decoded_bytes(bytes)
    }
}

impl Wire for ReadReport {
    fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        Reader::all(&bytes, Reader::fields)
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        const FOLDER_BYTES: usize = 80;
        let SingleField(ListLength(count)) = Reader::all(bytes, Reader::fields)?;
        Ok(count.saturating_mul(FOLDER_BYTES).saturating_add(bytes.len()))
    }
}

macro_rules! calls {
    ($($route:literal: $call:ty => $reply:ty $(, up to $bytes_max:expr)? $(, version $version:path)?;)*) => {$(
        impl Call for $call {
            const ROUTE: &'static str = concat!("/rpc/", $route);
            $(const BYTES_MAX: usize = $bytes_max;)?
            type Reply = $reply;
            $(fn version_min(&self) -> u32 { $version(self) })?
        }
    )*};
}

calls! {
    "admin": AdminRequest => AdminReply, up to 2 << 20;
    "authors": AuthorsCall => Option<Vec<String>>;
    "blame": BlameRequest => Blame;
    "changes": ChangesCall => Page<Change, RepoPath>;
    "compressed-manifest": CompressedManifestCall => Manifest, up to ManifestRequest::BYTES_MAX;
    "confirm-revocations": ConfirmRevocationsCall => bool, up to 4 << 20, version ConfirmRevocationsCall::needed_version;
    "content-rules": ContentRulesCall => Vec<PolicyText>, up to 4 << 20;
    "counted-jobs": CountedJobsCall => u64;
    "draft": DraftCall => Draft;
    "draft-base": DraftBaseCall => Seq;
    "draft-changes": DraftChangesCall => Page<DraftChange, RepoPath>;
    "draft-events": DraftEventsCall => DraftEvents;
    "draft-list": DraftQuery => DraftPage;
    "draft-overlay": DraftOverlayCall => Overlay;
    "draft-save": SaveRequest => Vec<VersionNumber>, up to 256 << 20;
    "draft-submit": SubmitRequest => Submitted;
    "draft-update": DraftUpdate => Draft, up to 256 << 10;
    "draft-version": DraftVersionCall => DraftVersion;
    "feed": FeedCall => Frame;
    "find-change": FindChangeCall => Option<Seq>;
    "find-git-commit": FindGitCommitCall => Option<Seq>;
    "find-peers": FindPeersCall => Vec<PeerReferral>;
    "git-index": GitIndexRequest => GitIndexReply, up to 512 << 10;
    "head": HeadCall => Seq;
    "land": LandRequest => Seq, up to 1 << 30;
    "lands-by": LandsByRequest => Option<Vec<Summary>>, up to 256 << 10;
    "layer-base": LayerBaseCall => Seq;
    "log": LogRequest => Vec<Summary>;
    "log-position": crate::LogPositionCall => crate::LogPosition, up to 2 << 20, version crate::LogPositionCall::needed_version;
    "manifest": ManifestRequest => Manifest, up to 64 << 20;
    "missing-blobs": MissingBlobsCall => Vec<ObjectId>, up to 4 << 20;
    "missing-draft-blobs": MissingDraftBlobsCall => Vec<ObjectId>, up to 4 << 20;
    "objects": ObjectsCall => Frame, up to 34 * OBJECT_IDS_MAX + 1024;
    "offer-git-head": GitHeadOffer => Option<Seq>;
    "overlay": OverlayCall => Overlay;
    "popular-files": PopularFilesRequest => PopularFiles;
    "queue": QueueQuery => QueuePage;
    "release-update": ReleaseUpdate => Releases, up to 256 << 10;
    "releases": ReleaseQuery => Releases;
    "report-erased": ReportErasedCall => (), up to 2 << 20;
    "report-reads": ReadReport => (), up to ReadReport::BYTES_MAX;
    "revisions": RevisionsCall => Vec<PathRevision>;
    "revocation-news": RevocationNewsCall => RevocationNews;
    "search": crate::SearchRequest => crate::SearchPage, up to 1 << 20;
    "sign-in": crate::SignInRequest => crate::SignInReply, up to 16 << 10;
    "status": StatusCall => Status;
    "tombstones": TombstonesCall => Tombstones;
    "tree-nodes": TreeNodesCall => TreeNodes, up to 34 * TREE_IDS_MAX + 32;
    "upload": UploadCall => (), up to 64 << 20;
    "upload-for-draft": DraftUploadCall => (), up to 64 << 20;
    "view": ViewCall => View;
    "voided-events": VoidedEventsCall => ();
}

/// Implements [`Wire`] for a struct or an enum, which is its own message.
macro_rules! as_message {
    ($($message:ty,)*) => {$(
        impl Wire for $message {
            fn encode(&self) -> Bytes {
                codec::encode(self).into()
            }

            fn decode(bytes: Bytes) -> Result<Self> {
                Reader::all(&bytes, Reader::fields)
            }
        }
    )*};
}

as_message! {
    DraftBaseCall, DraftOverlayCall, LayerBaseCall, OverlayCall, Overlay,
    DraftCall, DraftChangesCall, DraftEventsCall, DraftQuery, DraftUpdate, DraftVersionCall,
    SubmitRequest, Draft, DraftEvents, DraftPage, DraftVersion, Page<DraftChange, RepoPath>, Submitted,
    AdminRequest, BlameRequest, ChangesCall, FeedCall, FindChangeCall, FindGitCommitCall,
    GitHeadOffer, HeadCall, LogRequest, MissingBlobsCall, MissingDraftBlobsCall, ObjectsCall, RevisionsCall,
    StatusCall, ViewCall, VoidedEventsCall, crate::LogPositionCall, crate::LogPosition,
    ConfirmRevocationsCall, RevocationNewsCall, RevocationNews,
    CountedJobsCall, PopularFilesRequest, PopularFiles,
    CompressedManifestCall, FindPeersCall, PeerRequest, TreeNodesCall, TreeNodes,
    AuthorsCall, LandsByRequest,
    GitIndexRequest, GitIndexReply,
    crate::SignInRequest, crate::SignInReply,
    QueuePage, QueueQuery,
    ReportErasedCall, TombstonesCall, ContentRulesCall,
    crate::SearchRequest, crate::SearchPage,
    ReleaseQuery, ReleaseUpdate, Releases,
    AdminReply, Blame, Page<Change, RepoPath>, Status, View,
}

/// A message with one field. A later version can replace it with a struct that has more.
#[derive(Encode, Decode)]
struct SingleField<T>(#[n(0)] T);

/// Implements [`Wire`] for a number or a list, which has no fields of its own to add to.
macro_rules! as_single_field {
    ($($message:ty,)*) => {$(
        impl Wire for $message {
            fn encode(&self) -> Bytes {
                codec::encode(&SingleField(self)).into()
            }

            fn decode(bytes: Bytes) -> Result<Self> {
                Reader::all(&bytes, Reader::fields).map(|SingleField(value)| value)
            }
        }
    )*};
}

as_single_field! { Option<Vec<String>>, Option<Vec<Summary>>, Vec<PeerReferral>, Vec<PolicyText>, Tombstones, }
as_single_field! { bool, u64, Option<Seq>, Seq, Vec<ObjectId>, Vec<PathRevision>, Vec<Summary>, Vec<VersionNumber>, }

impl Wire for () {
    fn encode(&self) -> Bytes {
        codec::encode(&NoFields).into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        Reader::all(&bytes, Reader::fields).map(|NoFields| ())
    }
}
