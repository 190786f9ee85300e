//! How the node itself is doing.

use std::sync::Arc;

use axum::Extension;
use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use http::Uri;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use serde::Serialize;
use trunkline_admission::Workload;
use trunkline_protocol::{Error, NodeRole};
use trunkline_repo::Repo;
use utoipa::ToSchema;

use crate::api_error::ApiResult;
use crate::app::App;

/// A node's account of itself.
#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    name: String,
    role: NodeRole,
    /// The newest number that it has seen.
    head: u64,
    /// The id of the history that it serves.
    trunk: String,
    /// Whether it would serve a request now.
    ready: bool,
}

/// Get the node's role and head
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, description = "Also while it recovers", body = Status)))]
pub(super) async fn status(Extension(repo): Extension<Repo>, uri: Uri) -> ApiResult<Json<Status>> {
    super::url::refuse_query(&uri)?;
    let trunkline_protocol::Status { name, role, head, trunk, ready, .. } = repo.status();
    Ok(Json(Status { name, role, head: head.0, trunk: trunk.to_string(), ready }))
}

/// Check that the node is ready
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = 200, description = "It is ready", body = String, content_type = "text/plain")))]
pub(super) async fn healthz(State(app): State<Arc<App>>) -> ApiResult<&'static str> {
    if !is_ready(&app) {
        return Err(Error::unavailable("this node is not ready").into());
    }
    Ok("ok\n")
}

fn is_ready(app: &App) -> bool {
    app.service.status().ready
        && app.service.revocations().is_some()
        && !app.shutdown.is_cancelled()
}

/// Get metrics
#[utoipa::path(get, path = "/metrics", security(()),
    responses((status = 200, description = "Prometheus text", body = String, content_type = "text/plain")))]
pub(super) async fn metrics(State(app): State<Arc<App>>, head: Parts) -> ApiResult {
    // A scraper that sends a token has its own share, which anonymous callers cannot use up.
    let token = app.authenticate(&head.headers, head.extensions.get()).await.ok();
    let caller = token.as_ref().map_or("", |token| token.caller.account());
    let budget = app.admission.admit(&caller.into(), Workload::Anonymous, false)?;
    app.admission.record_usage();
    metrics::gauge!("trunkline_ready").set(u8::from(is_ready(&app)));
    let text = budget.compute(crate::metrics_text).await?;
    let text = budget.charge_until_sent(text.into())?;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response())
}
