//! The entries of the log. Each is an [`EntryHeader`] followed by a [`Command`].

mod draft;

use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{
    ChangesDigest, Chunk, Extensions, Header, Object, ObjectId, ObjectKind, RepoPath, RetryId, Seq,
    Timestamp, codec,
};

pub use self::draft::{
    DraftCommand, DraftOperation, FULL_CHECK_NAMES_FEATURE_LEVEL, NewVersion, Reporters,
    WaitingSubmit,
};
use crate::feature_levels::{
    DRAFTS_FEATURE_LEVEL, GIT_HEADS_FEATURE_LEVEL, INFORMED_NODES_FEATURE_LEVEL,
    RETENTION_FEATURE_LEVEL, SHARED_QUOTA_FEATURE_LEVEL, STAGING_FEATURE_LEVEL,
    STRICT_RULES_FEATURE_LEVEL, TOKEN_LIST_FEATURE_LEVEL,
};
use crate::limits::{DROP_CONTENTS_MEMORY_BYTES, WRITE_OVERHEAD_BYTES};
use crate::tables::{decode, encode};
use crate::{BatchNumber, UploadNumber};

/// From this level on, a land's reply says whether another copy had landed before it.
pub(crate) const LANDED_EARLIER_FEATURE_LEVEL: u32 = 4;

/// The start of a log entry. Every version can read it, whatever command follows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct EntryHeader {
    /// The lowest feature level at which the command may be applied.
    #[n(0)]
    pub feature_level: u32,
    /// About how much memory applying the command takes, beyond the size of the entry. The log uses
    /// this figure to limit the size of a batch, because a short entry can write many rows.
    #[n(1)]
    pub memory_bytes: u64,
    /// If this is set, the command is applied only if [`StateInfo::turn`](crate::StateInfo::turn) has
    /// this value, and applying it starts the next turn.
    ///
    /// This admits one large land at a time. If replicas propose several for the same turn, the
    /// first is judged and the others are refused without being decoded. So a small land never
    /// waits behind more than one large land.
    #[n(2)]
    pub turn: Option<u64>,
    /// Of a land: the [version](crate::StateInfo::policy_version) of the policies that the proposer
    /// judged it by. It is here so that judging again changes only the header of one entry.
    #[n(3)]
    pub policy_version: Option<u64>,
    /// Of a direct land whose proposer has read the drafts with its change ids: their
    /// [joint revision](crate::DraftRecord::joint_revision).
    #[n(4)]
    pub drafts_revision: Option<u64>,
    /// Of an upload: a hash of the account that sent it. This has no effect on the state.
    #[n(5)]
    pub uploader: Option<u64>,
    /// Of a land: the attempt of which it is a copy, if [`Command::RefuseAttempt`] may name that.
    #[n(6)]
    pub attempt: Option<RetryId>,
}

impl EntryHeader {
    /// Splits an entry into its header and its encoded command.
    pub fn split(entry: &[u8]) -> io::Result<(Self, &[u8])> {
        codec::decode_prefix(entry).map_err(unreadable)
    }

    /// A copy of an entry that is applied only in this [turn](Self::turn).
    pub fn for_turn(entry: &[u8], turn: u64) -> io::Result<Bytes> {
        Self::rewrite(entry, |header| EntryHeader { turn: Some(turn), ..header })
    }

    /// A land's entry, marked as judged by this [version](Self::policy_version) of the policies.
    pub fn judged_by(entry: &Bytes, policy_version: Option<u64>) -> io::Result<Bytes> {
        if policy_version.is_none() {
            return Ok(entry.clone());
        }
        Self::rewrite(entry, |header| {
            let feature_level = header.feature_level.max(DRAFTS_FEATURE_LEVEL);
            EntryHeader { feature_level, policy_version, ..header }
        })
    }

    /// A direct land's entry, marked as judged by this [revision](Self::drafts_revision) of its drafts.
    pub fn judged_with_drafts(entry: &Bytes, drafts_revision: Option<u64>) -> io::Result<Bytes> {
        match drafts_revision {
            Some(_) => Self::rewrite(entry, |header| EntryHeader { drafts_revision, ..header }),
            None => Ok(entry.clone()),
        }
    }

