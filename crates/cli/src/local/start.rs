//! Starts the nodes that are not running, and waits until the cluster would accept a land.

use std::fs;
use std::process::Child;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use trunkline_client::Client;
use trunkline_protocol::Freshness;

use super::{ports, process};
use crate::error::{CommandError, Result};
use crate::plan::{self, NodeFolder, Plan};
use crate::ui::Ui;

/// After this, a quorum is enough, and nodes that are paused or catching up are not waited for.
const EVERY_NODE_WAIT: Duration = Duration::from_secs(10);
const QUORUM_WAIT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);

/// Gives the processes that it started. They are left running even if the wait fails.
pub async fn start(plan: &Plan, ui: &Ui) -> Result<Vec<Child>> {
    let nodes = plan.nodes();
    nodes.iter().filter(|node| !super::is_running(node)).try_for_each(check_startable)?;
    let progress = ui.progress("Starting", None);
    for node in nodes.iter().filter(|node| plan::is_unfounded(&node.config(), &node.data_dir)) {
        progress.set_message(format!("creating the data of {}", node.name));
        plan::found(&node.config()).await?;
    }
    let client = plan.client()?;
    let mut children = Vec::from_iter(nodes.iter().map(|_| None));
    // A new cluster gets its manifest only once it is ready; an old one's must not stay stale.
    let (began, mut is_stale) = (Instant::now(), super::is_local(plan));
    loop {
        // A node that was killed just before `up` began may have seemed alive in the last round.
        nodes.iter().zip(&mut children).try_for_each(|(node, child)| keep_started(node, child))?;
        if is_stale && nodes.iter().all(super::is_running) {
            super::publish(plan)?;
            is_stale = false;
        }
        let ready = join_all(nodes.iter().map(|node| is_ready(&client, node))).await;
        let unready = nodes.iter().zip(&ready).filter(|(_, is_ready)| !**is_ready);
        let unready = Vec::from_iter(unready.map(|(node, _)| &*node.name)).join(", ");
        let entry_is_ready = || {
            let entries = plan.description.client_url();
            nodes
                .iter()
                .zip(&ready)
                .any(|(n, ready)| *ready && entries.split(',').any(|url| url == n.url))
        };
        if unready.is_empty() || began.elapsed() > EVERY_NODE_WAIT && entry_is_ready() {
            if !unready.is_empty() {
                progress.suspend(|| ui.note(format!("Not ready yet: {unready}.")));
            }
            plan::withdraw_tickets(plan)?;
            return Ok(children.into_iter().flatten().collect());
        }
        if began.elapsed() > QUORUM_WAIT {
            let unready = nodes.iter().zip(&ready).filter(|(_, is_ready)| !**is_ready);
            let reasons = join_all(unready.map(|(node, _)| why_unready(&client, node))).await;
            let message = format!("the cluster runs, but is not ready: {}", reasons.join("; "));
            return Err(CommandError::from(trunkline_protocol::Error::unavailable(message)).hint(
                format!(
                    "`trunkline cluster status --dir {}` shows how it goes on",
                    plan.dir.display()
                ),
            ));
        }
        progress.set_message(format!("waiting for {unready}"));
        sleep(POLL).await;
    }
}

/// In the node's own words, if it has any.
async fn why_unready(client: &Client, node: &NodeFolder) -> String {
    let status = timeout(PROBE_TIMEOUT, async { client.only(&node.url)?.status().await }).await;
    let Ok(Ok(status)) = status else { return format!("{} does not answer", node.name) };
    format!("{} is waiting for {}", node.name, status.waiting_for.as_deref().unwrap_or("a quorum"))
}

/// Fails if the node belongs on another machine, or one of its ports is taken.
pub fn check_startable(node: &NodeFolder) -> Result {
    if !node.host.is_loopback() {
        return Err(CommandError::usage(format!("{} is on another machine", node.name)).hint(
            "prepare such a cluster with `trunkline init`, and run `trunkline serve` there",
        ));
    }
    node.ports.iter().try_for_each(|port| ports::ensure_freed(*port))
}

/// Starts a node that is not running, once. If it then exits, its log says why.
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
                let last_words = log.rsplit_once("Error: ").map_or("", |(_, words)| words.trim());
                let message = format!("{} stopped at once ({status}): {last_words}", node.name);
                return Err(
                    CommandError::failed(message).hint(format!("see {}", node.log().display()))
                );
            }
        }
    }
    Ok(())
}

/// Stops one node if it runs, starts it, and waits until it serves.
pub async fn restart(plan: &Plan, node: &NodeFolder) -> Result {
    process::stop(&[node])?;
    check_startable(node)?;
    let (client, deadline, mut child) = (plan.client()?, Instant::now() + QUORUM_WAIT, None);
    loop {
        keep_started(node, &mut child)?;
        if is_ready(&client, node).await {
            return Ok(());
        }
        if Instant::now() > deadline {
            let message = format!("started, but not ready: {}", why_unready(&client, node).await);
            return Err(CommandError::from(trunkline_protocol::Error::unavailable(message))
                .hint("see `trunkline cluster status`"));
        }
        sleep(POLL).await;
    }
}

/// A head that a quorum confirms through this node shows that a land would go through it too.
pub async fn is_ready(client: &Client, node: &NodeFolder) -> bool {
    let probe = async {
        let Ok(alone) = client.only(&node.url) else { return false };
        // A refusal means that the first token has been revoked or has expired. Health must do then.
        let is_answer = |error: trunkline_protocol::Error| !error.is_retryable();
        client.is_healthy(&node.url).await
            && alone.head(Freshness::Confirmed).await.err().is_none_or(is_answer)
    };
    timeout(PROBE_TIMEOUT, probe).await.unwrap_or(false)
}
