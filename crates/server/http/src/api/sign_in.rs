//! The routes that give out tokens, and so take none.
//!
//! No token can be charged for these requests. They have a pool of their own, of which each address gets
//! a share.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use trunkline_admission::{FairPool, machine_address};
use trunkline_protocol::wire::{Call, Wire};
use trunkline_protocol::{Error, Result, Session, SignInReply, SignInRequest};
use trunkline_repo::Service;
use utoipa::ToSchema;

use super::strict_json::Object;
use crate::access_log::PeerAddress;
use crate::api_error::ApiResult;

/// Carries 1,000 exchanges a second from a load balancer to distant replicas, beside all the requests
/// that the replicas let wait for an issuer.
const REQUESTS_PER_ADDRESS_MAX: usize = 2048;
const BODY_TIMEOUT: Duration = Duration::from_secs(3);
/// A person's sign-in takes a few requests to the provider.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct SignInPool {
    service: Arc<dyn Service>,
    places: Arc<FairPool>,
}

pub(super) fn routes(service: Arc<dyn Service>) -> Router {
    Router::new()
        .route("/v1/token/exchange", post(exchange))
        .route(SignInRequest::ROUTE, post(binary_step))
        .route("/sign-in/step", post(step_of_web_view))
        .with_state(Arc::new(SignInPool {
            service,
            places: FairPool::new(REQUESTS_PER_ADDRESS_MAX),
        }))
}

impl SignInPool {
    /// A request takes its place before its body is read, so the pool also bounds the bodies' memory.
    async fn run(
        &self,
        PeerAddress(peer): PeerAddress,
        body: Body,
        decode: impl FnOnce(Bytes) -> Result<SignInRequest>,
    ) -> Result<SignInReply> {
        let busy = || Error::overloaded("too many sign-ins are under way; retry shortly");
        let address = machine_address(peer).to_string().into();
        let _place = self.places.try_acquire(&address, 1).ok_or_else(busy)?;
        let request = decode(read(body).await?)?;
        let late = |_| Error::unavailable("the sign-in took too long; try again");
        let reply = timeout(STEP_TIMEOUT, self.service.sign_in(request)).await.map_err(late)??;
        if let SignInReply::Session(session) = &reply {
            crate::access_log::note_session(session);
        }
        Ok(reply)
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Exchange {
    /// The JSON Web Token that the workload's platform has issued.
    token: String,
}

/// Exchange a workload's identity token for a token of this cluster
#[utoipa::path(post, path = "/v1/token/exchange", security(()), request_body = Exchange,
    responses((status = 200, description = "What the first matching trust rule gives", body = Session)))]
pub(super) async fn exchange(
    State(pool): State<Arc<SignInPool>>,
    Extension(peer): Extension<PeerAddress>,
    body: Body,
) -> ApiResult<Json<Session>> {
    let decode = |bytes| {
        let Object(Exchange { token }) = parse_json(bytes, r#"{"token": "IDENTITY TOKEN"}"#)?;
        Ok(SignInRequest::Exchange(token))
    };
    Ok(Json(pool.run(peer, body, decode).await?.into_session()?))
}

async fn binary_step(
    State(pool): State<Arc<SignInPool>>,
    Extension(peer): Extension<PeerAddress>,
    body: Body,
) -> ApiResult<Bytes> {
    Ok(pool.run(peer, body, SignInRequest::decode).await?.encode())
}

async fn step_of_web_view(
    State(pool): State<Arc<SignInPool>>,
    Extension(peer): Extension<PeerAddress>,
    body: Body,
) -> ApiResult<Json<SignInReply>> {
    Ok(Json(pool.run(peer, body, |bytes| parse_json(bytes, "a step of signing in")).await?))
}

async fn read(body: Body) -> Result<Bytes> {
    match timeout(BODY_TIMEOUT, to_bytes(body, SignInRequest::BYTES_MAX)).await {
        Ok(Ok(bytes)) => Ok(bytes),
        Ok(Err(_)) => {
            Err(Error::too_large("the body may have 16 KiB; send only one identity token"))
        }
        Err(_) => Err(Error::unavailable("the body came too slowly; send it again")),
    }
}

/// The parser's own message is left out, because it may quote a secret.
fn parse_json<T: DeserializeOwned>(body: Bytes, expected: &str) -> Result<T> {
    let malformed = |_| Error::invalid(format!("the body must be {expected}"));
    serde_json::from_slice(&body).map_err(malformed)
}
