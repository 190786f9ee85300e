//! Requests and answers about drafts, which are changes that are reviewed before they land.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::{
    Actor, ChangeId, ChangesetId, CheckReport, CheckResult, CheckRun, Comment, DraftEvent,
    DraftState, DraftVersion, Ejection, EventNumber, RefName, RepoPath, RetryId, Review, Revision,
    Seq, Timestamp, VersionNumber, Vote, encode_as,
};
use utoipa::ToSchema;

use crate::{EntryStatus, NewChangeset, PackedObject};

/// An id for a request that has not been sent before.
pub fn new_retry_id() -> RetryId {
    RetryId(rand::random())
}

/// Saves a new version of each draft of a stack.
///
/// The drafts are saved one at a time, from the bottom. A draft whose newest version already has
/// the same base, parent, message and files keeps that version.
#[derive(Debug, Clone)]
pub struct SaveRequest {
    /// Makes the request safe to repeat.
    pub retry_id: RetryId,
    /// The number that the stack was written against. It must be the base of `parent` too.
    pub base: Seq,
    /// The id that the writer has for `base`. The save is refused if the trunk has another.
    pub base_id: Option<ChangesetId>,
    /// The saved version on which the first changeset of `stack` was written.
    pub parent: Option<VersionNumber>,
    /// Oldest first, and not empty. Each change id names a draft.
    pub stack: Vec<NewChangeset>,
    /// Versions that must still be the newest of their drafts. If one is not, the save is `stale`.
    pub replaces: Vec<VersionNumber>,
    /// Contents sent inline. Any other content must have been uploaded, saved or landed.
    pub objects: Vec<PackedObject>,
    /// Makes the save `stale` if it would supersede another token name's save that `replaces` lacks.
    pub spares_other_saves: bool,
    /// As [`LandRequest::keeps_mode`](crate::LandRequest::keeps_mode).
    pub keeps_mode: Vec<bool>,
}

/// Changes the records of one draft.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftUpdate {
    /// The draft.
    #[n(0)]
    pub id: ChangeId,
    /// Makes the request safe to repeat.
    #[n(1)]
    pub retry_id: RetryId,
    /// What to do.
    #[n(2)]
    pub action: DraftAction,
}

