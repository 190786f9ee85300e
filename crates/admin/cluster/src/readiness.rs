//! Whether a cluster can spare the replica that a change would stop or replace.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use trunkline_auth::NodeKind;

use crate::disks::Disks;
use crate::error::{ClusterError, Result};
use crate::folder::{ClusterFolder, NodeFolder};
use crate::local;

/// One probe can fail on a healthy replica, if its machine is busy or an election is under way.
const READY_WAIT: Duration = Duration::from_secs(10);
const PROBE_PAUSE: Duration = Duration::from_millis(100);

/// How a replica can be replaced without a loss.
pub(crate) enum Replacement {
    /// The other voters are a majority without it.
    StopOldFirst,
    /// They are a majority only with it, so its old machine must run until the new one has its vote.
    StopOldLast,
    /// There is no leader, and the others wait for an answer from the disks with these ids.
    OfLostDisks(Vec<u64>),
}

/// The names of the replicas through which a land would succeed.
pub(crate) async fn ready_replicas(cluster: &ClusterFolder) -> Result<BTreeSet<String>> {
    let (client, mut replicas) = (cluster.client()?, cluster.nodes());
    replicas.retain(|node| node.kind == NodeKind::Replica);
    let answers = join_all(replicas.iter().map(|node| local::is_ready(&client, node))).await;
    let ready = replicas.into_iter().zip(answers).filter(|(_, is_ready)| *is_ready);
    Ok(ready.map(|(node, _)| node.name).collect())
}

/// With fewer than three replicas a restart is a short outage, which the operator has accepted.
pub(crate) async fn require_all_ready(cluster: &ClusterFolder) -> Result {
    let all = BTreeSet::from_iter(cluster.description.replicas.iter().map(|it| it.name.clone()));
    require_ready(cluster, None, &all, all.len()).await
}

/// Finds a way to put `successor` in the place of the replica of its name.
pub(crate) async fn plan_replacement(
    cluster: &ClusterFolder,
    successor: &NodeFolder,
) -> Result<Replacement> {
    let (name, disks) = (&successor.name, Disks::ask(cluster).await?);
    let mut others = voters(cluster, &disks);
    let majority = others.len() / 2 + 1;
    others.remove(name);
    let refusal = match require_ready(cluster, Some(disks), &others, majority).await {
        Ok(()) => return Ok(Replacement::StopOldFirst),
        // A local replica has one folder, so its old disk cannot run beside the new one.
        Err(refusal) if local::is_local(cluster) => return Err(refusal),
        Err(refusal) => refusal,
    };
    let (disks, ready) = (Disks::ask(cluster).await?, ready_replicas(cluster).await?);
    if !ready.is_empty() {
        // After an earlier run of the command, only the peers know where the old machine is.
        let new_address = successor.host.with_port(successor.ports[1]);
        let mut peers = disks.details().flat_map(|details| &details.running_peers);
        let runs_elsewhere = peers.any(|(peer, address)| peer == name && *address != new_address)
            || ready.contains(name)
                && cluster.node(name).is_some_and(|old| old.host != successor.host);
        return if runs_elsewhere { Ok(Replacement::StopOldLast) } else { Err(refusal) };
    }
    let with_data = disks.answers().filter(|(_, disk)| disk.position.is_some());
    let with_data = BTreeSet::from_iter(with_data.map(|(name, _)| name.to_owned()));
    let members = disks.details().flat_map(|details| &details.members);
    let lost = BTreeSet::from_iter(members.filter(|it| it.name == *name).map(|it| it.id));
    let is_intact = with_data.contains(name) && !disks.is_unfinished_successor(name);
    if is_intact || (&with_data & &others).len() < majority || lost.is_empty() {
        return Err(refusal);
    }
    match disks.unheard_replica(cluster) {
        Some(reason) => Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() }),
        None => Ok(Replacement::OfLostDisks(lost.into_iter().collect())),
    }
}

/// The voters that the most complete disk names. If no disk tells, every replica counts as one.
fn voters(cluster: &ClusterFolder, disks: &Disks) -> BTreeSet<String> {
    match disks.best().and_then(|(_, disk)| disk.details.as_ref()) {
        Some(details) if !details.members.is_empty() => {
            details.members.iter().filter(|it| it.is_voter).map(|it| it.name.clone()).collect()
        }
        _ => cluster.description.replicas.iter().map(|it| it.name.clone()).collect(),
    }
}

/// Waits until `needed` of these replicas are ready and can write. `disks` are their latest answers.
async fn require_ready(
    cluster: &ClusterFolder,
    mut disks: Option<Disks>,
    among: &BTreeSet<String>,
    needed: usize,
) -> Result {
    let deadline = Instant::now() + READY_WAIT;
    loop {
        let ready = &ready_replicas(cluster).await? & among;
        let mut reason = format!(
            "this needs {needed} other replicas that are ready, and there are {}",
            ready.len()
        );
        if ready.len() >= needed {
            let disks = match disks.take() {
                Some(disks) => disks,
                None => Disks::ask(cluster).await?,
            };
            let hanging = Vec::from_iter(ready.iter().filter(|name| disks.is_hanging(name)));
            if ready.len() - hanging.len() >= needed {
                return Ok(());
            }
            reason = format!("this needs {}, whose disk finishes no write", hanging[0]);
        }
        if Instant::now() > deadline {
            return Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() });
        }
        sleep(PROBE_PAUSE).await;
    }
}
