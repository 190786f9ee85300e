//! The merge queue's entries.

use axum::{Extension, Json};
use http::Uri;
use serde::Deserialize;
use trunkline_model::RepoPath;
use trunkline_protocol::{QueuePage, QueueQuery};
use trunkline_repo::Repo;
use utoipa::IntoParams;

use super::url;
use crate::api_error::ApiResult;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Query {
    /// Only entries whose files or guard overlap this file or folder.
    path: Option<String>,
    /// The last page's `next`.
    after: Option<u64>,
}

/// List the merge queue's entries in order, and why each waits
#[utoipa::path(get, path = "/v1/queue", params(Query),
    responses((status = 200, description = "A page of entries", body = QueuePage)))]
pub(super) async fn queue(
    Extension(repo): Extension<Repo>,
    uri: Uri,
) -> ApiResult<Json<QueuePage>> {
    let Query { path, after } = url::query(&uri)?;
    let path = RepoPath::file_or_folder(path.unwrap_or_default())?;
    Ok(Json(repo.drafts().queue(repo.context(), QueueQuery { path, after, limit: None }).await?))
}