/// What a [`DraftUpdate`] does.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum DraftAction {
    /// Votes, comments or resolves threads, all at once.
    #[n(0)]
    Review(#[n(0)] NewReview),
    /// Reports the result of a check.
    #[n(1)]
    Check(#[n(0)] CheckResult),
    /// Merges the draft and the drafts beneath it onto the head. A conflict changes nothing.
    #[n(2)]
    Rebase,
    /// Gives the draft up.
    #[n(3)]
    Abandon,
    /// Takes back a waiting submit.
    #[n(4)]
    CancelSubmit,
    /// Reports that a check is running.
    #[n(150)]
    StartCheck(#[n(0)] CheckRun),
    /// Asks these people for a review.
    #[n(151)]
    RequestReview(#[n(0)] Vec<String>),
}

/// What a reviewer sends.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct NewReview {
    /// The version that the reviewer looked at. An approval needs it. The default is the newest.
    #[n(0)]
    pub version: Option<VersionNumber>,
    /// Replaces the reviewer's earlier vote.
    #[n(1)]
    pub vote: Option<Vote>,
    /// New comments and replies.
    #[n(2)]
    pub comments: Vec<Comment>,
    /// Threads to resolve, each named by the id of its first comment.
    #[n(3)]
    pub resolve: Vec<EventNumber>,
    /// Threads to open again.
    #[n(4)]
    pub reopen: Vec<EventNumber>,
}

/// Lands a draft together with the drafts beneath it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct SubmitRequest {
    /// The draft.
    #[n(0)]
    pub id: ChangeId,
    /// Makes the request safe to repeat. Once the policy has refused one copy, no other lands.
    #[n(1)]
    pub retry_id: RetryId,
    /// If this is not the draft's newest version, the request is `stale`. Without it, so is the submit
    /// of a draft that was saved several times, unless the submitter made the last save.
    #[n(2)]
    pub version: Option<VersionNumber>,
    /// If the draft does not meet the policy yet, the server lands it later instead of refusing.
    #[n(3)]
    pub wait: bool,
    /// Overrides the policy, and records this reason. Only for administrators.
    #[n(4)]
    pub override_reason: Option<String>,
}

impl SubmitRequest {
    /// Asks to land the newest version now.
    pub fn new(id: ChangeId) -> Self {
        let retry_id = new_retry_id();
        SubmitRequest { id, retry_id, version: None, wait: false, override_reason: None }
    }
}

/// The answer to a [`SubmitRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
#[serde(untagged)]
pub enum Submitted {
    /// The draft has landed, now or earlier.
    #[n(0)]
    Landed {
        /// Its trunk number.
        #[n(0)]
        #[schema(value_type = u64)]
        seq: Seq,
    },
    /// The server will land the draft once it needs nothing more.
    #[n(1)]
    Waiting {
        /// What it needs now.
        #[n(0)]
        needs: Vec<Need>,
    },
}

/// A draft with its whole review, as a quorum confirms it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Draft {
    /// The draft's change id.
    #[n(0)]
    #[schema(value_type = String)]
    pub id: ChangeId,
    /// Where the draft is in its life.
    #[n(1)]
    pub state: DraftState,
    /// The trunk number of a landed draft.
    #[n(2)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub seq: Option<Seq>,
    /// Everyone who saved a version, and the people for whom they act.
    #[n(3)]
    pub authors: Vec<String>,
    /// Oldest first, and not empty.
    #[n(4)]
    pub versions: Vec<DraftVersion>,
    /// The newest vote of each reviewer. `needs` tells whether the votes still count.
    #[n(5)]
    pub reviews: Vec<Review>,
    /// The newest result of each check from each reporter, perhaps of an old version. Those on
    /// candidates of the queue come last.
    #[n(6)]
    pub checks: Vec<CheckReport>,
    /// The comments, oldest thread first.
    #[n(7)]
    pub threads: Vec<Thread>,
    /// Everything that happened to the draft except its comments, oldest first.
    #[n(8)]
    pub events: Vec<DraftEvent>,
    /// What this draft and those beneath it need before they can land. Empty unless it is open.
    #[n(9)]
    pub needs: Vec<Need>,
    /// Whose submit is waiting for those needs.
    #[n(10)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting: Option<Actor>,
    /// The reviewers of an open draft whose approval has lapsed for a file that they may approve.
    #[n(11)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lapsed_approvals: Option<Vec<String>>,
    /// The reviewers of an open draft who have approved it, but own none of its files.
    #[n(12)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub approvals_without_ownership: Option<Vec<String>>,
    /// The draft's entry in the merge queue.
    #[n(13)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue: Option<EntryStatus>,
    /// Why the queue has ended the last submit, until the next save or submit.
    #[n(14)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ejected: Option<Ejection>,
    /// The checks that are running on the newest version of an open draft, or on its candidate.
    #[n(15)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub running_checks: Option<Vec<CheckRun>>,
    /// Who has been asked to review an open draft, and has not voted since.
    #[n(16)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requested_reviewers: Option<BTreeSet<String>>,
    /// The release branch that the draft is for. Its `seq` and each `base` are numbers on that branch.
    #[n(80)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub branch: Option<RefName>,
}

impl Draft {
    /// The newest version.
    pub fn newest(&self) -> &DraftVersion {
        self.versions.last().expect("a draft has a version")
    }

    /// Fails if the draft has been saved since `known`. The server rebases the newest version, and a
    /// user would take the result for a rebase of the version that they have read.
    pub fn refuse_save_since(&self, known: VersionNumber) -> crate::Result<()> {
        let is_later_save = |it: &&DraftVersion| it.number > known && it.rebase_of.is_none();
        let Some(save) = self.versions.iter().rfind(is_later_save) else { return Ok(()) };
        let message = format!("{} has saved {} since {known}", save.actor.name, save.number);
        Err(crate::Error::new(crate::ErrorCode::Stale, message))
    }

    /// Whether a file that this reviewer has approved has changed since.
    pub fn has_lapsed_approval(&self, reviewer: &Actor) -> bool {
        self.lapsed_approvals.iter().flatten().any(|name| *name == reviewer.name)
    }

    /// Whether a check's result holds for the newest version.
    pub fn result_holds(&self, report: &CheckReport) -> bool {
        let CheckReport { result, version, full_name, .. } = report;
        if let Revision::Candidate(tested) = result.at {
            return self.queue.as_ref().is_none_or(|entry| entry.candidate == Some(tested));
        }
        let newest = self.newest();
        let has_same_files =
            |tested: &DraftVersion| tested.number == *version && tested.digest == newest.digest;
        // A result also lapses with the drafts beneath, which only the needs tell.
        let is_this_check = |needed: &String| {
            *needed == result.name
                || match full_name {
                    Some(full_name) => needed == full_name,
                    None => needed.strip_suffix(&result.name).is_some_and(|it| it.ends_with(':')),
                }
        };
        let is_needed =
            |need: &Need| need.id == self.id.as_str() && need.check.iter().any(is_this_check);
        newest.is_rebase_of(*version)
            && self.versions.iter().any(has_same_files)
            && !(result.passed && self.needs.iter().any(is_needed))
    }

