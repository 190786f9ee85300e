//! Drafts and their review, with JSON alone.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::Event;
use axum::routing::{MethodRouter, get, post, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::{HeaderMap, StatusCode, Uri};
use serde::{Deserialize, Serialize};
use trunkline_model::{
    ChangeId, CheckResult, CheckRun, Comment, DraftState, EventNumber, Guard, RepoPath, RetryId,
    RevisionName, Seq, VersionNumber, Vote, codec,
};
use trunkline_protocol::{
    Draft, DraftAction, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Error, NewReview, Result,
    SaveRequest, SubmitRequest, Submitted, new_retry_id,
};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::body::{parse, retry_id};
use super::land::{
    BODY_BYTES_MAX, CheckedChange, FileChange, PackedChangeset, pack_changeset, parse_base_id,
    parse_body,
};
use super::strict_json::{Name, Object};
use super::{rebase_version, to_json, url, watch};
use crate::api_error::ApiResult;
use crate::app::App;
use crate::route_policy::RoutePolicy;

/// The body of any request but a save. A regional cache forwards it in a call of up to 256 KiB.
const UPDATE_BYTES_MAX: usize = 240 << 10;
/// The body of a result. Its guard is widened before the result is forwarded.
const CHECK_BYTES_MAX: usize = 4 << 20;

pub(super) fn routes(app: &Arc<App>) -> Router {
    let protect = |policy, handler: MethodRouter<Arc<App>>| {
        app.protect(policy, handler.with_state(app.clone()))
    };
    let save_policy = RoutePolicy { body_bytes_max: BODY_BYTES_MAX, ..RoutePolicy::DRAFT };
    let update = RoutePolicy { body_bytes_max: UPDATE_BYTES_MAX, ..RoutePolicy::DRAFT };
    let report = RoutePolicy { body_bytes_max: CHECK_BYTES_MAX, ..RoutePolicy::DRAFT };
    Router::new()
        .route(
            "/v1/draft/{id}",
            protect(save_policy, put(save)).merge(protect(RoutePolicy::READ, get(show))),
        )
        .route("/v1/draft/{id}/review", protect(update, post(review)))
        .route("/v1/draft/{id}/request-review", protect(update, post(request_review)))
        .route("/v1/draft/{id}/check", protect(report, post(check)))
        .route("/v1/draft/{id}/rebase", protect(update, post(rebase)))
        .route("/v1/draft/{id}/abandon", protect(update, post(abandon)))
        .route("/v1/draft/{id}/submit", protect(RoutePolicy::LAND, post(submit)))
        .route("/v1/draft/{id}/cancel-submit", protect(update, post(cancel_submit)))
        .route("/v1/drafts", protect(RoutePolicy::HISTORY, get(list)))
        .route("/v1/drafts/watch", protect(RoutePolicy::WATCH, get(watch_drafts)))
}

/// The change id in `/v1/draft/{id}`.
fn draft_id(uri: &Uri) -> Result<ChangeId> {
    url::refuse_query(uri)?;
    let id = String::from_utf8(url::first_element(uri));
    Ok(ChangeId::new(id.map_err(|_| Error::invalid("a change id is UTF-8 text"))?)?)
}

fn version(text: Option<String>) -> Result<Option<VersionNumber>> {
    Ok(text.map(|text| text.parse()).transpose()?)
}

/// A new version of a draft.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Save {
    /// The release branch that the draft is for. `base` is then a number on that branch.
    branch: Option<String>,
    /// The number that the change, and its whole stack, was written against.
    #[schema(example = 0)]
    base: u64,
    /// The `id` of the changeset `base`. The answer is `wrong_trunk` if the trunk has another.
    #[schema(pattern = "^[0-9a-f]{64}$")]
    base_id: Option<String>,
    /// Why the change was made.
    #[serde(default)]
    message: String,
    #[schema(value_type = Vec<FileChange>)]
    changes: Vec<CheckedChange>,
    /// The version of another draft on which this one is stacked, such as `d6`.
    parent: Option<String>,
    /// The save is `stale` unless this is the draft's newest version. It is needed to save over
    /// another token name's save.
    replaces: Option<String>,
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// The newest version of a draft.
#[derive(Serialize, ToSchema)]
pub(super) struct Saved {
    #[schema(value_type = String, example = "d7")]
    version: VersionNumber,
}

/// Save a draft
///
/// It becomes the draft's newest version, and its author one of the draft's authors. If the newest
/// version is the same already, the answer names that version. The body may have 16 MiB.
#[utoipa::path(put, path = "/v1/draft/{id}", params(DraftPath), request_body = Save,
    responses((status = 200, description = "It is saved", body = Saved)))]
