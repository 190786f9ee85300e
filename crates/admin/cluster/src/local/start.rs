//! Starts the nodes that are not running, and waits until the cluster would accept a land.

use std::fs;
use std::process::Child;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use trunkline_client::Client;
use trunkline_protocol::{Freshness, Status};

use super::{ports, process};
use crate::bootstrap::{bootstrap, needs_bootstrap};
use crate::error::{ClusterError, Result};
use crate::folder::bootstrap_files::remove_bootstrap_files;
use crate::folder::{ClusterFolder, NodeFolder};

/// After this time a quorum is enough, so a paused or recovering node does not block the start.
const EVERY_NODE_WAIT: Duration = Duration::from_secs(10);
/// The wait starts again whenever a replica gets further with its trees.
const QUORUM_WAIT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// The outcome of [`start`].
pub struct StartedNodes {
    /// The processes that were started.
    pub processes: Vec<Child>,
    /// The names of the nodes that are not ready yet, although the cluster accepts lands.
    pub not_ready: Vec<String>,
}

/// Starts the nodes that are not running, and waits until the cluster would accept a land.
///
/// The nodes keep running even if the wait fails. `on_progress` is told what is being waited for.
pub async fn start(cluster: &ClusterFolder, on_progress: &dyn Fn(String)) -> Result<StartedNodes> {
    let nodes = cluster.nodes();
    nodes.iter().filter(|node| !super::is_running(node)).try_for_each(check_startable)?;
    let new = nodes.iter().filter(|node| needs_bootstrap(&node.config(), &node.data_dir));
    bootstrap(new.map(NodeFolder::config).collect(), on_progress).await?;
    let client = cluster.client()?;
    let mut children = Vec::from_iter(nodes.iter().map(|_| None));
    // A new cluster gets `cluster.json` only once it is ready. An existing file lists old pids, so
    // it is rewritten as soon as all nodes run.
    let (began, mut is_stale) = (Instant::now(), super::is_local(cluster));
    let mut patience = Patience::new(began);
    loop {
        // This runs in every round, because a node that was just killed can seem alive at first.
        nodes.iter().zip(&mut children).try_for_each(|(node, child)| keep_started(node, child))?;
        if is_stale && nodes.iter().all(super::is_running) {
            super::publish(cluster)?;
            is_stale = false;
        }
        let ready = join_all(nodes.iter().map(|node| is_ready(&client, node))).await;
        let unready = nodes.iter().zip(&ready).filter(|(_, is_ready)| !**is_ready);
        let not_ready = Vec::from_iter(unready.map(|(node, _)| node.name.clone()));
        let entry_is_ready = || {
            let entries = cluster.description.client_url();
            nodes
                .iter()
                .zip(&ready)
                .any(|(n, ready)| *ready && entries.split(',').any(|url| url == n.url))
        };
        if not_ready.is_empty() || began.elapsed() > EVERY_NODE_WAIT && entry_is_ready() {
            remove_bootstrap_files(cluster)?;
            super::note_restart(cluster, &[])?;
            super::revoke_removed_nodes(cluster).await?;
            cluster.audit_founding_tokens(true).await.ok();
            cluster.audit_added_nodes().await;
            return Ok(StartedNodes {
                processes: children.into_iter().flatten().collect(),
                not_ready,
            });
        }
        // After a restore, the regional caches wait for a replica to derive the head's tree.
        let statuses = join_all(nodes.iter().map(|node| status_of(&client, node))).await;
        let deriving = statuses
            .iter()
            .flatten()
            .filter_map(|status| Some((status.derived_through?.0, status.head.0)));
        let furthest = deriving.max();
        if patience.is_over(Instant::now(), furthest.map(|(land, _)| land)) {
            let unready = nodes.iter().zip(&ready).filter(|(_, is_ready)| !**is_ready);
            let reasons = join_all(unready.map(|(node, _)| why_unready(&client, node))).await;
            let reason = format!("the cluster runs, but is not ready: {}", reasons.join("; "));
            return Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() });
        }
        on_progress(match furthest {
            Some((land, head)) => format!("deriving trees, at land {land} of {head}"),
            None => format!("waiting for {}", not_ready.join(", ")),
        });
        sleep(POLL).await;
    }
}

/// Ends a wait once nothing has moved for [`QUORUM_WAIT`].
struct Patience {
    moved_at: Instant,
    /// The highest land that a replica has reported. Starting over is no progress.
    furthest: Option<u64>,
}