    /// Tells a person why a vote on an open draft has no effect, although it seems that it should.
    pub fn why_ignored(&self, Review { actor, vote, .. }: &Review) -> Option<&'static str> {
        let is_this_block = |need: &Need| {
            need.kind == NeedKind::Unblock
                && need.id == self.id.as_str()
                && need.who.contains(&actor.name)
        };
        match vote {
            _ if self.state != DraftState::Open => None,
            Vote::Approve if actor.names().any(|name| self.authors.contains(name)) => {
                Some("an author's approval does not count")
            }
            Vote::Approve if self.has_lapsed_approval(actor) => Some("files have changed since"),
            Vote::Approve
                if self
                    .approvals_without_ownership
                    .iter()
                    .flatten()
                    .any(|name| *name == actor.name) =>
            {
                Some("only an owner's approval counts")
            }
            Vote::Block if !self.needs.iter().any(is_this_block) => {
                Some("only an owner's block keeps a draft from landing")
            }
            _ => None,
        }
    }
}

/// An untrusted save of a parent, which a rebase may have merged into a draft between its versions
/// `known` and `top`. `draft_of` reads the draft of a version.
///
/// A rebase merges the newest versions of the parents into a draft, and so can edit its files.
/// Those parents may have landed, or have left the stack, since.
pub async fn merged_amendment<F: Future<Output = crate::Result<Draft>>>(
    known: &DraftVersion,
    top: VersionNumber,
    draft_of: impl Fn(VersionNumber) -> F,
    is_untrusted: impl Fn(&DraftVersion) -> bool,
) -> crate::Result<Option<DraftVersion>> {
    let mut unread = BTreeSet::from_iter(known.parent.filter(|_| known.number != top));
    let mut seen = unread.clone();
    while let Some(number) = unread.pop_last() {
        let lower = draft_of(number).await?;
        let is_amendment =
            |it: &DraftVersion| it.rebase_of.is_none() && number < it.number && it.number < top;
        if let Some(found) = lower.versions.iter().rfind(|it| is_amendment(it) && is_untrusted(it))
        {
            return Ok(Some(found.clone()));
        }
        // A trusted amendment can put other drafts beneath the stack, which others amend in turn.
        let merged = lower.versions.iter().filter(|it| it.number == number || is_amendment(it));
        unread.extend(merged.filter_map(|it| it.parent).filter(|parent| seen.insert(*parent)));
    }
    Ok(None)
}

/// A comment and the replies to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Thread {
    /// The id of the first comment.
    #[n(0)]
    pub id: u64,
    /// Whether somebody has marked the thread as resolved.
    #[n(1)]
    pub resolved: bool,
    /// Oldest first, and not empty. The first comment says which file and line the thread is about.
    #[n(2)]
    pub comments: Vec<PostedComment>,
}

/// A comment with its author.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct PostedComment {
    /// The number of the comment's event.
    #[n(0)]
    pub id: u64,
    /// The version that the author looked at.
    #[n(1)]
    #[schema(value_type = String)]
    pub version: VersionNumber,
    /// The author.
    #[n(2)]
    #[serde(flatten)]
    pub actor: Actor,
    /// When it was posted, in seconds since 1970.
    #[n(3)]
    #[schema(value_type = i64)]
    pub time: Timestamp,
    /// The text and its place.
    #[n(4)]
    #[serde(flatten)]
    pub comment: Comment,
}

/// One thing that keeps a change from landing, and who can give it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, Encode, Decode)]
pub struct Need {
    /// For programs.
    #[n(0)]
    pub kind: NeedKind,
    /// For people: one sentence that says all of the rest.
    #[n(1)]
    pub message: String,
    /// The change id of the draft or changeset that has the need.
    #[n(2)]
    pub id: String,
    /// The token names and `@groups` that can meet the need. Empty if no particular name can.
    #[n(3)]
    pub who: Vec<String>,
    /// The first of the paths that have the need.
    #[n(4)]
    pub paths: Vec<String>,
    /// How many paths have the need.
    #[n(5)]
    pub path_count: u64,
    /// Of a check: its name.
    #[n(6)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<String>,
    /// Of approvals: how many are still missing.
    #[n(7)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approvals: Option<u32>,
}

/// What kind of thing a [`Need`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NeedKind {
    /// An owner who is not an author must approve.
    Approval,
    /// An owner must withdraw a block.
    Unblock,
    /// A check must pass. It has no result yet, or it failed.
    Check,
    /// A file must be smaller.
    SmallerFile,
    /// The draft must be rebased, because the trunk or the draft beneath it has moved on.
    Rebase,
    /// A draft beneath this one was abandoned or has expired, and must be saved again.
    Reopen,
    /// The draft must take its turn in the merge queue, which a waiting submit does.
    Queue,
    /// A file must not match a pattern under `refuse_content`.
    OtherContent,
    /// A need from a newer version of Trunkline. Its message still applies.
    #[serde(other)]
    Unknown,
}

