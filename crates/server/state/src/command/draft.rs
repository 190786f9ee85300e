//! The log's command about one draft.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{
    Actor, ChangeId, CheckResult, CheckRun, Comment, DraftVersion, EventNumber, RepoPath, RetryId,
    Timestamp, VersionNumber, Vote, codec,
};

use super::TokenId;
use crate::{QueueEntry, QueueStep};

/// From this level on, a result is stored with the full name of its check.
pub const FULL_CHECK_NAMES_FEATURE_LEVEL: u32 = 7;

/// Changes the records of one draft.
#[derive(Debug, Clone, Encode, Decode)]
pub struct DraftCommand {
    /// The token behind the command, or `None` if the server acts by itself.
    #[n(0)]
    pub token: Option<TokenId>,
    /// To whom the command's events are attributed.
    #[n(1)]
    pub actor: Actor,
    /// The proposer's clock.
    #[n(2)]
    pub time: Timestamp,
    /// The draft.
    #[n(3)]
    pub id: ChangeId,
    /// A later command with the same draft, actor and retry id changes nothing.
    #[n(4)]
    pub retry_id: RetryId,
    /// What to do.
    #[n(5)]
    pub operation: DraftOperation,
    /// Set if the token is an administrator's with no path limit. It matters only on a release branch,
    /// and for the save of a queued draft.
    #[n(80)]
    pub is_by_administrator: Option<bool>,
}

/// For each check, a hash of the names that may report it. It needs
/// [`LAST_RESULT_FEATURE_LEVEL`](crate::LAST_RESULT_FEATURE_LEVEL).
pub type Reporters = std::collections::BTreeMap<String, RetryId>;

