//! The records of drafts, which are changes that have not landed, and of their review.
//!
//! The replicated state stores these types, calls carry them, and the HTTP API shows them as JSON.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    AccountId, Candidate, Change, ChangeId, ChangesDigest, EjectionCause, EntryState, FileEntry,
    Guard, RefName, RepoPath, Revision, Seq, Timestamp, VersionNumber, encode_as,
};

/// The events of all drafts are numbered from 1, with no gaps.
pub type EventNumber = u64;

/// Who saved, voted, commented or reported.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Actor {
    /// The name by which a policy knows the token.
    #[n(0)]
    #[serde(rename = "by")]
    pub name: String,
    /// The person whose agent holds the token.
    #[n(1)]
    #[serde(rename = "for", skip_serializing_if = "Option::is_none")]
    pub acts_for: Option<String>,
}

impl Actor {
    /// The person behind the token. A person and all of their agents count as one.
    pub fn person(&self) -> &str {
        self.acts_for.as_ref().unwrap_or(&self.name)
    }

    /// The token's name, and the name of the person for whom it acts.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.name).chain(&self.acts_for)
    }
}

/// One immutable version of a draft, without its file list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct DraftVersion {
    /// The version's number, which is unique across all drafts.
    #[n(0)]
    #[serde(rename = "version")]
    #[schema(value_type = String, example = "d7")]
    pub number: VersionNumber,
    /// The change id of the draft.
    #[n(1)]
    #[serde(rename = "id")]
    #[schema(value_type = String)]
    pub draft: ChangeId,
    /// The number, on the trunk or on the draft's branch, on which the version, and its whole stack, was written.
    #[n(2)]
    #[schema(value_type = u64)]
    pub base: Seq,
    /// The version of another draft that lies directly beneath this one in a stack.
    #[n(3)]
    #[schema(value_type = Option<String>)]
    pub parent: Option<VersionNumber>,
    /// Why the change was made.
    #[n(4)]
    pub message: String,
    /// Who saved the version, or asked for the rebase that made it.
    #[n(5)]
    #[serde(flatten)]
    pub actor: Actor,
    /// When it was saved, in seconds since 1970.
    #[n(6)]
    #[schema(value_type = i64)]
    pub time: Timestamp,
    /// How many paths it touches.
    #[n(7)]
    pub change_count: u64,
    /// If the server made this version by rebases: the version that an author last saved.
    #[n(8)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub rebase_of: Option<VersionNumber>,
    /// The hash of the file list.
    #[n(9)]
    #[serde(skip)]
    pub digest: ChangesDigest,
    /// The week of staging with which the version's own contents expire.
    #[n(10)]
    #[serde(skip)]
    pub week: u64,
    /// If a rebase has changed the version's files by merging them with amended parents: the authors
    /// of those parents, who thereby become authors of this draft.
    #[n(11)]
    #[serde(skip)]
    pub merged_authors: Option<Vec<String>>,
    // The number 12 was the week from before the first renewal.
    /// Set if `41+d7` leaves out the parents that had landed by 41. Only versions from
    /// release 0.2.0 or before lack it, and they lay all parents over the number.
    #[n(13)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub omits_landed_parents: Option<bool>,
    /// Tells a gateway of release 0.3.0 to mark the version's Git commit. Later gateways mark every commit.
    #[n(14)]
    #[serde(skip)]
    pub marks_git_commit: Option<bool>,
    /// A hash that release 0.3.0 stored for a Git push. Its log entries must still write the same bytes.
    #[n(15)]
    #[serde(skip)]
    pub pushed_commit: Option<minicbor::bytes::ByteArray<20>>,
}

impl DraftVersion {
    /// The version that an author saved, of which this one may be a rebase.
    pub fn saved_as(&self) -> VersionNumber {
        self.rebase_of.unwrap_or(self.number)
    }

    /// Whether this is `earlier`, a version of the same draft, or only rebases lie between the two.
    pub fn is_rebase_of(&self, earlier: VersionNumber) -> bool {
        (self.saved_as()..=self.number).contains(&earlier)
    }
}

/// One path that a version writes or deletes.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftChange {
    /// The change, as it would land.
    #[n(0)]
    pub change: Change,
    /// The file that the change replaces: the one in the parent version, or else at the base.
    #[n(1)]
    pub before: Option<FileEntry>,
    /// The oldest version of the draft whose approval still covers this path. `None` if the path's
    /// base content, new content or mode is new in this version.
    #[n(2)]
    pub unchanged_since: Option<VersionNumber>,
    /// If the server made the new file by merging an earlier version's edit, under a policy that lets
    /// approvals survive that: that version.
    #[n(3)]
    pub merged_from: Option<VersionNumber>,
}

