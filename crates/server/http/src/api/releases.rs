//! Release branches and tags.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{MethodRouter, delete, get, post, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use http::Uri;
use serde::{Deserialize, Serialize};
use trunkline_model::{Branch, RefName, RevisionName, Seq, TagJson};
use trunkline_protocol::{Error, ReleaseAction, ReleaseQuery, ReleaseUpdate, Releases, Result};
use trunkline_repo::Repo;
use utoipa::{IntoParams, ToSchema};

use super::body::{parse, retry_id};
use super::url;
use crate::api_error::ApiResult;
use crate::app::App;
use crate::route_policy::RoutePolicy;

/// A regional cache forwards the body in a call of up to 256 KiB.
const BODY_BYTES_MAX: usize = 240 << 10;
const PAGE_NAMES: usize = 1000;

pub(super) fn routes(app: &Arc<App>) -> Router {
    let read = |handler: MethodRouter| app.protect(RoutePolicy::READ.prompt(), handler);
    let write = |handler: MethodRouter<Arc<App>>| {
        let policy = RoutePolicy { body_bytes_max: BODY_BYTES_MAX, ..RoutePolicy::LAND.prompt() };
        app.protect(policy, handler.with_state(app.clone()))
    };
    Router::new()
        .route("/v1/branches", read(get(list_branches)))
        .route("/v1/branch/{name}", read(get(show_branch)).merge(write(put(create_branch))))
        .route("/v1/branch/{name}/close", write(post(close_branch)))
        .route("/v1/tags", read(get(list_tags)))
        .route(
            "/v1/tag/{name}",
            read(get(show_tag)).merge(write(put(create_tag))).merge(write(delete(delete_tag))),
        )
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "it only describes the parameter, which `name_in` reads")]
struct NamePath {
    /// The name, percent-encoded.
    #[param(example = "v1.56")]
    name: String,
}

fn name_in(uri: &Uri) -> Result<RefName> {
    url::refuse_query(uri)?;
    Ok(String::from_utf8(url::first_element(uri))
        .map_err(|_| Error::invalid("a name is UTF-8 text"))?
        .parse()?)
}

/// The base of a land or of a draft, which is a number on `branch` if that is given.
pub(super) async fn base_on(repo: &Repo, branch: Option<String>, base: Seq) -> Result<Seq> {
    let Some(name) = branch else { return Ok(base) };
    Ok(repo.find_named(name.parse()?, Some(0)).await?.with_number(base.number()))
}

/// A trunk number, or a revision as text.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
enum Target {
    Number(u64),
    Revision(String),
}

async fn resolve_target(repo: &Repo, at: Option<Target>) -> Result<Seq> {
    let name = match at {
        Some(Target::Number(number)) => return Ok(Seq::on_trunk(number)),
        Some(Target::Revision(text)) => text.parse()?,
        None => RevisionName::default(),
    };
    let landed = repo.resolve(name).await?.landed();
    landed
        .ok_or_else(|| Error::invalid("`at` must name something that has landed, and not a draft"))
}

async fn update(
    app: &App,
    repo: &Repo,
    given_retry_id: Option<String>,
    action: ReleaseAction,
) -> Result<Releases> {
    let update = ReleaseUpdate { retry_id: retry_id(given_retry_id), action };
    app.service.update_releases(repo.context(), update).await
}

/// Where a branch starts. The body may be left out.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewBranch {
    /// The default is the head.
    at: Option<Target>,
    /// Any text. If the request is sent again with the same text, it succeeds again.
    retry_id: Option<String>,
}

/// Create a release branch
#[utoipa::path(put, path = "/v1/branch/{name}", params(NamePath), request_body = Option<NewBranch>,
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn create_branch(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<Branch>> {
    let (name, NewBranch { at, retry_id }) = (name_in(&uri)?, parse(&body)?);
    let action = ReleaseAction::CreateBranch(name, resolve_target(&repo, at).await?);
    Ok(Json(update(&app, &repo, retry_id, action).await?.into_branch()?))
}

/// Get a release branch and its head
#[utoipa::path(get, path = "/v1/branch/{name}", params(NamePath),
    responses((status = 200, description = "The branch", body = Branch)))]
