//! Joins all routes into one router, and answers requests for unknown routes.

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request};
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use http::StatusCode;
use http::header::ACCEPT;
use tower::ServiceExt;
use trunkline_protocol::Error;
use trunkline_protocol::wire::ROUTE_PREFIX;

use crate::access_log::AccessLog;
use crate::api_error::ApiError;
use crate::app::App;
use crate::{api, rpc, telemetry};

pub(crate) fn router(app: &Arc<App>, extra_routes: Router, access_log: AccessLog) -> Router {
    let pages = extra_routes.clone();
    let unknown_route = async move |request: Request| {
        // A browser gets the web view's own answer.
        match request
            .headers()
            .get(ACCEPT)
            .is_some_and(|kinds| kinds.as_bytes().starts_with(b"text/html"))
        {
            true => pages.oneshot(request).await.into_response(),
            false => ApiError(unknown_route(request.uri().path())).into_response(),
        }
    };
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
        .layer(from_fn_with_state(Arc::new(access_log), telemetry::record_request))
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
