//! Breaks a cluster on this machine in every way that it knows, under load, and checks the record.
//!
//! Each round has every fault once, in an order that the seed decides. After each, all is repaired and
//! must recover with no operator. That keeps the suite inside the promises' one condition: at most a
//! minority of disks is empty, damaged or old at a time.

mod disks;
mod links;
mod membership;
mod probes;
mod processes;
mod regions;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::check::{Findings, check};
use crate::load::{Client, Load, Shape, Share, Shared, audit, restore};
use crate::record::{self, Call, Phase};
use crate::rig::{Rig, Role};

/// What the suite can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// `kill -9` of the leader.
    KillLeader,
    /// `kill -9` of a minority of replicas.
    KillMinority,
    /// `kill -9` of a majority; the rest must refuse lands and go on reading.
    KillMajority,
    /// `kill -9` of one regional cache, or both.
    KillCaches,
    /// `kill -9` of every node.
    KillEverything,
    /// SIGTERM and a new start for each node in turn.
    RollingRestart,
    /// SIGSTOP for the leader.
    PauseLeader,
    /// SIGSTOP for some nodes of any role.
    PauseSome,
    /// A minority of replicas returns with empty disks.
    WipeReplicas,
    /// A minority of replicas returns with older copies of their disks.
    RollBackReplicas,
    /// A replica's log gets flipped bits, or is cut short.
    DamageLog,
    /// A replica's derived data is deleted, while it runs or not.
    DeleteDerived,
    /// A regional cache's disk is damaged, while it runs or not.
    DamageCache,
    /// A regional cache returns with an empty disk or an older copy.
    ResetCache,
    /// Objects in a folder store are damaged for a while, and the caches emptied.
    DamageStore,
    /// A replica is added, and another is removed and added again.
    ChangeReplicas,
    /// A cache is drained, and added again.
    ChangeCaches,
    /// A replica's or a cache's disk is full.
    FullDisk,
    /// The leader is cut off from everything.
    UnplugLeader,
    /// The leader and a minority are cut off from the other replicas, but not from clients.
    SplitReplicas,
    /// No replica reaches another; all must refuse lands and go on reading.
    SplitAll,
    /// Some pairs of nodes lose their link.
    CutSomeLinks,
    /// The leader cannot send to the other replicas, or cannot hear them.
    CutOneWay,
    /// A cache is cut off from the replicas.
    CutCache,
    /// Links are narrow, so that packets are late or lost.
    SlowLinks,
    /// Lands are on a bare majority; one of those is rolled back, and the others are cut off.
    ForgetfulMajority,
    /// Kills, pauses and cuts in quick succession, with no time to recover.
    Storm,
    /// One or two Garage nodes are killed.
    KillStore,
    /// A Garage node is cut off while a minority of replicas is wiped.
    LoseStoreAndReplicas,
    /// A replica is added and another removed, and each time the leader is killed meanwhile.
    ChangeReplicasAndKill,
    /// Both caches of the first region are killed; the second must go on.
    KillNearRegion,
    /// The second region is cut off from the first, and then from the replicas too.
    CutFarRegion,
    /// The second region's caches are damaged, or return empty.
    ResetFarRegion,
    /// The leader runs for only 10 ms in every 300 ms. It must hand over.
    StarveLeader,
    /// A follower or a cache runs for only 10 ms in every 300 ms.
    StarveOne,
    /// A cache crashes and restarts, and thousands of writers connect to it and land at once.
    ReconnectStorm,
}

impl Fault {
    /// What this fault needs that the rig lacks.
    pub fn lack(self, rig: &Rig) -> Option<&'static str> {
        use Fault::*;
        let has_garage = !rig.members(Role::Store).is_empty();
        match self {
            // Some of these need no second region, but are left to runs with one, so that the
            // seeds of other runs keep their schedules.
            ChangeReplicasAndKill
            | KillNearRegion
            | CutFarRegion
            | ResetFarRegion
            | StarveLeader
            | StarveOne
            | ReconnectStorm
                if rig.members(Role::FarCache).is_empty() =>
            {
                Some("--far-region")
            }
            KillStore | LoseStoreAndReplicas => (!has_garage).then_some("--garage"),
            DamageStore => has_garage.then_some("a folder store"),
            FullDisk | UnplugLeader | SplitReplicas | SplitAll | CutSomeLinks | CutOneWay
            | CutCache | SlowLinks | ForgetfulMajority | Storm | CutFarRegion => {
                rig.network.is_none().then_some("root")
            }
            _ => None,
        }
    }
}

