//! Requests for a review, votes, comments, and giving a draft up.

use std::collections::BTreeSet;
use std::sync::Arc;

use trunkline_model::{
    ChangeId, Comment, DraftEventKind, EventNumber, RetryId, VersionNumber, Vote,
};
use trunkline_policy::{Exemptions, Policies, simplified_name};
use trunkline_protocol::{Caller, Error, ErrorCode, NewReview, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, Refusal, Tables, disk_error, read_draft_event, refusal_error,
};

use crate::Host;
use crate::cancel::is_in_charge;
use crate::conditions::is_one_line;
use crate::records::{read_record, record, require_open};
use crate::reviewed::ReviewedVersion;
use crate::stack::LoadedVersion;

/// One comment. The feed of events carries it to every follower.
const COMMENT_BYTES_MAX: usize = 64 << 10;
/// The comments and resolutions of one review, each of which is an event.
const REVIEW_ITEMS_MAX: usize = 200;
/// How many people one draft may wait for.
const REVIEWERS_MAX: usize = 32;
pub(crate) const NAME_BYTES_MAX: usize = 513;

/// Reads an open draft, and records the operation that `decide` makes of it.
pub(crate) async fn update(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    decide: impl FnOnce(&dyn Tables, &Caller, &ReviewedVersion, Arc<Policies>) -> Result<DraftOperation>
    + Send
    + 'static,
) -> Result<()> {
    let (own_id, own_context) = (id.clone(), context.clone());
    let prepare = move |host: &dyn Host, live: &dyn Tables| {
        let draft = LoadedVersion::newest(live, &own_context.budget, &own_id)?.reviewed;
        require_open(&draft.record, &draft.version, &host.info())?;
        decide(live, own_context.caller(), &draft, host.policies().1)
    };
    let operation = host.compute(&context.budget, prepare).await?;
    record(host, context, id, retry_id, operation).await?.map(drop).map_err(|it| match it {
        Refusal::DraftChanged => Error::new(
            ErrorCode::Stale,
            "the draft has just been closed, or a request with this `retry_id` was refused \
             before; look at the draft, then send the request again with a new `retry_id`",
        ),
        other => refusal_error(other),
    })
}

pub(crate) async fn review(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    review: NewReview,
) -> Result<()> {
    let NewReview { version, vote, comments, resolve, reopen } = review;
    let item_count = comments.len() + resolve.len() + reopen.len();
    if item_count == 0 && vote.is_none() {
        return Err(Error::invalid("the review is empty; send a vote or a comment"));
    } else if item_count > REVIEW_ITEMS_MAX {
        return Err(Error::too_large(format!(
            "one review may hold {REVIEW_ITEMS_MAX} comments; send it in parts"
        )));
    } else if vote == Some(Vote::Approve) && version.is_none() {
        return Err(Error::invalid("an approval must name the `version` that was reviewed"));
    }
    comments.iter().try_for_each(check_comment)?;
    update(host, context, id, retry_id, move |live, caller, draft, policies| {
        let version =
            version.map_or(Ok(draft.version.number), |it| own_version(&draft.record, it))?;
        let resolved = resolve.into_iter().map(|thread| (thread, true));
        let resolutions =
            Vec::from_iter(resolved.chain(reopen.into_iter().map(|thread| (thread, false))));
        let replied_to = comments.iter().filter_map(|comment| comment.thread);
        for thread in replied_to.chain(resolutions.iter().map(|(thread, _)| *thread)) {
            check_thread(live, &draft.record, thread)?;
        }
        let is_owner =
            policies.govern(&draft.files, Exemptions::default()).has_owner(&caller.actor().name);
        Ok(DraftOperation::Review { version, vote, comments, resolutions, is_owner })
    })
    .await
}

