//! Gets a request to whoever leads, and again when that changes.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Error;
use crate::node::{Node, Route};
use crate::peer::{Lane, LeaderRequest, Request, Response};

const RESEND_PAUSE: Duration = Duration::from_millis(20);

pub(crate) async fn ask_leader(node: &Node, request: LeaderRequest) -> Result<Response, Error> {
    ask_leader_within(node, request, node.config.request_timeout).await
}

/// A request in flight to a leader that is then replaced is sent again, without waiting for it.
pub(crate) async fn ask_leader_within(
    node: &Node,
    request: LeaderRequest,
    patience: Duration,
) -> Result<Response, Error> {
    let mut routes = node.route.subscribe();
    let attempts = async {
        loop {
            let route = routes.borrow_and_update().clone();
            if route == Route::CutOff {
                return Err(Error::unavailable("this replica cannot reach a majority"));
            }
            if cannot_call_leader(node) {
                return Err(Error::unavailable("this replica cannot call the leader"));
            }
            tokio::select! {
                biased;
                outcome = ask_until_answered(node, &route, &request) => return outcome,
                _ = routes.changed() => {}
            }
        }
    };
    let outcome = timeout(patience, attempts).await;
    outcome.unwrap_or_else(|_| Err(Error::unavailable("no majority answered in time")))
}

pub(crate) fn cannot_call_leader(node: &Node) -> bool {
    let Route::Via { term, .. } = *node.route.borrow() else { return false };
    node.session().is_ok_and(|session| session.cannot_call_leader_of(term))
}

async fn ask_until_answered(
    node: &Node,
    route: &Route,
    request: &LeaderRequest,
) -> Result<Response, Error> {
    loop {
        let outcome = match route {
            Route::Here { .. } => node.lead(request.clone()).await,
            Route::Via { leader, .. } => {
                let is_bulky = matches!(request, LeaderRequest::Propose(_));
                let lane = if is_bulky { Lane::Proposals } else { Lane::Control };
                node.peers.call(&leader.address, lane, &Request::Leader(request.clone())).await
            }
            Route::Electing | Route::CutOff => std::future::pending().await,
        };
        match outcome {
            Err(Error::Unavailable(_)) => sleep(RESEND_PAUSE).await,
            outcome => return outcome,
        }
    }
}