/// What a [`DraftCommand`] does.
#[derive(Debug, Clone, Encode, Decode)]
pub enum DraftOperation {
    /// Adds a version, opens the draft if it was abandoned, and cancels a waiting submit.
    #[n(0)]
    Save(#[n(0)] Box<NewVersion>),
    /// Records a vote, comments, and the resolution of threads.
    #[n(1)]
    Review {
        /// The version that the reviewer looked at.
        #[n(0)]
        version: VersionNumber,
        /// Replaces the reviewer's earlier vote.
        #[n(1)]
        vote: Option<Vote>,
        /// New comments.
        #[n(2)]
        comments: Vec<Comment>,
        /// Threads, each with whether it is resolved now.
        #[n(3)]
        resolutions: Vec<(EventNumber, bool)>,
        /// Whether the reviewer owns one of the files. Others may fill only a part of the record.
        #[n(4)]
        is_owner: bool,
    },
    /// Records the result of a check.
    #[n(2)]
    Check {
        /// The version that was tested.
        #[n(0)]
        version: VersionNumber,
        /// The result.
        #[n(1)]
        result: CheckResult,
        /// Whether the policy requires this check from this reporter. Other results may fill only
        /// a part of the record.
        #[n(2)]
        is_required: bool,
        /// The check for which the result counts. It needs [`FULL_CHECK_NAMES_FEATURE_LEVEL`].
        #[n(3)]
        full_name: Option<String>,
    },
    /// Asks CI to run those of the checks that it has not been asked to run on this version.
    #[n(3)]
    RequestChecks {
        /// The command is refused unless this is the newest version.
        #[n(0)]
        version: VersionNumber,
        /// The names of the checks.
        #[n(1)]
        names: Vec<String>,
        /// A check that was asked of other reporters is asked for again.
        #[n(2)]
        reporters: Option<Reporters>,
    },
    /// Records a waiting submit, in place of any other.
    #[n(4)]
    Wait {
        /// The command is refused unless this is the newest version and the draft is open.
        #[n(0)]
        version: VersionNumber,
        /// Who submits.
        #[n(1)]
        submit: WaitingSubmit,
        /// Enters the queue with this entry. A draft that is an entry already keeps its place.
        #[n(2)]
        entry: Option<Box<QueueEntry>>,
    },
    /// Cancels one waiting submit, if it still waits.
    #[n(5)]
    CancelWait {
        /// The retry id of that submit.
        #[n(0)]
        submit: RetryId,
        /// Why, for people.
        #[n(1)]
        reason: String,
    },
    /// Gives the draft up.
    #[n(6)]
    Abandon,
    /// Lets a version live as long as if it had been saved in a later week. For any other week, this
    /// leaves only a receipt.
    #[n(7)]
    Renew {
        /// The command is refused unless this is the newest version, and the draft is open.
        #[n(0)]
        version: VersionNumber,
        /// The week for which the proposer has staged the version's contents.
        #[n(1)]
        week: u64,
    },
    /// Like [`Self::Renew`], also for an older version or an abandoned draft.
    /// It needs [`KEPT_PARTS_FEATURE_LEVEL`](crate::KEPT_PARTS_FEATURE_LEVEL).
    #[n(9)]
    Keep {
        /// A version that a new version or a candidate will contain.
        #[n(0)]
        version: VersionNumber,
        /// The week for which the proposer has staged the version's contents.
        #[n(1)]
        week: u64,
    },
    /// Refuses every later command with this retry id. If one has taken effect already, this gets
    /// its receipt.
    #[n(8)]
    Refuse,
    /// Records that a check is running.
    #[n(150)]
    StartCheck {
        /// The version that is being tested.
        #[n(0)]
        version: VersionNumber,
        /// The run.
        #[n(1)]
        run: CheckRun,
        /// As for [`Self::Check`].
        #[n(2)]
        is_required: bool,
    },
    /// Asks those of these people for a review who have not been asked since their last vote.
    #[n(151)]
    RequestReview(#[n(0)] Vec<String>),
    /// Changes a waiting submit's part in the merge queue.
    #[n(70)]
    Queue {
        /// The command is refused unless the draft's record has this revision, and a submit waits.
        #[n(0)]
        revision: u64,
        /// The change.
        #[n(1)]
        step: Box<QueueStep>,
    },
}

/// A version that has no number yet, with its file list in the form in which it is stored.
#[derive(Debug, Clone, Encode, Decode)]
pub struct NewVersion {
    /// The newest version when the proposer compared the files. The save is refused if there is
    /// another now, because `unchanged_since` could then keep an approval that must lapse.
    #[n(0)]
    pub(crate) previous: Option<VersionNumber>,
    #[n(1)]
    pub(crate) version: DraftVersion,
    #[cbor(n(2), with = "codec::foreign")]
    pub(crate) pages: Vec<Bytes>,
    #[n(3)]
    pub(crate) page_ends: Vec<RepoPath>,
    /// The checks that CI should run.
    #[n(4)]
    pub(crate) checks: Vec<String>,
    /// Set only in entries of release 0.1.0: how many losses of data it had accepted.
    #[n(5)]
    pub era: Option<u64>,
    /// Set if the queue rebases for the waiting submit with this draft and retry id. The save is then
    /// refused unless that submit still waits, and it cancels no submit.
    #[n(6)]
    pub for_submit: Option<(ChangeId, RetryId)>,
    /// Who may report the `checks`.
    #[n(7)]
    pub reporters: Option<Reporters>,
    /// Against how many tombstones the proposer has checked the contents, if there were any.
    #[n(14)]
    pub tombstone_count: Option<u64>,
}

/// A request to land a draft once it needs nothing more.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct WaitingSubmit {
    /// The token that asked. The land is refused if the token has been revoked by then.
    #[n(0)]
    pub token: TokenId,
    /// Who holds that token.
    #[n(1)]
    pub actor: Actor,
    /// Whether the token is an administrator's with no path limit.
    #[n(2)]
    pub is_full_admin: bool,
    /// The last second in which the token is good.
    #[n(3)]
    pub expires: Timestamp,
    /// Tells this request from a later one.
    #[n(4)]
    pub retry_id: RetryId,
}