pub(super) async fn save(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Saved>> {
    let id = draft_id(&uri)?;
    let request = parse_body(&repo, body, move |body| {
        let save: Save = parse(body)?;
        let PackedChangeset { changeset, objects, keeps_mode } =
            pack_changeset(id, save.message, save.changes)?;
        let request = SaveRequest {
            retry_id: retry_id(save.retry_id),
            base: Seq::on_trunk(save.base),
            base_id: parse_base_id(save.base_id)?,
            parent: version(save.parent)?,
            stack: vec![changeset],
            replaces: Vec::from_iter(version(save.replaces)?),
            objects,
            spares_other_saves: true,
            keeps_mode,
        };
        Ok((request, save.branch))
    });
    let (mut request, branch) = request.await?;
    request.base = super::releases::base_on(&repo, branch, request.base).await?;
    let versions = app.service.save_drafts(repo.context(), request).await?;
    let version =
        *versions.last().ok_or_else(|| Error::unavailable("the replica named no version"))?;
    Ok(Json(Saved { version }))
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "it only describes the parameter, which `draft_id` reads")]
struct DraftPath {
    /// The draft's change id, percent-encoded.
    #[param(example = "fix-parser-2")]
    id: String,
}

/// Get a draft, its review and what it still needs
#[utoipa::path(get, path = "/v1/draft/{id}", params(DraftPath),
    responses((status = 200, description = "The draft", body = Draft)))]
pub(super) async fn show(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<Draft>> {
    let draft = app.service.draft(repo.context(), draft_id(&uri)?).await?;
    if draft.state == DraftState::Expired {
        let message =
            format!("the draft {:?} has expired; save it again to reopen it", draft.id.as_str());
        return Err(Error::new(trunkline_protocol::ErrorCode::Expired, message).into());
    }
    Ok(Json(draft))
}

async fn update(
    app: &App,
    repo: &Repo,
    uri: &Uri,
    given_retry_id: Option<String>,
    action: DraftAction,
) -> ApiResult<Json<Draft>> {
    let update = DraftUpdate { id: draft_id(uri)?, retry_id: retry_id(given_retry_id), action };
    Ok(Json(app.service.update_draft(repo.context(), update).await?))
}

/// A vote, comments, or both.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReviewBody {
    /// The version that was reviewed. An approval needs it. The default is the newest.
    #[schema(example = "d7")]
    version: Option<String>,
    /// Replaces the token's earlier vote on this draft.
    #[schema(value_type = Option<Vote>)]
    vote: Option<Name<Vote>>,
    /// A comment on the draft as a whole.
    message: Option<String>,
    #[serde(default)]
    #[schema(value_type = Vec<NewComment>)]
    comments: Vec<Object<NewComment>>,
    /// The ids of threads to resolve.
    #[serde(default)]
    resolve: Vec<u64>,
    /// The ids of threads to open again.
    #[serde(default)]
    reopen: Vec<u64>,
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// A comment on the draft, on a file or on a line, or a reply.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewComment {
    /// The remark, in Markdown.
    text: String,
    path: Option<String>,
    /// Counted from 1.
    line: Option<u32>,
    /// Whether `line` counts in the file before the change.
    #[serde(default)]
    old_side: bool,
    /// The id of the thread to reply to.
    thread: Option<u64>,
}