pub(crate) async fn request_review(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    names: Vec<String>,
) -> Result<()> {
    let names = BTreeSet::from_iter(names.iter().map(|name| name.trim().to_owned()));
    let is_person = |name: &String| is_one_line(name, NAME_BYTES_MAX) && !name.starts_with('@');
    if !(1..=REVIEWERS_MAX).contains(&names.len()) || !names.iter().all(is_person) {
        return Err(Error::invalid(format!(
            "name 1 to {REVIEWERS_MAX} reviewers as their tokens do, and no group"
        )));
    }
    let known = host.compute(&context.budget, |host, live| host.token_names(live)).await?;
    update(host, context, id, retry_id, move |_, caller, ReviewedVersion { record, .. }, _| {
        if !caller.grant.is_full_admin() && !record.has_author(&caller.actor()) {
            return Err(Error::forbidden(
                "only an author or an administrator may ask for a review",
            ));
        }
        if let Some(author) = names.iter().find(|name| record.authors.contains(name)) {
            return Err(Error::invalid(format!(
                "{author} is an author of the draft; ask somebody else"
            )));
        }
        // A person may have no token at the moment, so only a near miss is certainly a mistake.
        for name in names.difference(&known) {
            let simplified = simplified_name(name);
            if let Some(token) = known.iter().find(|token| simplified_name(token) == simplified) {
                return Err(Error::invalid(format!(
                    "nobody is named {name:?}; write {token:?}, as the token does"
                )));
            }
        }
        if record
            .requested_reviewers
            .iter()
            .any(|asked| asked.union(&names).count() > REVIEWERS_MAX)
        {
            return Err(Error::too_large(format!(
                "a draft may wait for {REVIEWERS_MAX} reviewers; ask fewer"
            )));
        }
        Ok(DraftOperation::RequestReview(Vec::from_iter(names)))
    })
    .await
}

fn check_comment(Comment { text, path, line, old_side, thread }: &Comment) -> Result<()> {
    if text.len() > COMMENT_BYTES_MAX {
        return Err(Error::too_large(format!(
            "a comment may have {} KiB; shorten it",
            COMMENT_BYTES_MAX >> 10
        )));
    }
    let problem = if text.trim().is_empty() || text.contains('\0') {
        "a comment needs a text, without NUL"
    } else if *line == Some(0) || line.is_some() && path.is_none() || *old_side && line.is_none() {
        "a comment on a line needs a `path`, and a `line` from 1 on"
    } else if path.as_ref().is_some_and(|path| path.is_root() || thread.is_some()) {
        "a comment's `path` must name a file, and a reply has the path of its thread"
    } else {
        return Ok(());
    };
    Err(Error::invalid(problem))
}

/// The version must exist now. Otherwise a late copy of the command could approve a version that
/// was saved after it.
pub(crate) fn own_version(record: &DraftRecord, number: VersionNumber) -> Result<VersionNumber> {
    if record.versions.contains(&number) {
        return Ok(number);
    }
    Err(Error::invalid(format!(
        "{number} is not a version of the draft {:?}; its newest version is {}",
        record.id.as_str(),
        record.newest()
    )))
}

fn check_thread(live: &dyn Tables, record: &DraftRecord, thread: EventNumber) -> Result<()> {
    if record.events.binary_search(&thread).is_ok()
        && let DraftEventKind::Commented(Comment { thread: None, .. }) =
            read_draft_event(live, thread).map_err(disk_error)?.kind
    {
        return Ok(());
    }
    Err(Error::invalid(format!("the draft has no thread {thread}; name a thread's first comment")))
}

pub(crate) async fn abandon(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    let (own_id, own_context) = (id.clone(), context.clone());
    let may_abandon = move |_: &dyn Host, live: &dyn Tables| {
        is_in_charge(live, own_context.caller(), &read_record(live, &own_id)?)
    };
    if !host.compute(&context.budget, may_abandon).await? {
        return Err(Error::forbidden(
            "only the draft's first author or an administrator may abandon it",
        ));
    }
    record(host, context, id, retry_id, DraftOperation::Abandon)
        .await?
        .map(drop)
        .map_err(refusal_error)
}
