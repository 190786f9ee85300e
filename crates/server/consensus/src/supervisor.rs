//! A replica's life: open the disk, pass the guard, run Raft, and start over after a fault.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::Role;
use crate::alarm::Fault;
use crate::disk::Disk;
use crate::guard;
use crate::lending;
use crate::node::{Node, Route, Stage};
use crate::peer::Floor;
use crate::session::Session;
use crate::succession;
use crate::types::ReplicaId;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Runs until the replica is stopped, beginning with what came of opening the disk.
pub(crate) async fn supervise(node: Arc<Node>, opened: io::Result<Option<Disk>>) {
    let _close_connections = node.has_stopped.clone().drop_guard();
    let mut next = opened.map_err(|error| Fault::from(&error));
    // What this process has promised, and under which id.
    let mut promised: Option<(ReplicaId, Floor)> = None;
    while !node.stop.is_cancelled() {
        let step = async {
            match next {
                Ok(Some(disk)) => Ok((disk, None)),
                Ok(None) => start_afresh(&node, "its disk is empty").await,
                Err(Fault::Damaged(cause)) => {
                    tracing::error!(cause, "this replica will be rebuilt from its peers");
                    metrics::counter!("trunkline_replica_rebuilds_total").increment(1);
                    start_afresh(&node, &cause).await
                }
                Err(Fault::Failed(cause)) => reopen(&node, &cause).await,
            }
        };
        let Some(step) = node.stop.run_until_cancelled(step).await else { break };
        next = Err(match step {
            Ok((disk, floor)) => {
                let remembered = promised.filter(|(id, _)| *id == disk.id).map(|(_, floor)| floor);
                let mut floor = floor.or(remembered);
                let fault = use_disk(&node, &disk, &mut floor).await;
                promised = floor.map(|floor| (disk.id, floor.raised_to(disk.log.written_floor())));
                fault
            }
            Err(error) => Fault::from(&error),
        });
    }
    node.set_stage(Stage::Closed);
    node.store.close().await;
    node.wait_as(Role::Stopped, "nothing");
}

/// What is there is dropped only once the others have shown that they can do without it.
async fn start_afresh(node: &Node, cause: &str) -> io::Result<(Disk, Option<Floor>)> {
    succession::note_earlier_disk(node).await?;
    node.set_stage(Stage::Empty);
    if let Some(disk) = succession::take_over(node).await? {
        return Ok((disk, None));
    }
    node.wait_as(Role::Rebuilding, format!("a leader to copy from, because {cause}"));
    let floor = guard::floor_from_marker(node).await;
    let disk = Disk::start_afresh(&node.config, &node.store, node.new_replica_id()).await?;
    succession::note_discarded_log(node).await?;
    Ok((disk, Some(floor)))
}

async fn reopen(node: &Node, cause: &str) -> io::Result<(Disk, Option<Floor>)> {
    node.set_stage(Stage::Closed);
    node.wait_as(Role::Failed, format!("its disk to work again: {cause}"));
    tokio::time::sleep(RETRY_PAUSE).await;
    match Disk::open(&node.config, &node.store, &*node.machine).await? {
        Some(disk) => Ok((disk, None)),
        None => start_afresh(node, "its disk is empty").await,
    }
}

/// Returns once nothing uses the disk any more. `floor` is then the last floor that the replica had.
async fn use_disk(node: &Arc<Node>, disk: &Disk, floor: &mut Option<Floor>) -> Fault {
    // The log may have lost entries that the owners of these tickets have acknowledged.
    node.held_standing_tickets.lock().clear();
    let writer = tokio::spawn(disk.log.clone().write_until_closed(node.config.log_cache_bytes));
    let fault = tokio::select! {
        biased;
        () = node.stop.cancelled() => Fault::Failed("the replica is stopping".into()),
        fault = disk.alarm.raised() => fault,
        Err(error) = run_sessions(node, disk, floor) => {
            disk.alarm.raise(&error);
            disk.alarm.raised().await
        }
    };
    match &fault {
        Fault::Damaged(cause) => node.wait_as(Role::Rebuilding, cause),
        Fault::Failed(_) => node.wait_as(Role::Recovering, "the log to close"),
    }
    if let Ok(session) = node.session() {
        *floor = Some(session.floor());
    }
    leave_raft(node, Stage::Closed).await;
    if let Some(floor) = floor.filter(|_| node.stop.is_cancelled()) {
        let floor = floor.raised_to(disk.log.written_floor());
        if let Err(cause) = guard::leave_ticket(node, disk, floor).await {
            tracing::warn!(%cause, "this replica cannot rejoin until another one that is down returns");
        }
    }
    disk.log.close();
    writer.await.ok();
    fault
}

async fn run_sessions(
    node: &Arc<Node>,
    disk: &Disk,
    last_floor: &mut Option<Floor>,
) -> io::Result<Infallible> {
    node.set_stage(Stage::Guarded(disk.clone()));
    let mut floor = match *last_floor {
        Some(floor) => floor,
        None => guard::find_floor(node, disk).await,
    };
    *last_floor = Some(floor);
    disk.log.set_ticket(None).await?;
    // The process remembers all that it promised, so a later session needs no guard.
    loop {
        *last_floor = Some(floor);
        let session = Session::start(node, disk.clone(), floor).await?;
        node.set_stage(Stage::Running(session.clone()));
        let lender = tokio::select! {
            biased;
            ending = session.run(node) => ending.map(|()| None)?,
            address = lending::find_lender(node, disk) => Some(address),
        };
        floor = session.floor();
        drop(session);
        leave_raft(node, Stage::Guarded(disk.clone())).await;
        if let Some(address) = lender {
            *last_floor = Some(floor);
            lending::borrow(node, disk, &address).await?;
        }
    }
}

async fn leave_raft(node: &Node, next: Stage) {
    node.set_route(Route::CutOff, 0);
    // The session stays in its place until it has stopped, in case this wait is given up.
    if let Ok(session) = node.session() {
        session.ended.cancel();
        session.raft.shutdown().await.ok();
    }
    node.set_stage(next);
    drop(node.machine_turn.lock().await);
}