/// Vote or comment on a draft
#[utoipa::path(post, path = "/v1/draft/{id}/review", params(DraftPath), request_body = ReviewBody,
    responses((status = 200, description = "The draft after the review", body = Draft)))]
pub(super) async fn review(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    let body: ReviewBody = parse(&body)?;
    let message = body.message.filter(|text| !text.is_empty());
    let mut comments = Vec::from_iter(message.map(|text| Comment { text, ..Comment::default() }));
    for Object(NewComment { text, path, line, old_side, thread }) in body.comments {
        comments.push(Comment {
            text,
            path: path.map(RepoPath::new).transpose()?,
            line,
            old_side,
            thread,
        });
    }
    let ReviewBody { vote, resolve, reopen, .. } = body;
    let vote = vote.map(|Name(vote)| vote);
    let review = NewReview { version: version(body.version)?, vote, comments, resolve, reopen };
    update(&app, &repo, &uri, body.retry_id, DraftAction::Review(review)).await
}

/// The result of one run of a check.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CheckBody {
    /// The check's name in the policy.
    name: String,
    /// The revision that was tested, such as `d7`, `41+d7` or the candidate `c12`.
    #[schema(example = "d7")]
    at: String,
    /// It is needed unless the check is `running`.
    passed: Option<bool>,
    /// Reports that the run has started. That changes no result.
    #[serde(default)]
    running: bool,
    /// An http or https URL at which a person can read about the run.
    link: Option<String>,
    /// For the merge queue: the files and folders, from the root, on which the result depends. The
    /// default is the folder and the `inputs` of the check's policy.
    guard: Option<Vec<String>>,
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// Report the start or the result of a check
///
/// It holds for the version that was tested, and for those of its rebases that merge no file.
#[utoipa::path(post, path = "/v1/draft/{id}/check", params(DraftPath), request_body = CheckBody,
    responses((status = 200, description = "The draft after the report", body = Draft)))]
pub(super) async fn check(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    let read = |body: &[u8]| {
        let mut body: CheckBody = parse(body)?;
        Ok((Guard::parse(&body.guard.take().unwrap_or_default())?, body))
    };
    let (guard, CheckBody { name, at, passed, running, link, retry_id, .. }) =
        parse_body(&repo, body, read).await?;
    let at = repo.resolve(RevisionName::parse_fixed(&at)?).await?;
    let action = match (passed, running) {
        (Some(passed), false) => DraftAction::Check(CheckResult { name, at, passed, link, guard }),
        (None, true) if guard.is_none() => DraftAction::StartCheck(CheckRun { name, at, link }),
        _ => {
            return Err(
                Error::invalid("send either `passed`, or `running` without a `guard`").into()
            );
        }
    };
    update(&app, &repo, &uri, retry_id, action).await
}

/// Whom to ask for a review.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReviewRequest {
    /// The names on their tokens.
    reviewers: Vec<String>,
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// Ask people for a review
///
/// The draft then waits in each person's list until that person votes.
#[utoipa::path(post, path = "/v1/draft/{id}/request-review", params(DraftPath), request_body = ReviewRequest,
    responses((status = 200, description = "The draft after the request", body = Draft)))]
pub(super) async fn request_review(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    let ReviewRequest { reviewers, retry_id } = parse(&body)?;
    update(&app, &repo, &uri, retry_id, DraftAction::RequestReview(reviewers)).await
}

/// A body that may be left out.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Retry {
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// What to rebase. The body may be left out.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RebaseBody {
    /// The version that you have read. The answer is `stale` if the draft has been saved since, or
    /// if the rebase has taken in somebody else's later save of a draft beneath it.
    version: Option<String>,
    /// Any text. If the same request is sent again with the same text, it takes effect once.
    retry_id: Option<String>,
}