encode_as!(
    NeedKind,
    |kind| (*kind != NeedKind::Unknown).then_some(*kind as u8),
    |number: Option<usize>| {
        use NeedKind::*;
        let kinds = [Approval, Unblock, Check, SmallerFile, Rebase, Reopen, Queue, OtherContent];
        Ok::<_, std::convert::Infallible>(
            number.and_then(|it| kinds.get(it).copied()).unwrap_or(Unknown),
        )
    }
);

/// Asks for the drafts that meet all of the given conditions, most recently saved first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct DraftQuery {
    /// The default is [`DraftState::Open`].
    #[n(0)]
    pub state: Option<DraftState>,
    /// Drafts that this name, or one of its agents, has saved.
    #[n(1)]
    pub author: Option<String>,
    /// Drafts on which this name has voted or is asked for a review, or which still need an approval that it can give.
    #[n(2)]
    pub reviewer: Option<String>,
    /// Drafts whose newest version touches this file, or anything in this folder.
    #[n(3)]
    pub path: Option<RepoPath>,
    /// The last page's `next`.
    #[n(4)]
    pub after: Option<VersionNumber>,
    /// Only those of the `reviewer`'s drafts that wait for that reviewer.
    #[n(5)]
    pub only_awaiting: Option<bool>,
    /// Asks for a page that costs little: it is shorter, and does not tell what the drafts need.
    #[n(6)]
    pub is_brief: Option<bool>,
    /// Drafts whose newest version lies directly on a version of this draft.
    #[n(7)]
    pub on_top_of: Option<ChangeId>,
}

/// One page of the answer to a [`DraftQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct DraftPage {
    /// There may be none although more follow.
    #[n(0)]
    pub drafts: Vec<DraftSummary>,
    /// The cursor for the next page, or `None` on the last page.
    #[n(1)]
    #[schema(value_type = Option<String>)]
    pub next: Option<VersionNumber>,
}

/// A draft in a list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct DraftSummary {
    /// The newest version. Its message is cut to the first line.
    #[n(0)]
    #[serde(flatten)]
    pub newest: DraftVersion,
    /// Where the draft is in its life.
    #[n(1)]
    pub state: DraftState,
    /// The trunk number of a landed draft.
    #[n(2)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub seq: Option<Seq>,
    /// Everyone who saved a version, and the people for whom they act.
    #[n(3)]
    pub authors: Vec<String>,
    /// The newest vote of each reviewer.
    #[n(4)]
    pub reviews: Vec<Review>,
    /// What this draft and those beneath it need before they can land.
    #[n(5)]
    pub needs: Vec<NeedKind>,
    /// Whether the draft waits for the query's `reviewer`: for a requested review, for an approval, or
    /// to lift a block after a new save.
    #[n(6)]
    pub awaits_reviewer: bool,
    /// The reviewers of an open draft whose approval counts.
    #[n(7)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub approvers: Option<Vec<String>>,
    /// The checks that it needs, and whose last run has failed.
    #[n(8)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failed_checks: Option<Vec<String>>,
    /// Whose submit is waiting for the needs.
    #[n(9)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting: Option<Actor>,
    /// Why a waiting submit was cancelled, if that has happened lately and after the last save.
    #[n(10)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub submit_cancelled: Option<String>,
    /// Set if it was the merge queue that ended that submit.
    #[n(11)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ejection_cause: Option<trunkline_model::EjectionCause>,
    /// The release branch that the draft is for. Its `seq` and each `base` are numbers on that branch.
    #[n(80)]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub branch: Option<RefName>,
}

impl DraftSummary {
    /// A few words for the end of the draft's last submit, and its reason.
    pub fn end_of_submit(&self) -> Option<(&'static str, &str)> {
        let words = if self.ejection_cause.is_some() {
            "ejected from the queue"
        } else {
            "submit cancelled"
        };
        Some((words, self.submit_cancelled.as_deref()?))
    }
}

/// Consecutive events from the feed of all drafts.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftEvents {
    /// Empty if nothing happened for about a second.
    #[n(0)]
    pub events: Vec<DraftEvent>,
    /// The number to ask for next.
    #[n(1)]
    pub next: EventNumber,
    /// The week by which versions expire. It is set only in the answer to a request without a start.
    #[n(2)]
    pub week: Option<u64>,
    // Fields 3 and 4 are retired.
    /// Set if the cluster began with a restore or a loss of data, and only in the answer to a request
    /// without a start.
    #[n(5)]
    pub was_restored: Option<bool>,
}
