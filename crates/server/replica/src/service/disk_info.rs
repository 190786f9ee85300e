//! Tells an operator's command what this replica holds and whom it reaches. This needs no quorum.

use std::io;
use std::time::Duration;

use tokio::time::timeout;
use trunkline_consensus::{DiskPosition, MemberStatus, Witness};
use trunkline_protocol::{DiskDetails, DiskInfo, MemberDisk, Result};

use super::{Replica, log_error};
use crate::StoreWitness;

/// As long as the search for peers can take.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn describe(replica: &Replica) -> Result<DiskInfo> {
    let witness = StoreWitness::new(replica.store.clone(), replica.key.trunk());
    let write = timeout(STORE_TIMEOUT, replica.log.probe_log());
    // The survivor of a loss of data makes the same check before it founds the new trunk.
    let could_found_trunk = problem_of(async {
        replica.store.check_guards().await.map_err(io::Error::other)?;
        replica.stores.check_is_current().await.map_err(io::Error::other)?;
        witness.probe().await
    });
    let (peers, store_problem, write) =
        tokio::join!(replica.log.running_peers(), could_found_trunk, write);
    let position = replica.log.disk_position().map_err(log_error)?;
    let position = position.map(|DiskPosition { generation, last_entry }| {
        (generation as u64, last_entry.term, last_entry.index)
    });
    let member_disk = |MemberStatus { member, replica_id, is_voter, .. }| MemberDisk {
        name: member.name,
        id: replica_id,
        is_voter,
    };
    let details = DiskDetails {
        head: replica.state.info().head,
        members: replica.log.members().into_iter().map(member_disk).collect(),
        running_peers: peers.into_iter().map(|peer| (peer.name, peer.address)).collect(),
        store_problem,
        id: replica.log.replica_id(),
        is_hanging: write.is_err().then_some(true),
    };
    Ok(DiskInfo { has_leader: replica.knows_leader(), position, details: Some(details) })
}

/// Lists and reads each blob store, and tells why that fails, or why the store is not to be trusted.
pub(super) async fn check_stores(replica: &Replica) -> Option<String> {
    problem_of(async {
        // Any other request only says that one of two stores is down.
        replica.store.check_guards().await.map_err(io::Error::other)?;
        StoreWitness::new(replica.store.clone(), replica.key.trunk()).newest_position().await?;
        replica.stores.check_may_hold_only_copy().await.map_err(io::Error::other)
    })
    .await
}

async fn problem_of<T>(request: impl Future<Output = io::Result<T>>) -> Option<String> {
    match timeout(STORE_TIMEOUT, request).await {
        Ok(outcome) => outcome.err().map(|cause| cause.to_string()),
        Err(_) => Some(format!("there was no answer within {STORE_TIMEOUT:?}")),
    }
}
