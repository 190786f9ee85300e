//! The API's description, generated from the handlers and their types.

use std::sync::LazyLock;

use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use trunkline_protocol::ErrorBody;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use super::{diff, drafts, files, grep, history, land, log, node, queue, releases, to_json, watch};

#[derive(OpenApi)]
#[openapi(
    info(title = "Trunkline", description = "Read and land on one trunk. Any node answers."),
    paths(
        land::land, history::head, files::file, files::tree, history::changeset, history::change,
        log::log, log::blame, diff::diff, grep::grep,
        watch::watch, drafts::save, drafts::show, drafts::review, drafts::check, drafts::rebase,
        drafts::request_review,
        drafts::abandon, drafts::submit, drafts::cancel_submit, drafts::list, drafts::watch_drafts,
        queue::queue,
        releases::create_branch, releases::show_branch, releases::close_branch, releases::list_branches,
        releases::create_tag, releases::show_tag, releases::delete_tag, releases::list_tags,
        super::sign_in::exchange,
        node::status, node::healthz, node::metrics, document,
    ),
    components(schemas(ErrorBody)),
    security(("token" = [])),
    modifiers(&Common),
)]
struct Api;

/// Adds what all routes share: the token, and the form of errors.
struct Common;

impl Modify for Common {
    fn modify(&self, api: &mut utoipa::openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        api.components.get_or_insert_default().add_security_scheme("token", bearer);
        let paths = api.paths.paths.values_mut();
        for operation in paths
            .flat_map(|path| [&mut path.get, &mut path.post, &mut path.put, &mut path.delete])
            .flatten()
        {
            operation.tags = None;
            for (status, description) in [
                ("4XX", "Refused. Only `overloaded` (429) is worth sending again"),
                ("503", "This node cannot answer now. Send the same request again"),
            ] {
                let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
                let response = ResponseBuilder::new().description(description);
                let response = response.content("application/json", body);
                operation.responses.responses.insert(status.to_owned(), response.into());
            }
        }
    }
}

/// Get this description
#[utoipa::path(get, path = "/openapi.json", security(()),
    responses((status = 200, description = "OpenAPI", content_type = "application/json")))]
pub(super) async fn document() -> impl IntoResponse {
    static DOCUMENT: LazyLock<String> = LazyLock::new(|| to_json(&Api::openapi()));
    ([(CONTENT_TYPE, "application/json")], DOCUMENT.as_str())
}
