//! Changes of the cluster's nodes, by the steps of `docs/operations.md`. Each ends where it began.

use anyhow::Result;

use super::Attack;
use crate::rig::Role;

impl Attack<'_> {
    pub(super) async fn change_replicas(&mut self) -> Result<()> {
        let spare = self.rig.members(Role::Replica).len();
        let moved = self.ranks().await?[rand::Rng::random_range(&mut self.random, 0..2)];
        self.add(spare).await?;
        self.remove(moved).await?;
        self.add(moved).await?;
        self.remove(spare).await?;
        self.restart_caches().await
    }

    pub(super) async fn change_caches(&mut self) -> Result<()> {
        let cache = self.shuffled(Role::Cache)[0];
        self.remove(cache).await?;
        self.restart_caches().await?;
        self.add(cache).await?;
        self.restart_caches().await
    }

    async fn add(&mut self, index: usize) -> Result<()> {
        let node = &self.rig.nodes[index];
        let (host, port) =
            (format!("--host={}", node.address), format!("--port={}", node.ports[0]));
        let (verb, more) = match node.role {
            Role::Replica => ("add-replica", format!("--peer-port={}", node.ports[1])),
            _ => ("add-cache", "--region=one".into()),
        };
        self.cluster(&[verb, &node.name, &host, &port, &more]).await?;
        self.rig.nodes[index].is_member = true;
        self.rig.start_members().await?;
        self.rig.wait_until_whole().await.map(drop)
    }

    async fn remove(&mut self, index: usize) -> Result<()> {
        let node = &self.rig.nodes[index];
        let verb = if node.role == Role::Replica { "remove-replica" } else { "drain-cache" };
        self.cluster(&[verb, &node.name]).await?;
        self.rig.nodes[index].is_member = false;
        // A node that has left may go on running for a while, and must do no harm.
        self.linger().await;
        self.wipe(&[index])
    }

    async fn restart_caches(&mut self) -> Result<()> {
        for cache in self.rig.members(Role::Cache) {
            self.restart(cache).await?;
        }
        Ok(())
    }

    async fn cluster(&self, arguments: &[&str]) -> Result<()> {
        let dir = format!("--dir={}/admin", self.rig.dir.display());
        self.rig.admin(&[&["cluster"], arguments, &[&dir]].concat()).await.map(drop)
    }
}
