//! What nodes and clients say to each other.
//!
//! This crate holds only messages and their encodings. The crate `client` sends them, and the crate
//! `http` answers them.

mod admin;
mod audit;
mod backup;
mod draft;
mod error;
mod error_body;
mod feed;
mod git_head;
mod git_index;
mod history;
mod history_name;
mod hook;
mod land;
mod peers;
mod popularity;
mod purge;
mod queue;
mod read;
mod receive_buffer;
mod region;
mod release;
mod request_id;
mod resends;
mod seal;
mod search;
mod sign_in;
mod version;
pub mod wire;

pub use admin::{
    AdminReply, AdminRequest, Caller, DiskDetails, DiskInfo, Grant, Issuer, MemberDisk, MemberInfo,
    Revocations, Role, TokenCursor, TokenInfo,
};
pub use audit::{AuditEntry, AuditEvent, AuditKind, Identity};
pub use backup::{BackupPlace, BackupReport, LogPosition, LogPositionCall, PlaceId};
pub use draft::{
    Draft, DraftAction, DraftEvents, DraftPage, DraftQuery, DraftSummary, DraftUpdate, Need,
    NeedKind, NewReview, PostedComment, SaveRequest, SubmitRequest, Submitted, Thread,
    merged_amendment, new_retry_id,
};
pub use error::{Error, ErrorCode, Needs, Result};
pub use error_body::ErrorBody;
pub use feed::{
    ChangesPage, FEED_BATCH_BYTES, FEED_BATCH_LANDS_MAX, FeedEvent, Landed, Summary, Uploaded,
};
pub use git_head::GitHeadOffer;
pub use git_index::{
    GitIndexPage, GitIndexReply, GitIndexRequest, IndexedCommit, LayerObject, LayerRole,
};
pub use history::{Blame, BlameRequest, MissingVersion, PathRevision};
pub use history_name::HistoryName;
pub use hook::{FeedPosition, Hook, HookChange, HookList, HookProgress, HookSettings};
pub use land::{Authorship, LandRequest, NewChangeset};
pub use peers::{
    FindPeersCall, PEER_OFFER_LIFETIME, PeerKey, PeerOffer, PeerReferral, PeerRequest, PeerTicket,
};
pub use popularity::{
    CountedJobsCall, PopularFiles, PopularFilesRequest, PopularityRank, ReadReport,
};
pub use purge::{HistoryPosition, NewPurge, PurgeRequest, PurgeStatus, WrittenFile, WrittenFiles};
pub use queue::{EntryStatus, QueuePage, QueueQuery};
pub use read::{
    FeatureLevels, Freshness, LandsByRequest, LogRequest, Manifest, ManifestRequest, NodeRole,
    ObjectRequester, PackedObject, Status,
};
pub use receive_buffer::grow_receive_buffer;
pub use region::Region;
pub use release::{ReleaseAction, ReleaseQuery, ReleaseUpdate, Releases};
pub use request_id::RequestId;
pub use resends::Resends;
pub use seal::Seal;
pub use search::{
    FoundLine, MatchedFile, RevisionPosition, SearchCursor, SearchPage, SearchQuery, SearchRequest,
};
pub use sign_in::{SIGN_IN_CALLBACK_PATH, Session, SignInReply, SignInRequest};
pub use version::VersionRange;

/// An answer that arrives in parts. An error is its last item.
pub type Stream<T> = futures::stream::BoxStream<'static, Result<T>>;
