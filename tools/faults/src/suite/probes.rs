//! Calls that the suite makes when it knows what state the cluster is in.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures::future::{join_all, try_join_all};

use super::Attack;
use crate::change::Land;
use crate::load::Client;
use crate::record::Phase;
use crate::rig::Role;

/// More than a node's places for connections that have shown no token.
const STORM_WRITERS: usize = 2300;
const STORM_ATTEMPTS: usize = 60;

fn empty_land() -> Land {
    Land { id: format!("probe-{:x}", rand::random::<u64>()), base: 0, changes: Vec::new() }
}

impl Attack<'_> {
    pub(super) async fn expect_a_land(&mut self) -> Result<()> {
        let cache = self.shuffled(Role::Cache)[0];
        let (client, url) = (self.client.during(Phase::Healed), self.rig.nodes[cache].url());
        client.land(&url, &empty_land()).await.map(drop).map_err(|why| anyhow!("no land: {why:?}"))
    }

    /// Every writer must land, with the retries that the API asks of it.
    pub(super) async fn reconnect_storm(&mut self) -> Result<()> {
        let cache = self.shuffled(Role::Cache)[0];
        self.kill(&[cache]);
        self.rig.nodes[cache].start().await?;
        self.rig.wait_for(cache).await?;
        let url = &self.rig.nodes[cache].url();
        let connect_and_land = async |_| {
            let (writer, land) = (Client::new(&self.client.shared)?, empty_land());
            for _ in 0..STORM_ATTEMPTS {
                if writer.land(url, &land).await.is_ok() {
                    return Ok(());
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            bail!("a writer did not land in {STORM_ATTEMPTS} attempts")
        };
        try_join_all((0..STORM_WRITERS).map(connect_and_land)).await.map(drop)
    }

    /// These nodes have no majority. They must refuse what needs one, and go on reading at `known`.
    pub(super) async fn expect_refusals(&mut self, nodes: &[usize], known: Option<u64>) {
        let client = &self.client.during(Phase::NoMajority);
        let probes = nodes.iter().map(|index| self.rig.nodes[*index].url()).map(|url| async move {
            let land = empty_land();
            let _ = tokio::join!(client.land(&url, &land), client.head(&url, 0, true));
            if let Some(known) = known {
                read_some(client, &url, known).await;
            }
        });
        join_all(probes).await;
    }

    /// These nodes must land, and read both new and old numbers.
    pub(super) async fn expect_service(&mut self, nodes: &[usize]) {
        let client = &self.client.during(Phase::Healed);
        let probes = nodes.iter().map(|index| self.rig.nodes[*index].url()).map(|url| async move {
            if let Ok(seq) = client.land(&url, &empty_land()).await {
                read_some(client, &url, seq).await;
            }
        });
        join_all(probes).await;
    }
}

async fn read_some(client: &Client, url: &str, known: u64) {
    let _ = client.head(url, known, false).await;
    client.tree(url, known, "hot").await;
    for seq in (1..=known).rev().take(10).chain([known.div_ceil(2)]) {
        for path in client.changeset(url, seq).await {
            client.file(url, seq, &path).await;
        }
    }
}
