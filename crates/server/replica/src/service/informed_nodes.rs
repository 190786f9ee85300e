//! Tells when no node can serve a revoked token any longer.
//!
//! Each replica and each regional cache confirms the revocations in the log, when it starts and
//! whenever they change. A node that has not confirmed may be cut off, and serves until its lease ends.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trunkline_protocol::{AdminReply, Caller, Error, ErrorCode, Result, Revocations};
use trunkline_repo::RequestContext;
use trunkline_state::{
    AUTHORITY_FEATURE_LEVEL, Command, INFORMED_NODES_FEATURE_LEVEL, StateInfo, TokenId,
    cache_levels, informed_nodes,
};

use super::{Replica, disk_error};
use crate::state::token_id;

/// A connected node confirms within a few tenths of a second.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// A caller who has revoked their own token must get the answer before their connection is closed.
const REVOKED_CALLER_WAIT: Duration = Duration::from_millis(500);
/// A new cluster raises its feature level about a second after it starts.
const NEW_CLUSTER_WAIT: Duration = Duration::from_secs(3);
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
        let is_due = move |info: &StateInfo| {
            info.feature_level >= INFORMED_NODES_FEATURE_LEVEL
                && info.revocations_version > confirmed
        };
        let version = replica.state.reach(is_due).await.revocations_version;
        match record(&replica, own_token(&replica), version, None).await {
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
    cache_level: Option<u32>,
) -> Result<bool> {
    if !caller.grant.is_regional_cache() {
        return Err(Error::forbidden("only a regional cache confirms revocations"));
    }
    let can_record = replica.state.reach(|info| info.feature_level >= INFORMED_NODES_FEATURE_LEVEL);
    if timeout(NEW_CLUSTER_WAIT, can_record).await.is_err() {
        return Err(Error::new(ErrorCode::Unsupported, "the replicas are still being upgraded"));
    }
    let progress = replica.state.progress();
    let is_current = progress.revocations.0.iter().all(|(name, serial)| known.voids(name, *serial))
        && known.1.includes(&progress.revocations.1);
    let cache_level =
        cache_level.filter(|_| progress.info.feature_level >= AUTHORITY_FEATURE_LEVEL);
    // This writes nothing for a cache that the log knows, so such a cache restarts without a majority.
    record(replica, token_id(caller), 0, cache_level).await?;
    note_cache_level(replica, token_id(caller), cache_level).await?;
    let version = progress.info.revocations_version;
    Ok(is_current && record(replica, token_id(caller), version, cache_level).await.is_ok())
}

/// Records that a cache has changed its program. The cache does not wait for that, and says it again soon.
async fn note_cache_level(
    replica: &Replica,
    token: TokenId,
    cache_level: Option<u32>,
) -> Result<()> {
    let recorded = replica.state.read(|live| cache_levels(live)).await.map_err(disk_error)?;
    if recorded.get(&token.name).is_some_and(|level| *level != cache_level) {
        let (replica, command) =
            (replica.clone(), Command::RecordInformed { token, version: 0, cache_level });
        tokio::spawn(async move { replica.propose(command.encode()).await });
    }
    Ok(())
}

async fn record(
    replica: &Replica,
    token: TokenId,
    version: u64,
    cache_level: Option<u32>,
) -> Result<()> {
    let recorded = replica.state.read(|live| informed_nodes(live)).await.map_err(disk_error)?;
    if recorded.get(&token.name) < Some(&version) {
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
    if replica.state.info().feature_level < INFORMED_NODES_FEATURE_LEVEL {
        return Ok(AdminReply::Done);
    }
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
