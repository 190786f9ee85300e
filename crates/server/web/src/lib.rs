//! The web view: pages rendered on the node, with one stylesheet and one small script.
//!
//! - `pages` has a file for each page. Their addresses (`link`) name trunk numbers and versions of
//!   drafts, so the files that a link shows never change.
//! - Lands and drafts share their diffs: `edits` reads and compares files, and `diff_view` shows them.
//! - Every page needs a token. A browser holds its token encrypted in a cookie, which
//!   only these routes open. To write, it needs a second secret as well (`session`).
//! - Repository content is never trusted. It enters a page only through `maud`, which escapes it, or `markdown`,
//!   and under a policy that runs no script but ours (`layout`). Grammars meet it in a process of their
//!   own (`highlight`).
//! - A page shows a bounded part of anything, and is charged as a history query, so that browsing
//!   cannot take a node from its main job.

mod code;
mod diff;
mod diff_view;
mod edits;
mod highlight;
mod layout;
mod link;
mod markdown;
mod pages;
mod plot;
mod session;
mod survey;
mod text;

use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::handler::Handler;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::{MethodRouter, get, post};
pub use highlight::run_highlighter;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
pub use survey::NODE_NAMES_FILE;
use tokio::sync::Semaphore;
use trunkline_admission::Workload;
use trunkline_auth::{KeyError, ListenConfig, TokenCipher};
use trunkline_http::AuthLayer;

use crate::pages::{change, cluster, drafts, file, history, queue, releases, review, search, tree};
use crate::session::Sessions;
use crate::survey::Survey;

/// What the pages of one node share.
struct Web {
    sessions: Sessions,
    survey: Survey,
    /// Limits how many highlighter processes run at once.
    highlighters: Semaphore,
}

type Site = axum::extract::State<Arc<Web>>;

/// The routes, for [`trunkline_http::Server::merge`]. `secret_file` is any secret of the node;
/// browsers stay signed in for as long as it stays the same.
pub fn routes(
    server: &ListenConfig,
    secret_file: &Path,
) -> Result<impl FnOnce(&AuthLayer) -> Router + use<>, KeyError> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let web = Arc::new(Web {
        sessions: Sessions::new(TokenCipher::derive(secret_file)?, server.tls.is_some()),
        survey: Survey::new(server.tls.as_ref().map(|tls| tls.ca.clone())),
        highlighters: Semaphore::new(cores.div_ceil(8)),
    });
    Ok(move |auth: &AuthLayer| router(auth, web))
}

fn router(auth: &AuthLayer, web: Arc<Web>) -> Router {
    let protect = |workload, handler: MethodRouter<Arc<Web>>| {
        auth.protect(workload, handler.with_state(web.clone()))
    };
    let read = |handler| protect(Workload::Read, handler);
    let page = |handler| protect(Workload::History, handler);
    let asset = |kind, text| get(([(CONTENT_TYPE, kind), (CACHE_CONTROL, "max-age=300")], text));
    Router::new()
        .route("/", page(get(history::timeline)))
        .route("/log/{*place}", page(get(history::log)))
        .route("/change/{*place}", page(get(change::change)))
        .route("/tree/{*place}", page(get(tree::tree)))
        .route("/search/{*place}", page(get(search::search)))
        .route("/blame/{*place}", page(get(file::blame)))
        .route("/raw/{*place}", read(get(file::raw)))
        .route("/image/{*place}", read(get(file::image)))
        .route("/queue", page(get(queue::queue)))
        .route("/branches", page(get(releases::branches)))
        .route("/tags", page(get(releases::tags)))
        .route("/tag/{*name}", page(get(releases::tag)))
        .route("/drafts", page(get(drafts::drafts)))
        .route("/draft/{*id}", read(get(drafts::newest)))
        .route("/review/{*place}", page(get(review::review)))
        .route("/act/{version}", auth.protect_review(post(review::actions::act)))
        .route("/cluster", page(get(cluster::page)))
        .route("/live/cluster", page(get(cluster::live)))
        .route("/live/timeline", page(get(history::live)))
        .route("/go", read(get(tree::go)))
        .route(session::SIGN_IN, read(post(session::sign_in)))
        .route(trunkline_protocol::SIGN_IN_CALLBACK_PATH, get(layout::sign_in_page))
        .route("/sign-out", post(session::sign_out).with_state(web.clone()))
        .route("/web.css", asset("text/css", include_str!("../assets/web.css")))
        .route("/web.js", asset("text/javascript", include_str!("../assets/web.js")))
        .route("/icon.svg", asset("image/svg+xml", include_str!("../assets/icon.svg")))
        .route_layer(from_fn(layout::finish))
        .route_layer(from_fn_with_state(web.clone(), session::show_token))
        .fallback(layout::unknown_address.layer(from_fn(layout::finish)))
}
