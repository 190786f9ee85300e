//! The hosts on which the trace's CI machines run, and what those hosts do during a run.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::watch;

use super::{Stage, now_us};
use crate::control_group::ControlGroup;
use crate::cores::{Confinement, Cores};
use crate::record::{HostActivity, HostSample};

/// A job of the real size takes about a second, so it spans several samples.
const SAMPLE_EVERY: Duration = Duration::from_millis(100);

/// The cores and the memory of each machine that a replayer plays, by the machine's number.
pub fn confine_machines(stage: &Stage) -> Result<BTreeMap<usize, Confinement>> {
    let limits = &stage.plan.limits;
    let mut machines_of_host: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    for (_, job) in stage.plan.jobs(&stage.trace) {
        let host = limits.machine_stride.map_or(job.machine, |stride| job.machine % stride);
        machines_of_host.entry(host).or_default().push(job.machine);
    }
    let divide = |cores: &Cores| cores.divide(machines_of_host.len().max(1));
    let shares = limits.job_cores.as_ref().map(divide).transpose()?;
    let mut confinements = BTreeMap::new();
    for (index, machines) in machines_of_host.into_values().enumerate() {
        for machine in machines {
            if confinements.contains_key(&machine) {
                continue;
            }
            let limited_group = |gib: u64| {
                let run = limits.control_group.as_ref();
                let run = run.context("--machine-memory-gib needs --prepared")?;
                let group = run.child(&format!("machine{machine}"))?;
                group.limit(gib << 30).map(|()| group)
            };
            let group = limits.machine_memory_gib.map(limited_group).transpose()?;
            let cores = shares.as_ref().map(|shares| shares[index].clone());
            confinements.insert(machine, Confinement { cores, group });
        }
    }
    Ok(confinements)
}

/// Samples the hosts of these machines until `stop` changes. Machines with the same cores share a host.
pub async fn sample_until(
    machines: BTreeMap<usize, Confinement>,
    mut stop: watch::Receiver<bool>,
) -> Result<Vec<HostActivity>> {
    let own = Cores::own()?;
    let mut hosts: BTreeMap<Cores, (HostActivity, Vec<ControlGroup>)> = BTreeMap::new();
    for (number, Confinement { cores, group }) in machines {
        let (activity, groups) = hosts.entry(cores.unwrap_or_else(|| own.clone())).or_default();
        activity.machines.push(number);
        groups.extend(group);
    }
    loop {
        for (cores, (activity, groups)) in &mut hosts {
            let memories = Vec::from_iter(groups.iter().map(ControlGroup::memory));
            activity.samples.push(HostSample {
                at_us: now_us(),
                times: cores.times(),
                unreclaimable_bytes: memories.iter().map(|it| it.unreclaimable_bytes).max(),
                refaulted_pages: memories.iter().map(|it| it.refaulted_pages).sum(),
            });
        }
        if tokio::time::timeout(SAMPLE_EVERY, stop.changed()).await.is_ok() {
            return Ok(hosts.into_values().map(|(activity, _)| activity).collect());
        }
    }
}
