//! Tells when no node can serve a revoked token any longer.
//!
//! Each replica and each regional cache confirms the revocations in the log, when it starts and
//! whenever they change. A node that has not confirmed may be cut off, and serves until its lease ends.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trunkline_protocol::{AdminReply, Caller, Error, Result, Revocations};
use trunkline_state::{Command, INFORMED_NODES_FEATURE_LEVEL, StateInfo, TokenId, informed_nodes};

use super::{Replica, disk_error};
use crate::state::token_id;

/// A connected node confirms within a few tenths of a second.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

fn replica_name(name: &str) -> String {
    format!("replica:{name}")
}

/// Confirms the revocations for this replica. Runs for as long as it is polled.
pub(super) async fn keep_confirming(replica: Replica) {
    let mut confirmed = 0;
    loop {
        let is_due = move |info: &StateInfo| {
            info.feature_level >= INFORMED_NODES_FEATURE_LEVEL
                && info.revocations_version > confirmed
        };
        let version = replica.state.reach(is_due).await.revocations_version;
        // A replica has no token, and no revocation reaches this serial.
        let token = TokenId::new(replica_name(&replica.name), u64::MAX);
        match record(&replica, token, version).await {
            Ok(()) => confirmed = version,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Records a regional cache's confirmation, if the cache knows all that this replica knows.
pub(super) async fn confirm(
    replica: &Replica,
    caller: &Caller,
    known: &Revocations,
) -> Result<bool> {
    if !caller.grant.is_regional_cache() {
        return Err(Error::forbidden("only a regional cache confirms revocations"));
    }
    let progress = replica.state.progress();
    let is_current = progress.revocations.0.iter().all(|(name, serial)| known.voids(name, *serial));
    if !is_current || progress.info.feature_level < INFORMED_NODES_FEATURE_LEVEL {
        return Ok(false);
    }
    record(replica, token_id(caller), progress.info.revocations_version).await.map(|()| true)
}

async fn record(replica: &Replica, token: TokenId, version: u64) -> Result<()> {
    let recorded = replica.state.read(|live| informed_nodes(live)).await.map_err(disk_error)?;
    if recorded.get(&token.name) < Some(&version) {
        replica.propose(Command::RecordInformed { token, version }.encode()).await?;
    }
    Ok(())
}

/// Waits briefly for every node to confirm this version, and names those that have not.
pub(super) async fn list_uninformed(replica: &Replica, version: u64) -> Result<AdminReply> {
    if replica.state.info().feature_level < INFORMED_NODES_FEATURE_LEVEL {
        return Ok(AdminReply::Done);
    }
    let deadline = Instant::now() + CONFIRMATION_WAIT;
    loop {
        let mut recorded =
            replica.state.read(|live| informed_nodes(live)).await.map_err(disk_error)?;
        let members = Vec::from_iter(
            replica.log.members().into_iter().map(|status| replica_name(&status.member.name)),
        );
        // A replica that has been removed keeps its row, and one that was just added has none yet.
        recorded.retain(|name, _| !name.starts_with(&replica_name("")) || members.contains(name));
        members.into_iter().for_each(|name| _ = recorded.entry(name).or_default());
        recorded.retain(|_, confirmed| *confirmed < version);
        if recorded.is_empty() || Instant::now() >= deadline {
            return Ok(AdminReply::UninformedNodes {
                version,
                names: recorded.into_keys().collect(),
            });
        }
        sleep(CHECK_INTERVAL).await;
    }
}
