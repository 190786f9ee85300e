//! Requests for a review, votes, comments, reports of checks, and giving a draft up.

use std::collections::BTreeSet;
use std::sync::Arc;

use trunkline_model::{
    ChangeId, CheckResult, CheckRun, Comment, DraftEventKind, EventNumber, RetryId, Revision,
    VersionNumber, Vote,
};
use trunkline_policy::{Exemptions, Policies, simplified_name};
use trunkline_protocol::{Caller, Error, ErrorCode, NewReview, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, Refusal, StateInfo, Tables, Tip, disk_error, read_candidate,
    read_draft_event, refusal_error,
};

use crate::Host;
use crate::cancel::{is_in_charge, without_undone_authors};
use crate::conditions::is_one_line;
use crate::named_paths::widen_doubtful_guard;
use crate::records::{ancestry, read_record, record, require_open};
use crate::reviewed::ReviewedVersion;
use crate::stack::LoadedVersion;

/// One comment. The feed of events carries it to every follower.
const COMMENT_BYTES_MAX: usize = 64 << 10;
/// The comments and resolutions of one review, each of which is an event.
const REVIEW_ITEMS_MAX: usize = 200;
/// How many people one draft may wait for.
const REVIEWERS_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 513;
const LINK_BYTES_MAX: usize = 2048;

/// Reads an open draft, and records the operation that `decide` makes of it.
async fn update(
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
fn own_version(record: &DraftRecord, number: VersionNumber) -> Result<VersionNumber> {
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

fn tested_version(live: &dyn Tables, record: &DraftRecord, at: Revision) -> Result<VersionNumber> {
    let Revision::Candidate(number) = at else {
        return own_version(record, at.version().unwrap_or_default());
    };
    let candidate = read_candidate(live, number).map_err(disk_error)?;
    let own = candidate.map(|candidate| candidate.top).filter(|top| record.versions.contains(top));
    own.ok_or_else(|| {
        Error::invalid(format!(
            "{number} is not a candidate of the draft {:?}; report on the draft that the `run` event names",
            record.id.as_str()
        ))
    })
}

pub(crate) async fn check(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    mut result: CheckResult,
) -> Result<()> {
    if result.guard.is_some() && result.at.layer().is_some() {
        let (id, at) = (id.clone(), result.at);
        let find_version = move |host: &dyn Host, live: &dyn Tables| {
            let record = read_record(live, &id)?;
            check_tested_number(live, &host.info(), &record, at)?;
            tested_version(live, &record, at)
        };
        let version = host.compute(&context.budget, find_version).await?;
        Box::pin(widen_doubtful_guard(host, &context.budget, version, &mut result)).await?;
    }
    let run = CheckRun { name: result.name.clone(), at: result.at, link: result.link.clone() };
    let operation = |version, is_required| DraftOperation::Check { version, result, is_required };
    report(host, context, id, retry_id, run, operation).await
}

pub(crate) async fn start_check(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    run: CheckRun,
) -> Result<()> {
    let started = run.clone();
    let operation =
        |version, is_required| DraftOperation::StartCheck { version, run: started, is_required };
    report(host, context, id, retry_id, run, operation).await
}

/// `operation` gets the tested version, and whether the policy requires this check from this caller.
async fn report(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    run: CheckRun,
    operation: impl FnOnce(VersionNumber, bool) -> DraftOperation + Send + 'static,
) -> Result<()> {
    let CheckRun { name, at, link } = &run;
    if !is_one_line(name, NAME_BYTES_MAX) {
        return Err(Error::invalid(format!(
            "a check's name must be one line of 1 to {NAME_BYTES_MAX} bytes"
        )));
    }
    // The web view shows the link, so it must not be able to run a script.
    let is_web_link = |link: &String| {
        is_one_line(link, LINK_BYTES_MAX)
            && ["http://", "https://"].iter().any(|it| link.starts_with(it))
    };
    if !link.as_ref().is_none_or(is_web_link) {
        return Err(Error::invalid("a `link` must be an http or https URL of up to 2,048 bytes"));
    }
    let at = *at;
    if at.version().is_none() && !matches!(at, Revision::Candidate(_)) {
        return Err(Error::invalid(
            "a check must name a version of the draft, such as `d7` or `41+d7`, or its candidate",
        ));
    }
    let (info, budget) = (host.info(), context.budget.clone());
    update(host, context, id, retry_id, move |live, caller, draft, policies| {
        check_tested_number(live, &info, &draft.record, at)?;
        let (version, reporter) = (tested_version(live, &draft.record, at)?, caller.actor().name);
        // The top draft takes the results on a candidate for every check of its stack.
        // Its entry may be outside the queue, so the stack is that of the tested version.
        let mut lower = Vec::new();
        for part in ancestry(live, matches!(at, Revision::Candidate(_)).then_some(version))? {
            if part.draft != draft.record.id && read_record(live, &part.draft)?.landed_as.is_none() {
                lower.push(LoadedVersion::newest(live, &budget, &part.draft)?);
            }
        }
        let files = lower.iter().map(|lower| &lower.reviewed.files).chain([&draft.files]);
        let required = files.flat_map(|files| policies.govern(files, Exemptions::default()).checks());
        let reporters = required.filter(|(name, _)| *name == run.name).map(|(_, by)| by);
        let mut reporters = Vec::from_iter(reporters);
        reporters.dedup();
        let is_required = reporters.iter().any(|by| policies.includes(by, &reporter));
        if !is_required && !reporters.is_empty() {
            return Err(Error::forbidden(format!(
                "the policy lets only {} report the check `{}`, and this token's name is {reporter}",
                reporters.join(" and "),
                run.name
            )));
        }
        Ok(operation(version, is_required))
    })
    .await
}

fn check_tested_number(
    live: &dyn Tables,
    info: &StateInfo,
    draft: &DraftRecord,
    at: Revision,
) -> Result<()> {
    let Some(seq) = at.stated_seq() else { return Ok(()) };
    let problem = if seq.branch() != draft.branch {
        "is not on the branch or the trunk that the draft is for"
    } else if Tip::above(live, info, seq).map_err(disk_error)?.is_err() {
        "does not exist yet"
    } else {
        return Ok(());
    };
    Err(Error::invalid(format!("the revision {at} {problem}; name the one that was tested")))
}

pub(crate) async fn abandon(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    let own_id = id.clone();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        without_undone_authors(live, read_record(live, &own_id)?)
    };
    if !is_in_charge(context.caller(), &host.compute(&context.budget, read).await?) {
        return Err(Error::forbidden("only an author or an administrator may abandon a draft"));
    }
    record(host, context, id, retry_id, DraftOperation::Abandon)
        .await?
        .map(drop)
        .map_err(refusal_error)
}