impl Patience {
    fn new(now: Instant) -> Self {
        Patience { moved_at: now, furthest: None }
    }

    fn is_over(&mut self, now: Instant, derived_through: Option<u64>) -> bool {
        if derived_through > self.furthest {
            (self.moved_at, self.furthest) = (now, derived_through);
        }
        now - self.moved_at > QUORUM_WAIT
    }
}

pub async fn status_of(client: &Client, node: &NodeFolder) -> Option<Status> {
    timeout(PROBE_TIMEOUT, async { client.only(&node.url)?.status().await }).await.ok()?.ok()
}

/// Waits for as long as a starting node may take to answer, whether or not it gets ready.
pub(super) async fn wait_for_answer(client: &Client, node: &NodeFolder) {
    let deadline = Instant::now() + QUORUM_WAIT;
    while super::is_running(node)
        && Instant::now() < deadline
        && status_of(client, node).await.is_none()
    {
        sleep(POLL).await;
    }
}

/// Asks the node what it is waiting for.
async fn why_unready(client: &Client, node: &NodeFolder) -> String {
    let Some(status) = status_of(client, node).await else {
        return format!("{} does not answer", node.name);
    };
    format!("{} is waiting for {}", node.name, status.waiting_for.as_deref().unwrap_or("a quorum"))
}

/// Fails if the node belongs on another machine, or one of its ports is taken.
pub fn check_startable(node: &NodeFolder) -> Result {
    if !node.host.is_loopback() {
        return Err(ClusterError::RemoteNode(node.name.clone()));
    }
    node.ports.iter().try_for_each(|port| ports::ensure_freed(*port))
}

/// Starts the node if it is not running. If the started process has exited, fails with its error.
fn keep_started(node: &NodeFolder, child: &mut Option<Child>) -> Result {
    if super::is_running(node) {
        return Ok(());
    }
    match child {
        None => *child = Some(process::start(node)?),
        Some(child) => {
            if let Some(status) = child.try_wait()? {
                let log = fs::read(node.log()).unwrap_or_default();
                let log = String::from_utf8_lossy(&log);
                let reason =
                    log.rsplit_once("Error: ").map_or("", |(_, error)| error.trim()).into();
                let (name, log) = (node.name.clone(), node.log());
                return Err(ClusterError::NodeExited { name, status, reason, log });
            }
        }
    }
    Ok(())
}

/// Stops one node if it runs, starts it, and waits until it serves.
pub async fn restart(cluster: &ClusterFolder, node: &NodeFolder) -> Result {
    process::stop(&[node])?;
    check_startable(node)?;
    let (client, deadline, mut child) = (cluster.client()?, Instant::now() + QUORUM_WAIT, None);
    loop {
        keep_started(node, &mut child)?;
        if is_ready(&client, node).await {
            return Ok(());
        }
        if Instant::now() > deadline {
            let reason = format!("started, but not ready: {}", why_unready(&client, node).await);
            return Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() });
        }
        sleep(POLL).await;
    }
}

/// Starts these nodes, and waits only until their processes run.
pub async fn launch(nodes: &[NodeFolder]) -> Result {
    for node in nodes {
        check_startable(node)?;
        let mut child = None;
        while !super::is_running(node) {
            keep_started(node, &mut child)?;
            sleep(POLL).await;
        }
    }
    Ok(())
}

/// Whether a land through this node would succeed. A quorum read takes the same path as a land.
pub async fn is_ready(client: &Client, node: &NodeFolder) -> bool {
    let probe = async {
        let Ok(alone) = client.only(&node.url) else { return false };
        // If the folder's token is revoked or expired, the health check alone decides.
        let is_answer = |error: trunkline_protocol::Error| !error.is_retryable();
        client.is_healthy(&node.url).await
            && alone.head(Freshness::Confirmed).await.err().is_none_or(is_answer)
    };
    timeout(PROBE_TIMEOUT, probe).await.unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_lasts_for_as_long_as_derivation_gets_further() {
        let began = Instant::now();
        let after = |seconds| began + Duration::from_secs(seconds);
        assert!(Patience::new(began).is_over(after(61), None));

        let mut patience = Patience::new(began);
        assert!((1..=20).all(|step| !patience.is_over(after(50 * step), Some(step))));
        assert!(!patience.is_over(after(1_030), Some(3)));
        assert!(!patience.is_over(after(1_060), None));
        assert!(patience.is_over(after(1_061), Some(20)));
    }
}
