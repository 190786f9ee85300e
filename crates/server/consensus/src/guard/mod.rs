//! The rollback guard: what a replica must learn before it takes part in Raft.
//!
//! Raft counts on a replica to remember two kinds of promise: the entries it acknowledged and the
//! terms it voted in. A disk may have been put back to an older copy, and nothing on it says so.
//! So after every start the replica stays silent until it has a [`Floor`] that is at least as
//! strict as any promise that it may have forgotten. From then on it
//!
//! - follows no leader of a term below the floor's, and votes in no term up to the floor's;
//! - votes for no log below the floor's, and so does not campaign while its own is.
//!
//! It gets a floor in one of four ways, whichever comes first.
//!
//! **A marker.** A leader commits a new entry at its request. The replica is silent, so the quorum
//! does not include it. Whatever it acknowledged before, if that is ever committed, lies before
//! the marker in that leader's log. An election that it voted in before cannot still be won in a
//! later term: the winner's quorum meets the marker's in a replica that would either have refused
//! the marker, or refuses the candidate for lacking it.
//!
//! **A survey**, when no leader can commit without it: see `survey`.
//!
//! **A ticket** from its own clean stop, when no survey can finish either: see `ticket`.
//!
//! **A standing ticket**, which does the same after a crash: see `standing`.
//!
//! A process that opens its disk again after a failure needs none, because it remembers its floor
//! and all that it has written since.
//!
//! An empty or damaged disk takes a new id, which has promised nothing, and needs a marker.

mod commits;
mod record;
mod repair;
pub(crate) mod standing;
mod survey;
mod ticket;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use commits::CommitRecorder;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
pub(crate) use record::Record;
pub use repair::DiskAge;
pub(crate) use repair::rewrite_record;
pub(crate) use survey::{SurveyBasis, floor_from_repeated_survey, note_introduction, report};
pub(crate) use ticket::{confirm_ticket, hold_ticket, leave_ticket};
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Disk;
use crate::node::Node;
use crate::peer::{Floor, Lane, LeaderRequest, Request, Response};
use crate::types::term_of;
use crate::{Member, Role};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const STEP_PATIENCE: Duration = Duration::from_secs(10);
/// A replica whose peers are where it expects them finds a leader sooner than this.
const RECORD_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const TICKETS: &str = "the blob store, whose folder `tickets/` it must list and write";

pub(crate) async fn find_floor(node: &Node, disk: &Disk) -> Floor {
    #[cfg(feature = "planted-bugs")]
    if node.config.skip_rollback_guard {
        return Floor::default();
    }
    let surveys = async {
        loop {
            let survey = async {
                let floor = survey::floor_from_survey(node, disk).await?;
                survey::require_whole_witness(node).await?;
                let voided = retry_step(node, TICKETS, || node.witness.void_tickets()).await;
                voided.map(|()| floor).map_err(|_| TICKETS.to_owned())
            };
            match survey.await {
                Ok(floor) => return floor,
                Err(awaited) => report_wait(node, &awaited),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        floor = floor_from_marker(node) => floor,
        floor = surveys => floor,
        floor = ticket::floor_from_ticket(node, disk) => floor,
        floor = standing::floor_from_standing_ticket(node, disk) => floor,
    }
}

/// Repeats one of a survey's requests to the witness for a while. If each failure began the survey
/// again, it would hardly ever finish with a store that fails often. A delay between two steps is no
/// worse than a pause of the process.
async fn retry_step<T, F: Future<Output = io::Result<T>>>(
    node: &Node,
    awaited: &str,
    step: impl Fn() -> F,
) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match step().await {
            Err(cause)
                if cause.kind() != ErrorKind::InvalidData && began.elapsed() < STEP_PATIENCE =>
            {
                if !node.status.borrow().role.is_ready() {
                    report_wait(node, awaited);
                }
                sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

fn report_wait(node: &Node, awaited: &str) {
    node.wait_as(Role::Recovering, format!("a leader, or else {awaited}"));
}

/// Keeps asking every peer, since any of them may lead. The answer comes on a connection of this
/// process, so the marker is known to be newer than its start.
pub(crate) async fn floor_from_marker(node: &Node) -> Floor {
    let ask_until_committed = |address: String| async move {
        loop {
            let request = Request::Leader(LeaderRequest::Marker);
            match node
                .peers
                .call(&address, Lane::Control, &request)
                .await
                .and_then(Response::position)
            {
                Ok(marker) => return Floor { term: term_of(&marker), log: Some(marker) },
                Err(error) => tracing::debug!(address, %error, "no marker"),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let mut asked = BTreeSet::new();
    let mut askers = FuturesUnordered::new();
    loop {
        let new_addresses =
            node.peer_addresses().into_iter().filter(|address| asked.insert(address.clone()));
        askers.extend(new_addresses.map(ask_until_committed));
        tokio::select! {
            biased;
            Some(floor) = askers.next() => return floor,
            () = sleep(RETRY_PAUSE) => {}
        }
    }
}

/// The leader may be a member that a replica has not heard of, if its disk is old or empty.
pub(crate) async fn look_for_members(node: Arc<Node>) {
    let until_unready = async || {
        node.status.subscribe().wait_for(|status| !status.role.is_ready()).await.ok();
    };
    let among_peers = async {
        loop {
            until_unready().await;
            join(survey::gather(&node), survey::introduce(&node)).await;
            sleep(RETRY_PAUSE * 5).await;
        }
    };
    // Every peer that this replica knows of may have moved.
    let with_witness = async {
        loop {
            until_unready().await;
            sleep(RECORD_LOOKUP_INTERVAL).await;
            if !node.route.borrow().has_leader() {
                read_recorded_addresses(&node).await;
            }
        }
    };
    join(among_peers, with_witness).await;
}

async fn read_recorded_addresses(node: &Node) {
    if let Ok(Some(newest)) = Record::newest(node, false).await {
        *node.recorded_addresses.lock() = newest.record.addresses;
    }
}

/// The other replicas that answer, wherever this replica or the witness has heard of one.
pub(crate) async fn running_peers(node: &Node) -> Vec<Member> {
    timeout(RECORD_LOOKUP_INTERVAL, read_recorded_addresses(node)).await.ok();
    survey::gather(node).await.into_iter().map(|report| report.member).collect()
}
