//! Many jobs that start at once on one node cache, and then a `release` that is cut short.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, kill_process};
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::jobs::{strike_between_jobs, strike_during_jobs};
use super::machine::Machine;
use super::paths;
use crate::record::{Call, Phase};

/// More than the 16 from which `auto` writes plain files to tmpfs.
const JOBS: usize = 24;

pub async fn run(machine: Machine, mut random: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let jobs = [(); JOBS].map(|()| any_job(&machine, StdRng::from_rng(&mut random)));
        let fault = random.random_range(0..8);
        let delay = Duration::from_millis(random.random_range(0..300));
        let sent_us = machine.client.shared.recorder.now_us();
        let (_, during) = tokio::join!(join_all(jobs), strike_during_jobs(&machine, fault, delay));
        if let Some(name) = during.or(strike_between_jobs(&machine, fault, &mut random).await) {
            machine.note_fault(name, sent_us);
        }
        cut_a_release_short(&machine, &mut random).await;
        sleep(10 * delay).await;
    }
    machine.stop().await;
}

async fn any_job(machine: &Machine, mut random: StdRng) {
    let methods = [&machine.methods[..], &["volatile"; 5]].concat();
    let method = methods[random.random_range(0..methods.len())];
    let at = random.random::<bool>().then(|| paths::number(&mut random, machine.client.newest()));
    match random.random_range(0..4) {
        0 if method != "mount" => {
            machine.job_by_paths(method, at, "wide", &paths::wide_files()).await;
        }
        1 => machine.job(method, at, "wide").await,
        _ => machine.job(method, at, &paths::project(&mut random)).await,
    }
}

/// Nobody edits this working copy, so whatever could land from it is the work of `release`.
async fn cut_a_release_short(machine: &Machine, random: &mut StdRng) {
    let (root, recorder) = (machine.new_root(), &machine.client.shared.recorder);
    let method = machine.methods[random.random_range(0..machine.methods.len())];
    let delay = Duration::from_secs_f64(0.002 * 2f64.powf(random.random_range(0.0..6.0)));
    let made = machine.make(&root, method, None, &["wide".into()]).await;
    if let (Ok(_), Some(daemon)) = (made, machine.daemon().await) {
        let sent_us = recorder.now_us();
        if timeout(delay, machine.command(&["release", &root.to_string_lossy()])).await.is_err() {
            let _ = kill_process(daemon, Signal::KILL);
            let landed = machine.command_in(&root, &["land", "-m", "Remains"]).await;
            let stuck = match landed {
                Ok(answer) => Some(format!("its remains landed: {answer}")),
                Err(error) => error.is::<Elapsed>().then(|| format!("{error:#}")),
            };
            let call = Call::Fault { name: "node cache: kill under a release".into(), stuck };
            recorder.add("node cache", sent_us, Phase::Faulty, call);
        }
    }
    machine.release(&root, false).await;
}