impl DraftChange {
    /// A change that no earlier approval covers.
    pub fn new(change: Change, before: Option<FileEntry>) -> Self {
        DraftChange { change, before, unchanged_since: None, merged_from: None }
    }

    /// Whether both replace the same file by the same file. An approval binds exactly this.
    pub fn is_same_edit(&self, other: &DraftChange) -> bool {
        (self.before, self.change.file) == (other.before, other.change.file)
    }

    /// What is new in this change of `version` for someone who has read `older`, the same path's
    /// change in the version `reviewed`.
    pub fn since(
        &self,
        version: &DraftVersion,
        older: &DraftChange,
        reviewed: VersionNumber,
    ) -> ChangeSinceReview {
        if self.is_same_edit(older) {
            ChangeSinceReview::Nothing
        } else if older.before == self.before {
            ChangeSinceReview::NewResult
        } else if version.is_rebase_of(reviewed) && older.change.file != self.change.file {
            ChangeSinceReview::Merged
        } else {
            ChangeSinceReview::NewBase
        }
    }

    /// Whether this puts a file where there was none.
    pub fn is_addition(&self) -> bool {
        self.before.is_none() && self.change.file.is_some()
    }

    /// Whether this deletes a file that `other`, the sorted changes of another version, does not.
    ///
    /// A review may have shown any added file as the rename of that file, and so without its lines.
    /// Its reader must then see each added file of the other version whole, whatever
    /// [`Self::since`] says.
    pub fn is_deletion_missing_from(&self, other: &[DraftChange]) -> bool {
        let found = other.binary_search_by(|it| it.change.path.cmp(&self.change.path));
        let is_same = |at: usize| (other[at].before, other[at].change.file) == (self.before, None);
        self.change.file.is_none() && !found.is_ok_and(is_same)
    }
}

/// How one path's change differs from its change in an older version of the same draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChangeSinceReview {
    /// The change is the same.
    Nothing,
    /// Both versions change the same file, so comparing their results shows all that is new.
    NewResult,
    /// Only the server's rebases have changed the file. Comparing the two results shows what they
    /// have merged in.
    Merged,
    /// The file beneath the change differs, so the whole change must be read again. Comparing the
    /// two results would hide that the newer version undoes other people's lands.
    NewBase,
}

/// What a reviewer says of a draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Vote {
    /// The reviewer accepts the files of one version.
    Approve,
    /// No version may land until the reviewer votes again.
    Block,
    /// The reviewer takes back an approval or a block.
    Withdraw,
}

// An unknown vote must be a plain error, because a derived decoder would read it as "no vote".
encode_as!(Vote, |vote| *vote as u8, |number: usize| {
    [Vote::Approve, Vote::Block, Vote::Withdraw].get(number).copied().ok_or("a vote is unknown")
});

/// A reviewer's newest vote on a draft.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Review {
    /// The reviewer.
    #[n(0)]
    #[serde(flatten)]
    pub actor: Actor,
    /// The vote.
    #[n(1)]
    pub vote: Vote,
    /// The version that the reviewer looked at.
    #[n(2)]
    #[schema(value_type = String)]
    pub version: VersionNumber,
}

/// What a run of a check found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct CheckResult {
    /// The check's name, such as `test`. It is the full name `app:test` if several policies define `test`.
    #[n(0)]
    pub name: String,
    /// The revision that was tested.
    #[n(1)]
    #[schema(value_type = String, example = "41+d7")]
    pub at: Revision,
    /// Whether the check passed.
    #[n(2)]
    pub passed: bool,
    /// Where a person can read about the run. It begins with `http://` or `https://`.
    #[n(3)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link: Option<String>,
    /// The paths on which the result depends, if the runner knows them.
    #[n(4)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub guard: Option<Guard>,
}

/// A run of a check that has no result yet. It only informs people, and changes nothing that a draft needs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct CheckRun {
    /// The check's name, such as `test`. It is the full name `app:test` if several policies define `test`.
    #[n(0)]
    pub name: String,
    /// The revision that is being tested.
    #[n(1)]
    #[schema(value_type = String, example = "d7")]
    pub at: Revision,
    /// Where a person can follow the run. It begins with `http://` or `https://`.
    #[n(2)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link: Option<String>,
}

/// One reporter's newest result of one check on a draft.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct CheckReport {
    /// The reporter.
    #[n(0)]
    #[serde(flatten)]
    pub actor: Actor,
    /// The result.
    #[n(1)]
    #[serde(flatten)]
    pub result: CheckResult,
    /// The version in the revision that was tested.
    #[n(2)]
    #[schema(value_type = String)]
    pub version: VersionNumber,
    /// The only check for which the result counts, such as `app:test`. If no policy defined the check,
    /// this is the name as it was reported. A restore and feature level 6 leave it out.
    #[n(3)]
    #[serde(skip)]
    pub full_name: Option<String>,
}