/// Rebase a draft onto the head
///
/// The server merges each file of the draft, and of the drafts beneath it. Each merged file needs a new
/// approval, and the checks then run again. If a file does not merge cleanly, the answer is `conflict` and nothing changes.
#[utoipa::path(post, path = "/v1/draft/{id}/rebase", params(DraftPath), request_body = Option<RebaseBody>,
    responses((status = 200, description = "The draft after the rebase", body = Draft)))]
pub(super) async fn rebase(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    let body: RebaseBody = parse(&body)?;
    let Some(number) = version(body.version)? else {
        return update(&app, &repo, &uri, body.retry_id, DraftAction::Rebase).await;
    };
    let (id, known) = (draft_id(&uri)?, app.service.draft_version(repo.context(), number).await?);
    if known.draft != id {
        let message = format!("{number} is a version of another draft; name one of this draft");
        return Err(Error::invalid(message).into());
    }
    let (draft, amendment) = rebase_version(&repo, &known, retry_id(body.retry_id)).await?;
    // A program would take the result for a plain rebase, and approve or submit it unread.
    let Some(save) = amendment else { return Ok(Json(draft)) };
    let message = format!(
        "the rebase has made {}, which also has the changes of {}, which {} has saved beneath it; \
         load the draft again, and read both before you approve or submit",
        draft.newest().number,
        save.number,
        save.actor.name
    );
    Err(Error::new(trunkline_protocol::ErrorCode::Stale, message).into())
}

/// Give a draft up
#[utoipa::path(post, path = "/v1/draft/{id}/abandon", params(DraftPath), request_body = Option<Retry>,
    responses((status = 200, description = "The abandoned draft", body = Draft)))]
pub(super) async fn abandon(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    update(&app, &repo, &uri, parse::<Retry>(&body)?.retry_id, DraftAction::Abandon).await
}

/// Take back a waiting submit
#[utoipa::path(post, path = "/v1/draft/{id}/cancel-submit", params(DraftPath), request_body = Option<Retry>,
    responses((status = 200, description = "The draft", body = Draft)))]
pub(super) async fn cancel_submit(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Draft>> {
    update(&app, &repo, &uri, parse::<Retry>(&body)?.retry_id, DraftAction::CancelSubmit).await
}

/// How to land a draft. The body may be left out.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SubmitBody {
    /// The request is `stale` unless this is the draft's newest version. It is needed if the draft
    /// was saved several times, and last by another token name.
    version: Option<String>,
    /// If the draft does not meet the policy yet, let the server land it once it does.
    #[serde(default)]
    wait: bool,
    /// Land it even if the policy forbids it, and record this reason. Only an administrator may.
    #[serde(rename = "override")]
    override_reason: Option<String>,
    /// Any text. Requests of one token with the same text start one wait on one draft. Once one
    /// of them has been refused, all are refused, so send another text to try again. Without it, a
    /// refusal does not stop an earlier submit that got no final answer.
    retry_id: Option<String>,
}

/// Land a draft and the drafts beneath it
///
/// If they need more, the answer is `policy` with the `needs`, unless the request says `wait`.
/// A draft lands at most once, so the request is safe to send again.
#[utoipa::path(post, path = "/v1/draft/{id}/submit", params(DraftPath), request_body = Option<SubmitBody>,
    responses(
        (status = 200, description = "It has landed as `seq`", body = Submitted),
        (status = 202, description = "The server will land it once its `needs` are met", body = Submitted),
    ))]
