//! Node caches that fetch from each other. Each cache folder stands for one machine.

mod misbehaving;

use rustix::process::{Pid, Signal, kill_process};
use trunkline_client::metric_value;

use crate::harness::{Cluster, needs};

const FILES: u64 = 1000;

fn cluster_with_peers() -> Cluster {
    let mut cluster = Cluster::with("--replicas 1 --caches 1");
    let make = "trunkline checkout work --method plain; cd work; mkdir app
        head -c 2000000 /dev/urandom | split -a 3 -b 2000 - app/; trunkline land -m Start";
    cluster.shell(make).ok();
    cluster.set_variable("TRUNKLINE_PEER_ADDRESS", "127.0.0.1:0");
    cluster
}

/// Runs a new machine's first job, checks its files, and counts the objects from peers and from the region.
fn first_job(cluster: &Cluster, machine: &str, flags: &str) -> [u64; 2] {
    let job = format!(
        "export TRUNKLINE_CACHE_DIR=$PWD/{machine}; trunkline checkout job app --method overlay {flags}
        diff -r job/app work/app; trunkline release job"
    );
    cluster.shell(&job).ok();
    let status = cluster.run(&format!("daemon status --json --cache-dir {machine}")).json();
    ["peer", "region"].map(|source| {
        let name = format!(r#"trunkline_cache_upstream_objects_total{{source="{source}"}}"#);
        metric_value(status["metrics"].as_str().unwrap(), &name).unwrap_or(0.0) as u64
    })
}

fn daemon(cluster: &Cluster, machine: &str) -> Pid {
    let status = cluster.run(&format!("daemon status --json --cache-dir {machine}")).json();
    Pid::from_raw(status["pid"].as_i64().unwrap() as i32).unwrap()
}

#[test]
fn machines_share_only_under_one_token_name_and_a_lying_peer_costs_only_a_fetch() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_peers();
    assert_eq!(first_job(&cluster, "first", ""), [0, FILES]);
    assert_eq!(first_job(&cluster, "second", ""), [FILES, 0]);
    let stranger = cluster.run("token create --name stranger --role read").ok();
    let stranger = stranger.trim();
    assert_eq!(first_job(&cluster, "strange", &format!("--token {stranger}")), [0, FILES]);

    let damage =
        "for bundle in $(find first second -path '*/segments/*' -type f ! -name '*.table'); do
            shred -n 1 --exact $bundle
        done";
    cluster.shell(damage).ok();
    assert_eq!(first_job(&cluster, "third", ""), [FILES, FILES]);
}

#[test]
fn a_frozen_or_dead_peer_costs_only_time() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_peers();
    first_job(&cluster, "first", "");
    let first = daemon(&cluster, "first");
    kill_process(first, Signal::STOP).unwrap();
    let beside_a_frozen_peer = first_job(&cluster, "second", "");
    [first, daemon(&cluster, "second")]
        .into_iter()
        .for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
    assert_eq!([beside_a_frozen_peer, first_job(&cluster, "third", "")], [[0, FILES]; 2]);
}

#[test]
fn an_address_that_others_cannot_dial_is_refused() {
    let mut cluster = Cluster::small();
    for address in ["0.0.0.0:7410", "127.0.0.1"] {
        cluster.set_variable("TRUNKLINE_PEER_ADDRESS", address);
        let run = cluster.run("checkout job");
        assert!(run.code() != 0 && run.to_string().contains("the peer address is"), "{run}");
    }
    cluster.set_variable("TRUNKLINE_PEER_ADDRESS", "");
}
