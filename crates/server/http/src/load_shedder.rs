//! Refuses the lands that a node cannot take, as cheaply as possible.
//!
//! At ten times its capacity a node refuses nine lands for each that it takes, so a refusal must cost
//! about a hundredth of a land. The load shedder therefore runs before the router, and its responses
//! are prepared in advance. It is only a shortcut: `admission` would come to the same decision.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode};
use metrics::Counter;
use trunkline_admission::{Refusal, Resource, Workload};
use trunkline_auth::VerifiedToken;
use trunkline_protocol::wire::Call;
use trunkline_protocol::{Error, ErrorBody, LandRequest};

use crate::app::App;
use crate::route_policy::RoutePolicy;
use crate::telemetry;

const LAND_ROUTES: [&str; 2] = ["/v1/land", LandRequest::ROUTE];
const USUAL_REFUSAL: Refusal = Refusal::ShareUsed(Workload::Land, Resource::Requests);

pub(crate) struct LoadShedder {
    usual_refusal_body: Bytes,
    refused_by_route: [Counter; LAND_ROUTES.len()],
}

impl LoadShedder {
    pub(crate) fn new() -> Self {
        let counter =
            |route: &str| telemetry::response_counter(route.into(), StatusCode::TOO_MANY_REQUESTS);
        LoadShedder {
            usual_refusal_body: refusal_body(USUAL_REFUSAL),
            refused_by_route: LAND_ROUTES.map(counter),
        }
    }

    /// Gives the response for a land that is refused. An admitted land gets its context as an
    /// extension. Any other request is left to the router, including a land that is not authorized.
    pub(crate) fn shed(
        &self,
        app: &App,
        token: &Arc<VerifiedToken>,
        request: &mut Request<impl HttpBody>,
    ) -> Option<Response> {
        let route = LAND_ROUTES.iter().position(|route| *route == request.uri().path());
        let route = route.filter(|_| request.method() == Method::POST)?;
        let token = app.authorize(request.headers(), Ok(token.clone()), &RoutePolicy::LAND).ok()?;
        let body = match app.open_context(token, &RoutePolicy::LAND, request.body()) {
            Ok(context) => {
                request.extensions_mut().insert(context);
                return None;
            }
            Err(USUAL_REFUSAL) => self.usual_refusal_body.clone(),
            Err(refusal) => refusal_body(refusal),
        };
        self.refused_by_route[route].increment(1);
        let mut headers = HeaderMap::with_capacity(6);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
        telemetry::add_common_headers(&mut headers, &telemetry::request_id(request.headers()));
        let mut response = Response::new(Body::from(body));
        *response.status_mut() = StatusCode::TOO_MANY_REQUESTS;
        *response.headers_mut() = headers;
        Some(response)
    }
}

fn refusal_body(refusal: Refusal) -> Bytes {
    let body = serde_json::to_vec(&ErrorBody::from(&Error::from(refusal)));
    body.expect("an error always serialises").into()
}