pub(super) async fn submit(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult {
    let body: SubmitBody = parse(&body)?;
    let is_named = body.retry_id.is_some();
    let drawn_name = || format!("{:032x}", u128::from_le_bytes(new_retry_id().0));
    let name = body.retry_id.unwrap_or_else(drawn_name);
    let request = SubmitRequest {
        id: draft_id(&uri)?,
        retry_id: RetryId::of(&name),
        version: version(body.version)?,
        wait: body.wait,
        override_reason: body.override_reason,
    };
    let submitted =
        app.service.submit_draft(repo.context(), request).await.map_err(|mut error| {
            if !is_named && error.is_retryable() {
                error.message = format!(
                    "{}. This submit may still land; to learn its outcome, send it again with the \
                 `retry_id` {name:?}",
                    error.message
                );
            }
            error
        })?;
    let status = match submitted {
        Submitted::Landed { seq } => {
            return Ok(super::Number::of(&repo, seq).await?.into_response());
        }
        Submitted::Waiting { .. } => StatusCode::ACCEPTED,
    };
    Ok((status, Json(submitted)).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    /// Only drafts that this name, or one of its agents, has saved.
    author: Option<String>,
    /// Only drafts on which this name has voted or is asked for a review, or which need an approval that it can give.
    reviewer: Option<String>,
    /// Only drafts that touch this file, or anything in this folder.
    path: Option<String>,
    /// The default is `open`.
    #[param(inline)]
    state: Option<DraftState>,
    /// The last page's `next`.
    after: Option<String>,
}

/// List drafts, most recently saved first
///
/// A page may be empty although its `next` is not null.
#[utoipa::path(get, path = "/v1/drafts", params(ListQuery),
    responses((status = 200, description = "A page of drafts", body = DraftPage)))]
pub(super) async fn list(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<DraftPage>> {
    let ListQuery { author, reviewer, path, state, after } = url::query(&uri)?;
    let [author, reviewer, path, after] =
        [author, reviewer, path, after].map(|it| it.filter(|text| !text.is_empty()));
    let path = path.map(RepoPath::file_or_folder).transpose()?;
    let query = DraftQuery {
        state,
        author,
        reviewer,
        path,
        after: version(after)?,
        ..DraftQuery::default()
    };
    Ok(Json(app.service.list_drafts(repo.context(), query).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct WatchQuery {
    /// The number of the first event to send. Without it, the next event to come.
    from: Option<u64>,
}

/// Follow all drafts
///
/// Server-sent events with none missed or repeated. Each `data` is a `DraftEvent`, and its `id` is
/// the event's number. An event with `run` asks CI to run that check at the revision `at`. When the
/// stream ends, ask again with the last `id` in `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/drafts/watch", params(WatchQuery),
    responses((status = 200, description = "Events without end", content_type = "text/event-stream")))]
pub(super) async fn watch_drafts(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    headers: HeaderMap,
) -> ApiResult {
    let from = match (last_event(&headers)?, url::query::<WatchQuery>(&uri)?.from) {
        (Some(last_seen), _) => last_seen.saturating_add(1),
        (None, Some(from)) => from,
        (None, None) => app.service.draft_events(repo.context(), None).await?.next,
    };
    let batches = stream::try_unfold((app, repo.clone(), from), |(app, repo, from)| async move {
        let DraftEvents { events, next, .. } =
            app.service.draft_events(repo.context(), Some(from)).await?;
        // A reader that stalls holds the batch, and one of its events as JSON, which may be six times as long.
        let sizes = events.iter().map(codec::encoded_len);
        let bytes = sizes.clone().sum::<usize>() + 6 * sizes.max().unwrap_or(0);
        let memory = repo.context().budget.try_reserve(bytes)?;
        let events = stream::iter(events).map(move |event| {
            let _charged = &memory;
            Ok(Event::default().data(to_json(&event)).id(event.number.to_string()))
        });
        Ok::<_, Error>(Some((events, (app, repo, next))))
    });
    Ok(watch::event_stream(&repo, repo.while_authorized(batches.try_flatten().boxed())))
}

/// The last event that a watcher has seen, if it is reconnecting.
fn last_event(headers: &HeaderMap) -> Result<Option<EventNumber>> {
    watch::last_event_id(headers, |id| id.parse().ok())
}
