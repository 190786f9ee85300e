//! The routes that give out tokens, and so take none.
//!
//! No token can be charged for these requests. They have a pool of their own, of which each address gets
//! a share.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use trunkline_admission::{CallerName, FairPool, Permit, machine_address};
use trunkline_protocol::wire::{Call, Wire};
use trunkline_protocol::{Error, NodeRole, Result, Session, SignInReply, SignInRequest};
use trunkline_repo::Service;
use utoipa::ToSchema;

use super::strict_json::Object;
use crate::access_log::PeerAddress;
use crate::api_error::ApiResult;

/// Carries 1,000 exchanges a second from a load balancer to distant replicas, beside all the requests
/// that the replicas let wait for an issuer.
const REQUESTS_PER_ADDRESS_MAX: usize = 2048;
/// Each address can take half of what is left of that pool, so a dozen can empty it. This many further
/// addresses then get one place each.
const SPARE_PLACES: usize = 4096;
/// Anybody can send a code, and each code costs a request to the provider. A replica knows a cache as one
/// address, so it gives an address more than all the callers of a cache have together.
const REDEMPTIONS_PER_ADDRESS_MAX: usize = 16;
const REDEMPTIONS_PER_ADDRESS_AT_REPLICA_MAX: usize = 4 * REDEMPTIONS_PER_ADDRESS_MAX;
const BODY_TIMEOUT: Duration = Duration::from_secs(3);
/// A person's sign-in takes a few requests to the provider.
const STEP_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct SignInPool {
    service: Arc<dyn Service>,
    places: Places,
    redemptions: Arc<FairPool>,
}

struct Places {
    shared: Arc<FairPool>,
    spare_holders: Mutex<HashSet<CallerName>>,
}

enum Place<'a> {
    Shared { _permit: Permit },
    Spare(&'a Places, CallerName),
}

impl Places {
    fn new() -> Self {
        Places { shared: FairPool::new(REQUESTS_PER_ADDRESS_MAX), spare_holders: Mutex::default() }
    }

    fn try_take(&self, address: &CallerName) -> Option<Place<'_>> {
        if let Some(_permit) = self.shared.try_acquire(address, 1) {
            return Some(Place::Shared { _permit });
        }
        let mut holders = self.spare_holders.lock();
        (holders.len() < SPARE_PLACES && holders.insert(address.clone()))
            .then(|| Place::Spare(self, address.clone()))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if let Place::Spare(places, address) = self {
            places.spare_holders.lock().remove(address);
        }
    }
}

pub(super) fn routes(service: Arc<dyn Service>) -> Router {
    let redemptions = FairPool::new(match service.status().role {
        NodeRole::Cache => REDEMPTIONS_PER_ADDRESS_MAX,
        _ => REDEMPTIONS_PER_ADDRESS_AT_REPLICA_MAX,
    });
    Router::new()
        .route("/v1/token/exchange", post(exchange))
        .route(SignInRequest::ROUTE, post(binary_step))
        .route("/sign-in/step", post(step_of_web_view))
        .with_state(Arc::new(SignInPool { service, places: Places::new(), redemptions }))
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
        let _place = self.places.try_take(&address).ok_or_else(busy)?;
        let request = decode(read(body).await?)?;
        let late = |_| Error::unavailable("the sign-in took too long; try again");
        let step = async {
            // The waiting address that holds the least is served first.
            let _redemption = match request {
                SignInRequest::Finish { .. } => Some(self.redemptions.acquire(&address, 1).await),
                _ => None,
            };
            self.service.sign_in(request).await
        };
        let reply = timeout(STEP_TIMEOUT, step).await.map_err(late)??;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_gets_a_place_although_a_thousand_others_hold_all_that_they_can() {
        let (places, mut held) = (Places::new(), Vec::new());
        for number in 0..1000 {
            held.extend(std::iter::from_fn(|| places.try_take(&number.to_string().into())));
        }
        for _ in 0..2 {
            assert!(places.try_take(&"newcomer".into()).is_some());
        }
    }
}