/// A remark on a draft, on one of its files or on one line. Its id is the number of its event.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Comment {
    /// The remark, in Markdown.
    #[n(0)]
    pub text: String,
    /// The file that the comment is about.
    #[n(1)]
    #[serde(serialize_with = "path_as_text", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub path: Option<RepoPath>,
    /// The line of that file, counted from 1.
    #[n(2)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<u32>,
    /// Whether `line` counts in the file before the change, and not in the file after it.
    #[n(3)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub old_side: bool,
    /// The id of the first comment of the thread, if this comment is a reply.
    #[n(4)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub thread: Option<u64>,
}

fn path_as_text<S: Serializer>(path: &Option<RepoPath>, serializer: S) -> Result<S::Ok, S::Error> {
    path.as_ref().map(RepoPath::to_string).serialize(serializer)
}

/// Where a draft is in its life.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DraftState {
    /// It can be reviewed and submitted.
    Open,
    /// Its change id has landed. This state is final.
    Landed,
    /// An author gave it up. A save opens it again.
    Abandoned,
    /// Nobody saved it for weeks, so its contents may be gone. A save opens it again.
    Expired,
}

encode_as!(DraftState, |state| *state as u8, |number: usize| {
    let states = [DraftState::Open, DraftState::Landed, DraftState::Abandoned, DraftState::Expired];
    states.get(number).copied().ok_or("a draft's state is unknown")
});

impl fmt::Display for DraftState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["open", "landed", "abandoned", "expired"][*self as usize])
    }
}

/// One thing that happened to a draft.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct DraftEvent {
    /// The event's place in the feed of all drafts.
    #[n(0)]
    #[serde(rename = "event")]
    pub number: u64,
    /// The change id of the draft.
    #[n(1)]
    #[serde(rename = "id")]
    #[schema(value_type = String)]
    pub draft: ChangeId,
    /// The version that the event is about.
    #[n(2)]
    #[schema(value_type = String)]
    pub version: VersionNumber,
    /// Whose request caused the event.
    #[n(3)]
    #[serde(flatten)]
    pub actor: Actor,
    /// When it happened, in seconds since 1970.
    #[n(4)]
    #[schema(value_type = i64)]
    pub time: Timestamp,
    /// What happened.
    #[cbor(n(5), with = "renewal_as_save")]
    #[serde(flatten)]
    pub kind: DraftEventKind,
    /// Set if the draft is for a branch, and the actor last saved it or voted with an administrator's token.
    /// A restore needs this, because a backup holds no tokens.
    #[n(6)]
    #[serde(skip)]
    pub is_by_administrator: Option<bool>,
    /// Who was behind the actor's name. Saves, votes and results have it from feature level 6.
    #[n(7)]
    #[serde(skip)]
    pub credential: Option<Box<Credential>>,
}

/// Tells the holders of one name apart.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Credential {
    /// The serial by which `token revoke --serial` knows the token.
    #[n(0)]
    pub serial: u64,
    /// The account that had the name at that time.
    #[n(1)]
    pub account: Option<AccountId>,
    /// The account that had lost the name last, if none had it at that time.
    #[n(2)]
    pub former_account: Option<AccountId>,
    /// The last event before the cluster's latest restore, if it had one. Serials start again after a restore.
    #[n(3)]
    pub restored_after: Option<EventNumber>,
}

