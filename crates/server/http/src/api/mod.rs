//! The public API. Each route's handler, types and OpenAPI description share a file.

mod body;
mod diff;
mod drafts;
mod files;
mod grep;
mod history;
mod land;
mod log;
mod node;
mod openapi;
mod queue;
mod rebase;
mod releases;
mod sign_in;
mod strict_json;
mod url;
mod watch;

use std::sync::Arc;

use axum::routing::{get, post};
use axum::{Json, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
pub use land::parse_json_land;
pub use rebase::rebase_version;
use serde::Serialize;
use trunkline_model::{Mode, RefName, Seq};
use trunkline_repo::Repo;
use utoipa::ToSchema;

use crate::api_error::ApiResult;
use crate::app::App;
use crate::route_policy::RoutePolicy;

/// The most memory that a byte of text takes while it is encoded as JSON. A control character becomes
/// six bytes, the buffer doubles as it grows, and an event is a further copy.
const JSON_MEMORY_PER_BYTE: usize = 16;

pub(crate) fn routes(app: &Arc<App>) -> Router {
    let land = RoutePolicy { body_bytes_max: land::BODY_BYTES_MAX, ..RoutePolicy::LAND.prompt() };
    let file = app.protect(RoutePolicy::READ, get(files::file));
    let tree = app.protect(RoutePolicy::READ, get(files::tree));
    let log = app.protect(RoutePolicy::HISTORY, get(log::log));
    let diff = app.protect(RoutePolicy::HISTORY, get(diff::diff));
    let blame = app.protect(RoutePolicy::HISTORY, get(log::blame));
    drafts::routes(app)
        .route("/v1/queue", app.protect(RoutePolicy::HISTORY, get(queue::queue)))
        .merge(releases::routes(app))
        .merge(sign_in::routes(app.service.clone()))
        .route("/v1/log/{revision}", log.clone())
        .route("/v1/log/{revision}/", log.clone())
        .route("/v1/log/{revision}/{*path}", log)
        .route("/v1/diff/{from}/{to}", diff.clone())
        .route("/v1/diff/{from}/{to}/", diff.clone())
        .route("/v1/diff/{from}/{to}/{*path}", diff)
        .route("/v1/blame/{revision}/", blame.clone())
        .route("/v1/blame/{revision}/{*path}", blame)
        .route("/v1/grep/{revision}", app.protect(RoutePolicy::READ, get(grep::grep)))
        .route("/v1/land", app.protect(land, post(land::land).with_state(app.clone())))
        .route("/v1/head", app.protect(RoutePolicy::READ.prompt(), get(history::head)))
        .route("/v1/file/{revision}/", file.clone())
        .route("/v1/file/{revision}/{*path}", file)
        .route("/v1/tree/{revision}", tree.clone())
        .route("/v1/tree/{revision}/", tree.clone())
        .route("/v1/tree/{revision}/{*path}", tree)
        .route("/v1/changeset/{seq}", app.protect(RoutePolicy::READ, get(history::changeset)))
        .route(
            "/v1/change/{*change_id}",
            app.protect(RoutePolicy::READ.prompt(), get(history::change)),
        )
        .route("/v1/watch", app.protect(RoutePolicy::WATCH, get(watch::watch)))
        .route("/v1/status", app.protect(RoutePolicy::STATUS, get(node::status)))
        .route("/healthz", get(node::healthz).with_state(app.clone()))
        .route("/metrics", get(node::metrics).with_state(app.clone()))
        .route("/openapi.json", get(openapi::document))
}

/// A trunk number, or a number on a release branch.
#[derive(Serialize, ToSchema)]
struct Number {
    /// The branch that `seq` is on.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    branch: Option<RefName>,
    seq: u64,
}

impl Number {
    async fn of(repo: &Repo, seq: Seq) -> ApiResult<Json<Self>> {
        Ok(Json(Number { branch: repo.branch_of(seq).await?, seq: seq.number() }))
    }
}

/// What a name stands for.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Kind {
    File,
    Exec,
    Symlink,
    Gitlink,
    Dir,
}

impl From<Mode> for Kind {
    fn from(mode: Mode) -> Self {
        match mode {
            Mode::File => Kind::File,
            Mode::Exec => Kind::Exec,
            Mode::Symlink => Kind::Symlink,
            Mode::Gitlink => Kind::Gitlink,
        }
    }
}

/// A name or path for JSON: as text if it is UTF-8, and in base64 otherwise.
fn text_or_base64(bytes: &[u8]) -> (Option<String>, Option<String>) {
    match std::str::from_utf8(bytes) {
        Ok(text) => (Some(text.to_owned()), None),
        Err(_) => (None, Some(BASE64_STANDARD.encode(bytes))),
    }
}

fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types always serialise")
}
