//! Faults that end or pause processes.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::Attack;
use crate::rig::Role;

impl Attack<'_> {
    pub(super) async fn kill_leader(&mut self) -> Result<()> {
        let leader = self.leader().await?;
        self.kill(&[leader]);
        self.expect_a_land().await
    }

    pub(super) fn kill_minority(&mut self) {
        let minority = self.minority();
        self.kill(&minority);
    }

    pub(super) async fn kill_majority(&mut self) -> Result<()> {
        let known = self.rig.wait_until_whole().await?;
        let replicas = self.shuffled(Role::Replica);
        let (left, killed) = replicas.split_at(replicas.len() / 2);
        self.kill(killed);
        self.expect_refusals(&[left, &self.rig.members(Role::Cache)].concat(), Some(known)).await;
        Ok(())
    }

    pub(super) fn kill_some(&mut self, role: Role) {
        let (nodes, count) = (self.shuffled(role), self.random.random_range(1..=2));
        self.kill(&nodes[..count]);
    }

    pub(super) fn kill_everything(&mut self) {
        let all = self.any_nodes(self.rig.nodes.len());
        self.kill(&all);
    }

    pub(super) async fn restart_in_turn(&mut self) -> Result<()> {
        for index in [self.shuffled(Role::Replica), self.shuffled(Role::Cache)].concat() {
            self.restart(index).await?;
        }
        Ok(())
    }

    pub(super) async fn restart(&mut self, index: usize) -> Result<()> {
        self.rig.nodes[index].end(Signal::TERM);
        self.rig.nodes[index].start().await?;
        self.rig.wait_for(index).await.map(drop)
    }

    pub(super) async fn pause_leader(&mut self) -> Result<()> {
        let leader = self.leader().await?;
        self.rig.nodes[leader].signal(Signal::STOP);
        self.expect_a_land().await
    }

    pub(super) fn pause_some(&mut self) {
        let count = self.random.random_range(1..=3);
        self.any_nodes(count).iter().for_each(|index| self.rig.nodes[*index].signal(Signal::STOP));
    }

    pub(super) async fn starve_leader(&mut self) -> Result<()> {
        let leader = self.leader().await?;
        let replaced = async {
            while self.rig.leader().await.is_none_or(|current| current == leader) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let replaced = self.starve_during(leader, timeout(Duration::from_secs(30), replaced)).await;
        replaced.context("a starved leader has kept the lead")?;
        self.expect_a_land().await
    }

    pub(super) async fn starve_one(&mut self) -> Result<()> {
        let choices = [self.ranks().await?.pop(), self.shuffled(Role::Cache).pop()];
        let node = choices[self.random.random_range(0..2)].context("a role has no node")?;
        self.starve_during(node, sleep(Duration::from_secs(4))).await;
        self.expect_a_land().await
    }

    async fn starve_during<T>(&self, index: usize, work: impl Future<Output = T>) -> T {
        let (node, mut work) = (&self.rig.nodes[index], std::pin::pin!(work));
        loop {
            node.signal(Signal::STOP);
            sleep(Duration::from_millis(290)).await;
            node.signal(Signal::CONT);
            if let Ok(outcome) = timeout(Duration::from_millis(10), &mut work).await {
                return outcome;
            }
        }
    }

    pub(super) async fn storm(&mut self) -> Result<()> {
        for _ in 0..10 {
            match self.random.random_range(0..6) {
                0 => self.kill_minority(),
                1 => self.pause_some(),
                2 => self.cut_some_links().await?,
                3 => self.slow_links().await?,
                _ => self.repair().await?,
            }
            let pause_ms = self.random.random_range(0..900);
            sleep(Duration::from_millis(pause_ms)).await;
        }
        Ok(())
    }
}
