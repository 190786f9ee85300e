//! Joins all routes into one router, and answers requests for unknown routes.

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use http::{StatusCode, Uri};
use trunkline_protocol::Error;
use trunkline_protocol::wire::ROUTE_PREFIX;

use crate::api_error::ApiError;
use crate::app::App;
use crate::{api, rpc, telemetry};

pub(crate) fn router(app: &Arc<App>, extra_routes: Router) -> Router {
    let unknown_route = async |uri: Uri| ApiError(unknown_route(uri.path()));
    let wrong_method = async || {
        let error = Error::invalid("this route takes another method; see /openapi.json");
        (StatusCode::METHOD_NOT_ALLOWED, ApiError(error)).into_response()
    };
    api::routes(app)
        .merge(rpc::routes(app))
        .merge(extra_routes)
        .fallback(unknown_route)
        .method_not_allowed_fallback(wrong_method)
        // Admission has already read each body, within the limit of its route.
        .layer(DefaultBodyLimit::disable())
        .layer(from_fn(telemetry::record_request))
        .with_state(())
}

fn unknown_route(path: &str) -> Error {
    if let Some(call) = path.strip_prefix(ROUTE_PREFIX) {
        Error::unsupported(format!(
            "the server is too old for the call `{call}`; upgrade trunkline on the server"
        ))
    } else {
        Error::not_found("there is no such route; see /openapi.json")
    }
}