    /// A land's entry, marked with its [attempt](Self::attempt).
    pub fn of_attempt(entry: &Bytes, attempt: Option<RetryId>) -> io::Result<Bytes> {
        match attempt {
            Some(_) => Self::rewrite(entry, |header| EntryHeader { attempt, ..header }),
            None => Ok(entry.clone()),
        }
    }

    /// An upload's entry, marked with its [uploader](Self::uploader).
    pub fn uploaded_by(entry: &[u8], uploader: u64) -> io::Result<Bytes> {
        Self::rewrite(entry, |header| EntryHeader { uploader: Some(uploader), ..header })
    }

    fn rewrite(entry: &[u8], change: impl FnOnce(Self) -> Self) -> io::Result<Bytes> {
        let (header, command) = Self::split(entry)?;
        Ok([&codec::encode(&change(header)), command].concat().into())
    }
}

/// A change to the replicated state.
#[derive(Debug, Clone, Encode, Decode)]
pub enum Command {
    /// Judges a land.
    ///
    /// A duplicate of an accepted land finds its change id and gets the same number. A duplicate of
    /// a refused land is refused again, because change ids, touched paths and revocations are never
    /// forgotten. A land that did not fit the files at the head can come to fit only if another
    /// land touches its paths, and then it conflicts. The exception is a base that does not exist
    /// yet, so the proposer must refuse such a land itself.
    #[n(0)]
    Land {
        /// The changesets to land.
        #[n(0)]
        land: PreparedLand,
        /// Contents that are kept only if the land is accepted.
        #[n(1)]
        objects: Vec<InlineObject>,
    },
    /// Stores one fragment of a land that is too long for one entry. A late duplicate starts a
    /// staged land that nobody finishes, and [`Command::AbandonLand`] removes that.
    #[n(1)]
    StageFragment(#[n(0)] Fragment),
    /// Supplies the last fragment, judges the whole land, and removes its staged fragments.
    #[n(2)]
    FinishLand {
        /// The last fragment.
        #[n(0)]
        fragment: Fragment,
        /// Contents that are kept only if the land is accepted.
        #[n(1)]
        objects: Vec<InlineObject>,
    },
    /// Removes a staged land. At worst, a proposer that is still at work must start again.
    #[n(3)]
    AbandonLand(#[n(0)] StagingId),
    /// Stores contents that a later land can refer to. A duplicate counts as another upload of the
    /// same contents.
    #[n(4)]
    Upload(#[n(0)] Vec<UploadedObject>),
    /// Records that the blob store holds every backlog batch up to this one.
    #[n(5)]
    StoredThrough(#[n(0)] BatchNumber),
    /// Gives out the next token serial. A duplicate wastes one serial.
    #[n(6)]
    TakeSerial(#[n(0)] TokenId),
    /// Revokes the tokens that have this name and a serial up to `through`. The proposer takes that
    /// serial beforehand, so a late duplicate cannot revoke a token that was made since.
    #[n(7)]
    Revoke {
        /// The name in the tokens.
        #[n(0)]
        name: String,
        /// The highest serial that is revoked.
        #[n(1)]
        through: u64,
    },
    /// Raises the cluster's feature level, and never lowers it. Propose this only when every member
    /// has said that it supports the level.
    #[n(8)]
    RaiseFeatureLevel(#[n(0)] u32),
    /// Changes nothing. It makes every replica apply a batch, even on an idle trunk.
    #[n(9)]
    Noop,
    /// Records that the blob store holds every object of these uploads. A late duplicate is
    /// harmless, because the blob store still holds them.
    #[n(10)]
    UploadsStored(#[n(0)] Vec<UploadNumber>),
    /// Forgets some of the oldest uploads, but none with a higher number than this. A duplicate
    /// forgets some more.
    #[n(11)]
    ExpireUploads(#[n(0)] UploadNumber),
    /// Changes the records of a draft. A duplicate finds its retry id, and changes nothing.
    #[n(12)]
    Draft(#[n(0)] Box<DraftCommand>),
    /// Supplies the last fragment of a [`DraftCommand`] that is too long for one entry, applies that
    /// command, and removes its staged fragments.
    #[n(13)]
    FinishDraft(#[n(0)] Fragment),
    /// Refuses every later land of this [attempt](EntryHeader::attempt). A duplicate writes the same
    /// row again.
    #[n(14)]
    RefuseAttempt(#[n(0)] RetryId),
    /// Records that a part of a [week](crate::Week) has passed. Only the tick after the state's last
    /// tick has an effect, so a duplicate has none.
    #[n(20)]
    Tick(#[n(0)] u64),
    /// Records that the blob store holds these blobs for good, although no upload brought them. A
    /// duplicate is harmless, because the blob store still holds them.
    #[n(21)]
    BlobsStored(#[n(0)] Vec<Chunk>),
    /// Repeats an event of a draft from a backup. It is applied directly, and never enters the log.
    #[n(22)]
    RestoreDraftEvent(#[n(0)] Box<crate::DraftHistoryEntry>),
    /// Ends a restore, or the takeover after a loss of data. It is applied directly, and never enters the log.
    #[n(23)]
    FinishRestore,
    /// Only release 0.1.0 wrote this, when it accepted a loss of data.
    #[n(24)]
    FollowLoss(#[n(0)] crate::DataLoss),
    /// Adds a token to the list, and removes a few tokens that had expired when it was created. The
    /// list grants nothing. A duplicate writes the same row again.
    #[n(30)]
    RecordToken(#[n(0)] TokenRecord),
    /// Applies another command, and appends an event to the audit stream unless that command is
    /// refused. A duplicate finds its receipt, and changes nothing.
    #[n(130)]
    Audited {
        /// The event.
        #[n(0)]
        entry: Box<trunkline_protocol::AuditEntry>,
        /// The log entry of a command. Its outcome is replaced by [`Done`](crate::Outcome::Done).
        #[cbor(n(1), with = "codec::foreign")]
        command: Bytes,
        /// Tells a duplicate from an equal request, if neither the event nor the command holds a serial.
        #[n(2)]
        retry_id: Option<trunkline_model::RetryId>,
    },
    /// Repeats an event of the audit stream from a backup. It is applied directly, and never enters the log.
    #[n(131)]
    RestoreAuditEvent(#[n(0)] Box<trunkline_protocol::AuditEntry>),
    /// Keeps first sign-ins from the names in a restored history. It is applied directly, and never enters the log.
    #[n(132)]
    HoldNames(#[n(0)] Vec<String>),
    /// Records that a trust rule has this name, which no first sign-in can then take.
    #[n(133)]
    RecordWorkloadName(#[n(0)] String),
    /// Records that the identity provider has vouched for a person. A late duplicate changes nothing.
    #[n(134)]
    RecordSignIn(#[n(0)] Box<crate::SignInRecord>),
    /// Records that people can sign in to the cluster. Nothing proposes this any more.
    #[n(135)]
    RecordProvider,
    // 136 and 137 are no longer used.
    /// Adds to the quota that an account has used. A duplicate finds its id, and changes nothing.
    #[n(40)]
    RecordQuotaUse {
        /// Differs for each amount that is recorded.
        #[n(0)]
        id: u64,
        /// The amount.
        #[n(1)]
        added: crate::QuotaUse,
    },
    /// Records that a Git gateway is about to offer a land's commit as a repository's head. The
    /// recorded number never falls, so a duplicate changes nothing.
    #[n(60)]
    OfferGitHead {
        /// A hash of the repository's name.
        #[cbor(n(0), with = "minicbor::bytes")]
        repository: [u8; 16],
        /// The land.
        #[n(1)]
        seq: Seq,
    },
    /// Adds a page to the Git index. A duplicate changes nothing.
    #[n(120)]
    AddToGitIndex(#[n(0)] Box<trunkline_protocol::GitIndexPage>),
    /// Empties the Git index if it has this epoch. A duplicate changes nothing.
    #[n(121)]
    ClearGitIndex(#[n(0)] u64),
    /// Records Git objects of drafts and candidates. A duplicate is as true as the original.
    #[n(122)]
    AddLayerObjects(#[n(0)] Vec<trunkline_protocol::LayerObject>),
    /// Sets how many boundaries the Git clones with a token's name know of. A late duplicate at worst
    /// fails one fetch, which sets the count again.
    #[n(123)]
    SetKnownBoundaries(#[n(0)] String, #[n(1)] u64),
    /// Changes the hooks. A duplicate names an old version of them, and changes nothing.
    #[n(150)]
    ChangeHooks(#[n(0)] Box<crate::HookCommand>),
    /// Records how far the hooks with these ids have come. No place ever goes back, so a late duplicate
    /// at worst shows an old failure.
    #[n(151)]
    RecordHookProgress(#[n(0)] Vec<(String, trunkline_protocol::HookProgress)>),
    /// Brings back the hooks of a backup, after its history. It is applied directly, and never enters the log.
    #[n(152)]
    RestoreHooks(#[n(0)] Vec<trunkline_protocol::Hook>),
    /// Adds a tombstone, and drops its objects. A duplicate finds the tombstone, and changes nothing.
    #[n(140)]
    Purge {
        /// The administrator's token.
        #[n(0)]
        token: TokenId,
        /// The proposer's clock.
        #[n(1)]
        time: Timestamp,
        /// What to purge.
        #[n(2)]
        purge: Box<trunkline_protocol::NewPurge>,
    },
    /// Takes over a tombstone of an earlier trunk. It is applied directly, and never enters the log.
    #[n(141)]
    RestoreTombstone(#[n(0)] Box<trunkline_model::Tombstone>),
    /// Records what a node has erased. A late duplicate changes nothing.
    #[n(142)]
    RecordErasure(#[n(0)] crate::ErasureReport),
    /// Records a backup's place, and what has been erased there. A late duplicate at worst makes purges wait.
    #[n(143)]
    RecordBackupPlace(#[n(0)] crate::PlaceRecord),
    /// Lets purges stop waiting for a backup's place. It is always audited, so a duplicate changes nothing.
    #[n(144)]
    ForgetBackupPlace(#[n(0)] trunkline_protocol::PlaceId),
    /// Changes the branches or the tags. A duplicate finds its retry id, and changes nothing.
    #[n(80)]
    ChangeReleases(#[n(0)] Box<crate::ReleaseCommand>),
    /// Repeats an event of a branch or a tag from a backup. It is applied directly, and never enters the log.
    #[n(81)]
    RestoreReleaseEvent(#[n(0)] Box<trunkline_model::ReleaseEvent>),
    /// Drops the retained contents up to this batch, which have been read back from the blob store.
    /// A duplicate changes nothing.
    #[n(50)]
    Release(#[n(0)] crate::RetainedNumber),
    /// Like [`Self::Release`], for contents that have been read back from both of two blob stores.
    #[n(91)]
    ReleaseMirrored(#[n(0)] crate::RetainedNumber),
    /// Records that the blob store holds this seal. A late duplicate changes nothing.
    #[n(51)]
    RecordSeal(#[n(0)] trunkline_protocol::Seal),
    /// Sets the [pair of blob stores](crate::StateInfo::store_pair).
    #[n(110)]
    RecordStorePair(#[n(0)] Option<u64>),
    /// Announces the entry that will judge a large land, so that each replica can [preload](crate::Preload) it.
    #[n(111)]
    AnnounceLand(#[cbor(n(0), with = "codec::foreign")] Bytes),
    /// Like [`Self::Upload`], but the upload counts as [named](crate::UploadStatus::Named) at once. It
    /// is for a land whose contents do not all fit into the room for uploads.
    #[n(53)]
    NamedUpload(#[n(0)] Vec<UploadedObject>),
    /// Like [`Self::NamedUpload`], but the contents go to the current week of staging. A duplicate
    /// stages them again.
    #[n(90)]
    StagedUpload(#[n(0)] Vec<UploadedObject>),
    /// Records that a node refuses the tokens of this version of the revocations. A late duplicate
    /// changes nothing.
    #[n(52)]
    RecordInformed {
        /// The node's token.
        #[n(0)]
        token: TokenId,
        /// A [`revocations_version`](crate::StateInfo::revocations_version).
        #[n(1)]
        version: u64,
        /// Always 6 in a new entry. A replica of level 6 takes a cache without it for an older program.
        #[n(2)]
        cache_level: Option<u32>,
    },
}

/// A well-formed stack of changesets that land together. Only a [`Proposal`](crate::Proposal) makes
/// one.
#[derive(Debug, Clone, Encode, Decode)]
pub struct PreparedLand {
    #[n(0)]
    pub(crate) token: TokenId,
    #[n(1)]
    pub(crate) base: Seq,
    #[n(2)]
    pub(crate) stack: Vec<PreparedChangeset>,
    /// The uploads in which the proposer found some of the stack's contents.
    #[n(3)]
    pub(crate) uploads: Vec<UploadNumber>,
    /// The paths that no land after the base may have touched.
    #[n(4)]
    pub(crate) unchanged: Option<Vec<RepoPath>>,
    /// Of a submit: for each changeset, the revision of its draft's record that the proposer judged.
    #[n(5)]
    pub(crate) draft_revisions: Option<Vec<u64>>,
    /// When the land was proposed, if it belongs in the audit stream. A header's time can be chosen.
    #[n(6)]
    pub(crate) audit_time: Option<Timestamp>,
    /// Against how many tombstones the proposer has checked the contents, if there were any.
    #[n(14)]
    pub(crate) tombstone_count: Option<u64>,
    /// Of a land on a branch: how it fails to fit the files at its base.
    #[n(80)]
    pub(crate) misfit_at_base: Option<String>,
}

impl PreparedLand {
    pub(crate) fn new(token: TokenId, base: Seq, stack: Vec<PreparedChangeset>) -> Self {
        PreparedLand {
            token,
            base,
            stack,
            uploads: Vec::new(),
            unchanged: None,
            draft_revisions: None,
            audit_time: None,
            tombstone_count: None,
            misfit_at_base: None,
        }
    }

    /// The lowest feature level at which every replica gives this land the same effect.
    pub(crate) fn feature_level(&self) -> u32 {
        if self.base.is_on_branch() {
            return crate::RELEASES_FEATURE_LEVEL;
        }
        let edits_policies =
            |it: &PreparedChangeset| it.header.extensions.get(Extensions::POLICY_EDITS).is_some();
        let is_plain = self.unchanged.is_none()
            && self.draft_revisions.is_none()
            && !self.stack.iter().any(edits_policies);
        if is_plain { 1 } else { DRAFTS_FEATURE_LEVEL }
    }
}

/// One changeset of a stack, already hashed and encoded by the proposer.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct PreparedChangeset {
    #[n(0)]
    pub(crate) header: Header,
    #[n(1)]
    pub(crate) digest: ChangesDigest,
    #[n(2)]
    pub(crate) change_count: u64,
    /// The file list, in the form in which it is stored.
    #[cbor(n(3), with = "codec::foreign")]
    pub(crate) pages: Vec<Bytes>,
    /// The last path of each page except the last page.
    #[n(4)]
    pub(crate) page_ends: Vec<RepoPath>,
}

/// Identifies the token behind a command. Applying the command checks it against the revocations.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct TokenId {
    /// The name in the token.
    #[n(0)]
    pub name: String,
    /// The token's serial.
    #[n(1)]
    pub serial: u64,
    /// The token that created this one, if revoking that token also revokes this one.
    #[n(2)]
    pub issuer: Option<Box<TokenId>>,
    /// See [`Caller::random_serial`](trunkline_protocol::Caller::random_serial). No token has one
    /// below [`AUDIT_FEATURE_LEVEL`](crate::AUDIT_FEATURE_LEVEL).
    #[n(3)]
    pub random_serial: Option<u64>,
}

impl TokenId {
    /// A token that has no issuer and no random serial.
    pub fn new(name: String, serial: u64) -> Self {
        TokenId { name, serial, issuer: None, random_serial: None }
    }

    /// The name by which policies and the audit stream know the token.
    pub fn actor_name(&self) -> String {
        match &self.issuer {
            Some(issuer) => format!("{}/{}", issuer.name, self.name),
            None => self.name.clone(),
        }
    }

    /// The form in which one replica asks another about the token.
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        decode(bytes)
    }
}

/// A packed object that travels in the log. The proposer has verified it against its id.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct InlineObject {
    /// The object's hash.
    #[n(0)]
    pub id: ObjectId,
    /// The object in the form in which the blob store keeps it.
    #[cbor(n(1), with = "codec::foreign")]
    pub packed: Bytes,
}

impl From<trunkline_model::Object> for InlineObject {
    fn from(object: trunkline_model::Object) -> Self {
        InlineObject { id: object.id(), packed: object.packed().clone() }
    }
}

/// One object of an upload. The proposer has verified it against its id.
#[derive(Debug, Clone, Encode, Decode)]
pub struct UploadedObject {
    #[n(0)]
    pub(crate) id: ObjectId,
    #[cbor(n(1), with = "codec::foreign")]
    pub(crate) packed: Bytes,
    #[n(2)]
    pub(crate) blob_size: Option<u32>,
}

impl From<&Object> for UploadedObject {
    fn from(object: &Object) -> Self {
        let blob_size = (object.kind() == ObjectKind::Blob).then_some(object.plain_len() as u32);
        UploadedObject { id: object.id(), packed: object.packed().clone(), blob_size }
    }
}

/// The hash of a whole encoded land. Fragments with the same id therefore always fit together,
/// whoever sent them and however often.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct StagingId(#[cbor(n(0), with = "minicbor::bytes")] pub(crate) [u8; 32]);

/// A consecutive part of the bytes of an encoded [`PreparedLand`].
#[derive(Debug, Clone, Encode, Decode)]
pub struct Fragment {
    #[n(0)]
    pub(crate) land: StagingId,
    #[n(1)]
    pub(crate) index: u32,
    #[cbor(n(2), with = "codec::foreign")]
    pub(crate) bytes: Bytes,
}

impl Command {
    /// The log entry to propose.
    pub fn encode(&self) -> Bytes {
        self.encode_entry(0, 1)
    }

    /// The command of a log entry.
    pub fn decode(entry: &[u8]) -> io::Result<Self> {
        codec::decode(EntryHeader::split(entry)?.1).map_err(unreadable)
    }

    /// `land_memory_bytes` is the cost of the land that this command judges, if it judges one.
    /// `land_level` is the feature level of that land or save, which a fragment does not show.
    pub(crate) fn encode_entry(&self, land_memory_bytes: u64, land_level: u32) -> Bytes {
        let other_bytes = match self {
            Command::Land { objects, .. } | Command::FinishLand { objects, .. } => {
                (2 * WRITE_OVERHEAD_BYTES * objects.len()) as u64
            }
            Command::Upload(objects)
            | Command::NamedUpload(objects)
            | Command::StagedUpload(objects) => (3 * WRITE_OVERHEAD_BYTES * objects.len()) as u64,
            Command::StoredThrough(_)
            | Command::UploadsStored(_)
            | Command::ExpireUploads(_)
            | Command::ReleaseMirrored(_)
            | Command::Release(_) => DROP_CONTENTS_MEMORY_BYTES,
            _ => 0,
        };
        let memory_bytes = land_memory_bytes + other_bytes;
        let feature_level = self.feature_level().max(land_level);
        let header = EntryHeader {
            feature_level,
            memory_bytes,
            turn: None,
            policy_version: None,
            drafts_revision: None,
            uploader: None,
            attempt: None,
        };
        let mut entry = Vec::with_capacity(codec::encoded_len(&header) + codec::encoded_len(self));
        codec::encode_into(&header, &mut entry);
        codec::encode_into(self, &mut entry);
        entry.into()
    }

    /// The lowest feature level at which every replica understands all of this command.
    /// The level from which a cluster applies this command.
    pub fn feature_level(&self) -> u32 {
        // There is no wildcard, so that a new command cannot be added without choosing its level.
        match self {
            Command::Land { land, .. } => land.feature_level(),
            Command::Draft(command) => command.feature_level(),
            Command::FinishDraft(_) => DRAFTS_FEATURE_LEVEL,
            Command::RefuseAttempt(_) => crate::REFUSED_ATTEMPTS_FEATURE_LEVEL,
            Command::StageFragment(_)
            | Command::FinishLand { .. }
            | Command::AbandonLand(_)
            | Command::Upload(_)
            | Command::UploadsStored(_)
            | Command::ExpireUploads(_)
            | Command::StoredThrough(_)
            | Command::TakeSerial(_)
            | Command::Revoke { .. }
            | Command::RaiseFeatureLevel(_)
            | Command::Noop => 1,
            Command::Tick(_) | Command::BlobsStored(_) | Command::RestoreDraftEvent(_) => {
                STAGING_FEATURE_LEVEL
            }
            Command::FinishRestore | Command::HoldNames(_) | Command::FollowLoss(_) => {
                STRICT_RULES_FEATURE_LEVEL
            }
            Command::Release(_)
            | Command::ReleaseMirrored(_)
            | Command::RecordSeal(_)
            | Command::RecordStorePair(_)
            | Command::AnnounceLand(_)
            | Command::NamedUpload(_)
            | Command::StagedUpload(_) => RETENTION_FEATURE_LEVEL,
            Command::RecordInformed { cache_level: Some(_), .. } => crate::AUTHORITY_FEATURE_LEVEL,
            Command::RecordInformed { .. } => INFORMED_NODES_FEATURE_LEVEL,
            Command::ChangeReleases(_) | Command::RestoreReleaseEvent(_) => {
                crate::RELEASES_FEATURE_LEVEL
            }
            Command::Purge { .. } | Command::RestoreTombstone(_) | Command::RecordErasure(_) => {
                crate::PURGE_FEATURE_LEVEL
            }
            Command::RecordBackupPlace(_) | Command::ForgetBackupPlace(_) => {
                crate::BACKUP_PLACES_FEATURE_LEVEL
            }
            Command::Audited { entry, .. }
                if matches!(entry.kind, trunkline_protocol::AuditKind::BackupForgotten { .. }) =>
            {
                crate::BACKUP_PLACES_FEATURE_LEVEL
            }
            Command::Audited { retry_id: Some(_), .. }
            | Command::RecordWorkloadName(_)
            | Command::RecordSignIn(_)
            | Command::RecordProvider => crate::AUTHORITY_FEATURE_LEVEL,
            Command::Audited { .. } | Command::RestoreAuditEvent(_) => crate::AUDIT_FEATURE_LEVEL,
            Command::RecordToken(_) => TOKEN_LIST_FEATURE_LEVEL,
            Command::RecordQuotaUse { .. } => SHARED_QUOTA_FEATURE_LEVEL,
            Command::OfferGitHead { .. }
            | Command::AddToGitIndex(_)
            | Command::ClearGitIndex(_) => GIT_HEADS_FEATURE_LEVEL,
            Command::AddLayerObjects(_) => crate::git_layers::GIT_LAYERS_FEATURE_LEVEL,
            Command::SetKnownBoundaries(..) => crate::git_boundaries::GIT_BOUNDARIES_FEATURE_LEVEL,
            Command::ChangeHooks(_) | Command::RestoreHooks(_) | Command::RecordHookProgress(_) => {
                crate::HOOKS_FEATURE_LEVEL
            }
        }
    }
}

/// Skipping an entry that another replica might understand would let the two states diverge.
fn unreadable(cause: codec::DecodeError) -> io::Error {
    let message = format!("the log holds an unknown command ({cause}); upgrade this replica");
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// A token in the list. The token itself is never stored.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct TokenRecord {
    /// The token's serial.
    #[n(0)]
    pub serial: u64,
    /// When the token was created, by the clock of the replica that signed it.
    #[n(1)]
    pub created: Timestamp,
    /// The last second in which the token is good.
    #[n(2)]
    pub expires: Timestamp,
    /// What the token grants, and who created it. The state does not read this.
    #[cbor(n(3), with = "codec::foreign")]
    pub description: Bytes,
}

/// From this level on, a policy is stored with the fact that its inputs existed when it landed.
pub const CHECKED_INPUTS_FEATURE_LEVEL: u32 = 7;

/// What a changeset makes of one folder's policy.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PolicyEdit {
    /// The folder that holds the `POLICY` file.
    #[n(0)]
    pub folder: RepoPath,
    /// The file's text. `None` leaves the folder without a policy.
    #[n(1)]
    pub text: Option<String>,
    /// Whether the file came with imported history.
    #[n(2)]
    pub is_imported: bool,
    /// Whose share of the room for policies the file takes, from [`POLICY_WRITERS_FEATURE_LEVEL`] on.
    /// An administrator has no share.
    #[n(3)]
    pub writer: Option<String>,
    /// Set if the policy has `inputs`, and each was found to exist. It needs [`CHECKED_INPUTS_FEATURE_LEVEL`].
    #[n(4)]
    pub has_checked_inputs: Option<bool>,
}
