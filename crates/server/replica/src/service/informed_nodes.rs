//! Tells when no node can serve a revoked token any longer.
//!
//! Each replica and each regional cache confirms the revocations in the log, when it starts and
//! whenever they change. A node that has not confirmed may be cut off, and serves until its lease ends.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trunkline_protocol::{AdminReply, Caller, Error, Result, Revocations};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, StateInfo, TokenId, informed_nodes};

use super::{Replica, disk_error};
use crate::feature_level::BASE_LEVEL;
use crate::state::token_id;

/// A connected node confirms within a few tenths of a second.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// A caller who has revoked their own token must get the answer before their connection is closed.
const REVOKED_CALLER_WAIT: Duration = Duration::from_millis(500);
pub(super) const REPLICA_PREFIX: &str = "replica:";

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

fn replica_name(name: &str) -> String {
    format!("{REPLICA_PREFIX}{name}")
}

/// A replica has no token, and no revocation reaches this serial.
pub(super) fn own_token(replica: &Replica) -> TokenId {
    TokenId::new(replica_name(&replica.name), u64::MAX)
}

/// A replica that has been removed keeps its row, and one that was just added has none yet.
pub(super) fn match_members<T: Default>(replica: &Replica, rows: &mut BTreeMap<String, T>) {
    let members = replica.log.members().into_iter();
    let members = Vec::from_iter(members.map(|status| replica_name(&status.member.name)));
    rows.retain(|name, _| !name.starts_with(REPLICA_PREFIX) || members.contains(name));
    members.into_iter().for_each(|name| _ = rows.entry(name).or_default());
}

/// Confirms the revocations for this replica. Runs for as long as it is polled.
pub(super) async fn keep_confirming(replica: Replica) {
    let mut confirmed = 0;
    loop {
        let is_due = move |info: &StateInfo| info.revocations_version > confirmed;
        let version = replica.state.reach(is_due).await.revocations_version;
        match record(&replica, own_token(&replica), version).await {
            Ok(()) => confirmed = version,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Records a regional cache's confirmation, and tells whether the cache knows all that this replica
/// knows. After either answer, revocations wait for that cache.
pub(super) async fn confirm(
    replica: &Replica,
    caller: &Caller,
    known: &Revocations,
) -> Result<bool> {
    if !caller.grant.is_regional_cache() {
        return Err(Error::forbidden("only a regional cache confirms revocations"));
    }
    let progress = replica.state.progress();
    let is_current = progress.revocations.0.iter().all(|(name, serial)| known.voids(name, *serial))
        && known.1.includes(&progress.revocations.1);
    // This writes nothing for a cache that the log knows, so such a cache restarts without a majority.
    record(replica, token_id(caller), 0).await?;
    let version = progress.info.revocations_version;
    Ok(is_current && record(replica, token_id(caller), version).await.is_ok())
}

async fn record(replica: &Replica, token: TokenId, version: u64) -> Result<()> {
    let recorded = replica.state.read(|live| informed_nodes(live)).await.map_err(disk_error)?;
    if recorded.get(&token.name) < Some(&version) {
        let cache_level = Some(BASE_LEVEL);
        replica.propose(Command::RecordInformed { token, version, cache_level }.encode()).await?;
    }
    Ok(())
}

/// Waits briefly for every node to confirm this version, and names those that have not.
pub(super) async fn list_uninformed(
    replica: &Replica,
    context: &RequestContext,
    version: u64,
) -> Result<AdminReply> {
    let deadline = match context.token.check_revocation(&replica.state.progress().revocations) {
        Ok(()) => Instant::now() + CONFIRMATION_WAIT,
        Err(_) => Instant::now() + REVOKED_CALLER_WAIT,
    };
    loop {
        let mut recorded =
            replica.state.read(|live| informed_nodes(live)).await.map_err(disk_error)?;
        match_members(replica, &mut recorded);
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
