//! From having a floor to being fit to answer clients.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::Session;
use crate::guard::floor_from_repeated_survey;
use crate::node::{Node, Route};
use crate::peer::{Lane, LeaderRequest, Request, Response};
use crate::route::ask_leader;
use crate::types::is_voter;
use crate::{Error, Role};

pub(super) const WORKING_DISK: &str = "its disk to catch up with the log; check that disk";

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const RESURVEY_INTERVAL: Duration = Duration::from_secs(1);
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns once this replica is the voter of its name, and has applied an entry newer than its
/// start. That covers all that it may have shown to a client before.
pub(super) async fn catch_up(session: &Session, node: &Node) {
    loop {
        let awaited = match try_to_catch_up(session, node).await {
            Ok(true) => return,
            Ok(false) => "the leader's log or snapshot, or its record in the blob store".to_owned(),
            Err(Error::Refused(awaited)) => awaited,
            Err(_) => "a leader".to_owned(),
        };
        let has_state = session.disk.progress.applied().is_some();
        node.wait_as(if has_state { Role::Recovering } else { Role::Rebuilding }, awaited);
        sleep(RETRY_PAUSE).await;
    }
}

async fn try_to_catch_up(session: &Session, node: &Node) -> Result<bool, Error> {
    let disk = &session.disk;
    let Response::Done = find_and_ask_leader(node, session.join_request(node)).await? else {
        return Ok(false);
    };
    if session.owes_first_record(node) {
        return Err(Error::Refused("the blob store to record that it has started".into()));
    }
    let marker = ask_leader(node, LeaderRequest::Marker).await?.position()?;
    let applied = timeout(CATCH_UP_TIMEOUT, disk.progress.wait_until_applied(marker)).await;
    Ok(applied.is_ok() && is_voter(&disk.membership(), disk.id))
}

/// Whether the other replicas have a leader that does not count this one as a voter. Nobody tells a
/// replica that it was removed or replaced. It only stops hearing from the leader.
pub(super) async fn is_left_out(session: &Session, node: &Node) -> bool {
    if *node.route.borrow() != Route::CutOff {
        return false;
    }
    let answer = timeout(MEMBERSHIP_TIMEOUT, find_and_ask_leader(node, session.join_request(node)));
    matches!(answer.await, Ok(Ok(Response::StillLearning) | Err(Error::Refused(_))))
}

/// A replica that is not yet a member hears from no leader, so it has to ask around.
async fn find_and_ask_leader(node: &Node, request: LeaderRequest) -> Result<Response, Error> {
    let mut routes = node.route.subscribe();
    if !routes.borrow().has_leader() {
        let request = Request::Leader(request.clone());
        let mut answers: FuturesUnordered<_> = (node.peer_addresses().iter())
            .map(|address| node.peers.call(address, Lane::Control, &request))
            .collect();
        loop {
            tokio::select! {
                biased;
                _ = routes.wait_for(|route| route.has_leader()) => break,
                answer = answers.next() => match answer {
                    Some(Err(Error::Unavailable(_))) => {}
                    Some(answer) => return answer,
                    None => return Err(Error::unavailable("no peer leads")),
                },
            }
        }
    }
    ask_leader(node, request).await
}

/// A surveyed floor may rest on an entry that was never committed and has since been lost with
/// its only holder. No candidate could then reach it. Any later survey is as good a floor.
///
/// A disk that names one voter keeps its floor, because a survey from that disk may ask nobody.
pub(super) async fn refresh_floor(session: &Session, node: &Node) -> Infallible {
    loop {
        sleep(RESURVEY_INTERVAL).await;
        if !session.may_campaign()
            && session.disk.membership().voter_ids().count() > 1
            && !node.route.borrow().has_leader()
            && let Some(surveyed) = floor_from_repeated_survey(node, &session.disk).await
        {
            let mut floor = session.floor.lock();
            floor.log = floor.log.min(surveyed.log);
        }
    }
}