pub(super) async fn show_branch(
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<Branch>> {
    Ok(Json(repo.releases(ReleaseQuery::Named(name_in(&uri)?, None)).await?.into_branch()?))
}

/// Close a release branch for good
#[utoipa::path(post, path = "/v1/branch/{name}/close", params(NamePath),
    responses((status = 200, description = "The closed branch", body = Branch)))]
pub(super) async fn close_branch(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<Branch>> {
    let action = ReleaseAction::CloseBranch(name_in(&uri)?);
    Ok(Json(update(&app, &repo, None, action).await?.into_branch()?))
}

/// What a tag names. The body may be left out.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTag {
    /// The default is the trunk's head.
    at: Option<Target>,
    /// Up to 64 KiB.
    #[serde(default)]
    message: String,
    /// Any text. If the request is sent again with the same text, it succeeds again.
    retry_id: Option<String>,
}

/// Create a tag
#[utoipa::path(put, path = "/v1/tag/{name}", params(NamePath), request_body = Option<NewTag>,
    responses((status = 200, description = "The tag", body = TagJson)))]
pub(super) async fn create_tag(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
    body: Bytes,
) -> ApiResult<Json<TagJson>> {
    let (name, NewTag { at, message, retry_id }) = (name_in(&uri)?, parse(&body)?);
    let at = resolve_target(&repo, at).await?;
    let action = ReleaseAction::CreateTag { name, at, message, git_tag: None };
    Ok(Json(update(&app, &repo, retry_id, action).await?.into_tag()?.into()))
}

/// Get a tag
#[utoipa::path(get, path = "/v1/tag/{name}", params(NamePath),
    responses((status = 200, description = "The tag", body = TagJson)))]
pub(super) async fn show_tag(
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<TagJson>> {
    Ok(Json(repo.releases(ReleaseQuery::Named(name_in(&uri)?, None)).await?.into_tag()?.into()))
}

/// Delete a tag
///
/// Only an administrator may. The name can never be used again.
#[utoipa::path(delete, path = "/v1/tag/{name}", params(NamePath),
    responses((status = 200, description = "The deleted tag", body = TagJson)))]
pub(super) async fn delete_tag(
    State(app): State<Arc<App>>,
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<TagJson>> {
    let action = ReleaseAction::DeleteTag(name_in(&uri)?);
    Ok(Json(update(&app, &repo, None, action).await?.into_tag()?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    /// The `next` of the page before.
    after: Option<String>,
}

/// One page of a list, and the cursor of the next page if that has any item.
async fn page(
    repo: &Repo,
    uri: &Uri,
    query: fn(Option<RefName>) -> ReleaseQuery,
) -> Result<(Releases, Option<String>)> {
    let PageQuery { after } = url::query(uri)?;
    let after = url::read_cursor(after, |bytes| str::from_utf8(bytes).ok()?.parse().ok())?;
    let (page, last) = repo.release_page(query, after, PAGE_NAMES).await?;
    Ok((page, last.map(|name| url::cursor(name.as_str().as_bytes()))))
}

/// Some branches, by name.
#[derive(Serialize, ToSchema)]
pub(super) struct BranchPage {
    branches: Vec<Branch>,
    /// Unless it is null, pass it as `after` for more.
    #[schema(required)]
    next: Option<String>,
}

/// List the release branches
#[utoipa::path(get, path = "/v1/branches", params(PageQuery),
    responses((status = 200, description = "A page of branches", body = BranchPage)))]
pub(super) async fn list_branches(
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<BranchPage>> {
    let (Releases { branches, .. }, next) = page(&repo, &uri, ReleaseQuery::Branches).await?;
    Ok(Json(BranchPage { branches, next }))
}

/// Some tags, by name.
#[derive(Serialize, ToSchema)]
pub(super) struct TagPage {
    tags: Vec<TagJson>,
    /// Unless it is null, pass it as `after` for more.
    #[schema(required)]
    next: Option<String>,
}

/// List the tags
#[utoipa::path(get, path = "/v1/tags", params(PageQuery),
    responses((status = 200, description = "A page of tags", body = TagPage)))]
pub(super) async fn list_tags(
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<TagPage>> {
    let (Releases { tags, .. }, next) = page(&repo, &uri, ReleaseQuery::Tags).await?;
    Ok(Json(TagPage { tags: tags.into_iter().map(TagJson::from).collect(), next }))
}