/// What happened to a draft.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum DraftEventKind {
    /// An author saved a version.
    #[n(0)]
    Saved,
    /// The server made a version by a rebase.
    #[n(1)]
    Rebased,
    /// A reviewer voted.
    #[n(2)]
    Voted {
        /// The vote.
        #[n(0)]
        vote: Vote,
    },
    /// Somebody commented.
    #[n(3)]
    Commented(#[n(0)] Comment),
    /// Somebody resolved a thread of comments, or opened it again.
    #[n(4)]
    Resolved {
        /// The id of the thread's first comment.
        #[n(0)]
        thread: u64,
        /// False if the thread was opened again.
        #[n(1)]
        resolved: bool,
    },
    /// The policy requires a check that has not passed. CI should run it.
    #[n(5)]
    Run {
        /// The check's name.
        #[n(0)]
        run: String,
        /// The revision to test.
        #[n(1)]
        #[schema(value_type = String)]
        at: Revision,
    },
    /// A check reported its result.
    #[n(6)]
    Checked(#[n(0)] CheckResult),
    /// The server will land the draft once it needs nothing more.
    #[n(7)]
    SubmitWaiting,
    /// The server will no longer land the draft by itself.
    #[n(8)]
    SubmitCancelled {
        /// Why, for people.
        #[n(0)]
        reason: String,
        /// Set if the queue has ejected the draft.
        #[n(1)]
        #[serde(skip_serializing_if = "Option::is_none")]
        cause: Option<EjectionCause>,
    },
    /// The draft's change id landed.
    #[n(9)]
    Landed {
        /// Its number.
        #[n(0)]
        #[schema(value_type = u64)]
        seq: Seq,
        /// The reason that an administrator gave for overriding the policy.
        #[n(1)]
        #[serde(rename = "override", skip_serializing_if = "Option::is_none")]
        override_reason: Option<String>,
        /// The release branch that `seq` is on.
        #[n(2)]
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        branch: Option<RefName>,
    },
    /// An author or an administrator gave the draft up.
    #[n(10)]
    Abandoned,
    /// Somebody saved the same version again in a later week, so it expires later.
    #[n(11)]
    Renewed {
        /// The week with which the version's contents expire from now on.
        #[n(0)]
        #[serde(skip)]
        week: u64,
    },
    /// The draft became an entry of the queue, or its entry changed.
    #[n(70)]
    Queued {
        /// Where the entry stands now.
        #[n(0)]
        state: EntryState,
        /// Orders the entries. It is the number of the event that gave the place.
        #[n(1)]
        place: u64,
    },
    /// The draft left the queue, and its submit goes on waiting.
    #[n(71)]
    Dequeued {
        /// Why, for people.
        #[n(0)]
        reason: String,
    },
    /// The queue made a candidate for the draft.
    #[n(72)]
    Candidate(#[n(0)] Candidate),
    /// A check reported that it is running.
    #[n(150)]
    CheckStarted(#[n(0)] CheckRun),
    /// An author asked a person for a review.
    #[n(151)]
    ReviewRequested {
        /// The name on that person's token.
        #[n(0)]
        reviewer: String,
    },
}

impl DraftEventKind {
    /// The files that the event is about, unless they are those of the event's version.
    pub fn revision(&self) -> Option<Revision> {
        match self {
            Self::Run { at, .. }
            | Self::CheckStarted(CheckRun { at, .. })
            | Self::Checked(CheckResult { at, .. }) => Some(*at),
            Self::Candidate(candidate) => Some(Revision::Candidate(candidate.number)),
            Self::Saved
            | Self::Rebased
            | Self::Voted { .. }
            | Self::Commented(_)
            | Self::Resolved { .. }
            | Self::SubmitWaiting
            | Self::SubmitCancelled { .. }
            | Self::Landed { .. }
            | Self::Abandoned
            | Self::Renewed { .. }
            | Self::Queued { .. }
            | Self::Dequeued { .. }
            | Self::ReviewRequested { .. } => None,
        }
    }
}

/// The stored form of a renewal is that of a save with one field.
mod renewal_as_save {
    use minicbor::encode::Write;
    use minicbor::{Decoder, Encoder};

    use super::DraftEventKind;

    const SAVED: u32 = 0;

    pub(super) fn encode<C, W: Write>(
        kind: &DraftEventKind,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        match kind {
            DraftEventKind::Renewed { week } => encoder.encode((SAVED, [*week]))?.ok(),
            _ => encoder.encode_with(kind, context)?.ok(),
        }
    }

    pub(super) fn decode<C>(
        decoder: &mut Decoder<'_>,
        context: &mut C,
    ) -> Result<DraftEventKind, minicbor::decode::Error> {
        let start = decoder.position();
        if let Ok((SAVED, [week])) = decoder.decode::<(u32, [u64; 1])>() {
            return Ok(DraftEventKind::Renewed { week });
        }
        decoder.set_position(start);
        decoder.decode_with(context)
    }
}

/// Makes a request about a draft safe to repeat: one caller's equal requests with the same id take
/// effect once. It is a hash, so that any text can serve as an id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct RetryId(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

impl RetryId {
    const SECRET_PREFIX: [u8; 4] = *b"\xffkey";

    /// Marks a random id as one that only its maker knows. 96 of its bits stay random.
    #[must_use]
    pub fn marked_secret(mut self) -> Self {
        self.0[..Self::SECRET_PREFIX.len()].copy_from_slice(&Self::SECRET_PREFIX);
        self
    }

    /// Whether knowing this id proves that a caller has made the request. Other ids may be guessed.
    pub fn is_secret(&self) -> bool {
        self.0.starts_with(&Self::SECRET_PREFIX)
    }

    /// The id that a caller's own text or bytes stand for.
    pub fn of(bytes: impl AsRef<[u8]>) -> Self {
        let mut id = [0; 16];
        blake3::Hasher::new().update(bytes.as_ref()).finalize_xof().fill(&mut id);
        RetryId(id)
    }

    /// The id of one of the steps that a request takes.
    #[must_use]
    pub fn step(self, name: impl AsRef<[u8]>) -> Self {
        RetryId::of([&self.0[..], name.as_ref()].concat())
    }
}