/// Runs `rounds` of these faults, and judges the record. `progress` hears of each fault.
pub async fn run(
    rig: &mut Rig,
    shape: &Shape,
    faults: &[Fault],
    rounds: u32,
    progress: impl Fn(&str),
) -> Result<Findings> {
    let (record, work_dir) = (rig.dir.join("record.zst"), rig.dir.join("clients"));
    let shared = Shared::new(rig.access.clone(), &record)?;
    let load = Load::start(&shared, shape, &work_dir)?;
    let mut random = StdRng::seed_from_u64(shape.seed);
    let mut schedule = Vec::new();
    for round in 0..rounds as usize {
        schedule.extend(faults);
        schedule[round * faults.len()..].shuffle(&mut random);
    }
    let mut attack = Attack::new(rig, Client::new(&shared)?, random);
    for fault in schedule {
        if !attack.strike_and_recover(fault, &progress).await {
            break;
        }
    }
    load.stop().await;
    // A cluster that is stuck would only try the audit's patience, once for each land.
    let sent_us = shared.recorder.now_us();
    let audited = async {
        attack.recover().await?;
        audit(&shared, &work_dir, Share::ALL).await?;
        attack.expect_no_panic()
    };
    if let Err(error) = audited.await {
        let call = Call::Fault { name: "audit".into(), stuck: Some(format!("{error:#}")) };
        shared.recorder.add("cluster", sent_us, Phase::Faulty, call);
    }
    shared.recorder.finish()?;
    let mut records = vec![record::read(&record)?];
    if shape.backups {
        let record = attack.rig.dir.join("restored.zst");
        restore(&attack.rig.access, &work_dir, &record, attack.rig.access.replicas.len()).await?;
        records.push(record::read(&record)?);
    }
    Ok(check(&records))
}

/// Breaks and repairs one cluster.
pub(crate) struct Attack<'a> {
    pub(crate) rig: &'a mut Rig,
    client: Client,
    random: StdRng,
    full_disks: Vec<usize>,
    kills_during_changes: bool,
}

impl<'a> Attack<'a> {
    pub(crate) fn new(rig: &'a mut Rig, client: Client, random: StdRng) -> Self {
        Self { rig, client, random, full_disks: Vec::new(), kills_during_changes: false }
    }

    /// Makes one fault, repairs it and records both. Gives whether the cluster recovered.
    pub(crate) async fn strike_and_recover(
        &mut self,
        fault: Fault,
        progress: impl Fn(&str),
    ) -> bool {
        let shared = self.client.shared.clone();
        let sent_us = shared.recorder.now_us();
        progress(&format!(
            "{:7.1} s, head {}: {fault:?}",
            sent_us as f64 / 1e6,
            self.client.newest()
        ));
        let outcome = self.strike(fault).await;
        let stuck = outcome.and(self.recover().await).err().map(|error| format!("{error:#}"));
        let has_recovered = stuck.is_none();
        let call = Call::Fault { name: format!("{fault:?}"), stuck };
        shared.recorder.add("cluster", sent_us, Phase::Faulty, call);
        has_recovered
    }

