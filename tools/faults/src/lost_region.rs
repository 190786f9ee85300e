//! Cuts off a whole region under load, with the leader, its caches and its blob store.
//!
//! Five replicas are spread as 2+2+1. While the region is gone, a survivor restarts, and the
//! whole trunk is read back through empty caches. The region then returns. Once it has caught up, the
//! second store is cut off, and the trunk is read back again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::api::Access;
use crate::check::check;
use crate::load::{Load, Shape, Share, Shared, audit};
use crate::record::{self, Call, Event};
use crate::rig::{RECOVERY_TIMEOUT, Rig, Role};

const GAP_MAX: Duration = Duration::from_secs(3);
/// How long the load runs before the cut, and after it before anything else happens.
const PHASE: Duration = Duration::from_secs(4);

/// Gives the report, and whether the targets were met with no promise broken. `progress` hears of each step.
pub async fn run(rig: &mut Rig, shape: &Shape, progress: impl Fn(&str)) -> Result<(String, bool)> {
    let leader = rig.leader().await.context("no replica leads")?;
    let mut replicas = rig.members(Role::Replica);
    replicas.sort_by_key(|replica| *replica != leader);
    let (stores, far_caches) = (rig.members(Role::Store), rig.members(Role::FarCache));
    let region = [&replicas[..2], &rig.members(Role::Cache), &stores[..3]].concat();
    let survivors = &replicas[2..];

    let survivor_urls = survivors.iter().map(|index| rig.nodes[*index].url()).collect();
    let outside = rig.access.through(&rig.access.far_caches);
    let outside = Access { replicas: survivor_urls, far_caches: Vec::new(), ..outside };
    let path = rig.dir.join("record.zst");
    let shared = Shared::new(outside, &path)?;
    let announce =
        |step| progress(&format!("{:7.1} s: {step}", shared.recorder.now_us() as f64 / 1e6));
    wait_for_leaders_gauge(rig, "trunkline_content_copies", 2.0).await?;
    let load = Load::start(&shared, shape, &rig.dir.join("clients"))?;
    tokio::time::sleep(PHASE).await;

    announce("the region is cut off");
    let cut_us = shared.recorder.now_us();
    unplug(rig, &region).await?;
    tokio::time::sleep(PHASE).await;
    let measured_us = shared.recorder.now_us();
    // Lands go on although the replicas can no longer keep what the lost store lacks.
    wait_for_leaders_gauge(rig, "trunkline_content_copies", 1.0).await?;
    announce("the new leader restarts");
    let leader = rig
        .leader()
        .await
        .filter(|leader| survivors.contains(leader))
        .context("no survivor leads")?;
    rig.nodes[leader].end(Signal::TERM);
    rig.nodes[leader].start().await?;
    rig.wait_for(leader).await?;
    load.stop().await;
    announce("the trunk is read back");
    restart_empty(rig, &far_caches).await?;
    audit(&shared, &rig.dir.join("without-the-region"), Share::ALL).await?;

    announce("the region returns");
    rig.reconnect_and_restart().await?;
    rig.wait_until_whole().await?;
    for gauge in ["trunkline_write_behind_backlog", "trunkline_retained_bytes"] {
        wait_for_leaders_gauge(rig, gauge, 0.0).await?;
    }
    wait_for_leaders_gauge(rig, "trunkline_content_copies", 2.0).await?;
    announce("the trunk is read back without the second store");
    unplug(rig, &stores[3..]).await?;
    restart_empty(rig, &[far_caches, rig.members(Role::Cache)].concat()).await?;
    audit(&shared, &rig.dir.join("without-the-second-store"), Share::ALL).await?;

    shared.recorder.finish()?;
    let events = record::read(&path)?;
    let gap = longest_gap(&events, cut_us, measured_us);
    let findings = check(&[events]);
    let report = format!("longest gap: {} ms; target: {GAP_MAX:?}\n{findings}", gap.as_millis());
    Ok((report, gap < GAP_MAX && findings.violations.is_empty()))
}

async fn unplug(rig: &mut Rig, nodes: &[usize]) -> Result<()> {
    let network = rig.network.as_mut().context("cutting a region off needs root")?;
    for &index in nodes {
        network.unplug(rig.nodes[index].host).await?;
    }
    Ok(())
}

async fn restart_empty(rig: &mut Rig, caches: &[usize]) -> Result<()> {
    for &cache in caches {
        rig.nodes[cache].end(Signal::KILL);
        std::fs::remove_dir_all(rig.nodes[cache].data())?;
    }
    rig.start_members().await?;
    for &cache in caches {
        rig.wait_for(cache).await?;
    }
    Ok(())
}

async fn wait_for_leaders_gauge(rig: &Rig, name: &str, wanted: f64) -> Result<()> {
    let began = Instant::now();
    loop {
        if let Some(leader) = rig.leader().await
            && rig.api.metric(&rig.nodes[leader].url(), name).await.unwrap_or(f64::NAN) == wanted
        {
            return Ok(());
        }
        ensure!(began.elapsed() < RECOVERY_TIMEOUT, "the leader's {name} did not become {wanted}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The longest time without the acknowledgement of a new number, between two moments of the record.
fn longest_gap(events: &[Event], from_us: u64, to_us: u64) -> Duration {
    let acknowledgement = |event: &Event| match event.call {
        Call::Land { answer: Ok(seq), .. } => Some((seq, event.answered_us())),
        _ => None,
    };
    let mut firsts = Vec::from_iter(events.iter().filter_map(acknowledgement));
    firsts.sort_unstable();
    firsts.dedup_by_key(|(seq, _)| *seq);
    let mut times_us = vec![from_us, to_us];
    times_us.extend(firsts.iter().map(|(_, time_us)| (*time_us).clamp(from_us, to_us)));
    times_us.sort_unstable();
    Duration::from_micros(times_us.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0))
}