    async fn strike(&mut self, fault: Fault) -> Result<()> {
        self.linger().await;
        match fault {
            Fault::KillLeader => self.kill_leader().await?,
            Fault::KillMinority => self.kill_minority(),
            Fault::KillMajority => self.kill_majority().await?,
            Fault::KillCaches => self.kill_some(Role::Cache),
            Fault::KillStore => self.kill_some(Role::Store),
            Fault::KillEverything => self.kill_everything(),
            Fault::RollingRestart => self.restart_in_turn().await?,
            Fault::PauseLeader => self.pause_leader().await?,
            Fault::StarveLeader => self.starve_leader().await?,
            Fault::StarveOne => self.starve_one().await?,
            Fault::ReconnectStorm => self.reconnect_storm().await?,
            Fault::PauseSome => self.pause_some(),
            Fault::WipeReplicas => self.wipe_replicas()?,
            Fault::RollBackReplicas => self.roll_back_replicas().await?,
            Fault::DamageLog => self.damage_log()?,
            Fault::DeleteDerived => self.delete_derived().await?,
            Fault::DamageCache => self.damage_cache().await?,
            Fault::ResetCache => self.reset_cache().await?,
            Fault::DamageStore => self.damage_store().await?,
            Fault::FullDisk => self.fill_disk().await?,
            Fault::ChangeReplicas => self.change_replicas().await?,
            Fault::ChangeCaches => self.change_caches().await?,
            Fault::UnplugLeader => self.unplug_leader().await?,
            Fault::SplitReplicas => self.split_replicas().await?,
            Fault::SplitAll => self.split_all().await?,
            Fault::CutSomeLinks => self.cut_some_links().await?,
            Fault::CutOneWay => self.cut_one_way().await?,
            Fault::CutCache => self.cut_cache().await?,
            Fault::SlowLinks => self.slow_links().await?,
            Fault::ForgetfulMajority => self.forgetful_majority().await?,
            Fault::Storm => self.storm().await?,
            Fault::LoseStoreAndReplicas => self.lose_store_and_replicas().await?,
            Fault::ChangeReplicasAndKill => self.change_replicas_and_kill().await?,
            Fault::KillNearRegion => self.kill_near_region().await?,
            Fault::CutFarRegion => self.cut_far_region().await?,
            Fault::ResetFarRegion => self.reset_far_region().await?,
        }
        self.linger().await;
        Ok(())
    }

    /// Undoes whatever was done, as an operator would who only reconnects and restarts.
    async fn repair(&mut self) -> Result<()> {
        self.make_room().await?;
        self.rig.reconnect_and_restart().await
    }

    pub(crate) async fn recover(&mut self) -> Result<()> {
        self.repair().await?;
        self.rig.wait_until_whole().await?;
        self.expect_no_panic()?;
        self.expect_a_land().await
    }

    /// A build for tests goes on after a panic in one of its tasks.
    pub(crate) fn expect_no_panic(&self) -> Result<()> {
        for node in self.rig.nodes.iter().filter(|node| node.is_member) {
            let log = std::fs::read(node.home.join("node.log"))?;
            ensure!(
                !String::from_utf8_lossy(&log).contains("panicked at"),
                "{} panicked",
                node.name
            );
        }
        Ok(())
    }

    /// Lets the load meet the cluster as it is now.
    async fn linger(&mut self) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(300..2000))).await;
    }

    async fn leader(&mut self) -> Result<usize> {
        if let Some(leader) = self.rig.leader().await {
            return Ok(leader);
        }
        self.rig.wait_until_whole().await?;
        self.rig.leader().await.context("no replica leads")
    }

    /// The leader, and then the other replicas in any order.
    async fn ranks(&mut self) -> Result<Vec<usize>> {
        let (leader, mut replicas) = (self.leader().await?, self.shuffled(Role::Replica));
        replicas.sort_by_key(|replica| *replica != leader);
        Ok(replicas)
    }

    fn shuffled(&mut self, role: Role) -> Vec<usize> {
        let mut members = self.rig.members(role);
        members.shuffle(&mut self.random);
        members
    }

    /// As many replicas as may fail.
    fn minority(&mut self) -> Vec<usize> {
        let replicas = self.shuffled(Role::Replica);
        replicas[..replicas.len() / 2].to_vec()
    }

    fn any_nodes(&mut self, count: usize) -> Vec<usize> {
        let all = [Role::Replica, Role::Cache, Role::Store, Role::FarCache]
            .map(|role| self.rig.members(role));
        all.concat().choose_multiple(&mut self.random, count).copied().collect()
    }

    fn kill(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|index| self.rig.nodes[*index].signal(Signal::KILL));
        nodes.iter().for_each(|index| self.rig.nodes[*index].end(Signal::KILL));
    }

    fn data(&self, index: usize) -> PathBuf {
        self.rig.nodes[index].data()
    }
}
