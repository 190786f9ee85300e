//! Popular neighbours travel and rest compressed together.

use rustix::process::Signal;

use crate::harness::{Cluster, needs, wait_until};

/// What the 1,000 files take one by one. They share 2,000 bytes that do not compress.
const SINGLY_BYTES: u64 = 2_000_000;

/// Runs a job, compares its files with the writer's, and gives the bytes that it fetched.
fn run_job(cluster: &Cluster, arguments: &str) -> u64 {
    let outcome = cluster.run(&format!("checkout job {arguments} --json")).json();
    let compare = "cd job; sha256sum app/* | (cd ../work; sha256sum --quiet -c)";
    cluster.shell(&format!("{compare}; cd ..; trunkline release job")).ok();
    outcome["fetched_bytes"].as_u64().unwrap()
}

fn replace_machine(cluster: &Cluster) {
    cluster.shell("trunkline daemon stop; rm -rf cache").ok();
}

fn prewarm_until_grouped(cluster: &Cluster) {
    wait_until("a new machine gets groups", || {
        run_job(cluster, "app");
        replace_machine(cluster);
        let fetched_bytes = cluster.run("prewarm --json").json()["fetched_bytes"].as_u64();
        (1..SINGLY_BYTES / 10).contains(&fetched_bytes.unwrap())
    });
}

fn cluster_with_groups() -> Cluster {
    let cluster = Cluster::with("--replicas 1 --caches 1");
    let make = "trunkline checkout work --method plain; cd work; mkdir app
        common=$(head -c 2000 /dev/urandom | base64)
        for n in $(seq 1000 1999); do echo \"$common $n\" > app/$n; done
        trunkline land -m Start";
    cluster.shell(make).ok();
    cluster.stop("cache-1", Signal::KILL);
    cluster.configure("cache-1", "warm", true);
    cluster.restart();
    prewarm_until_grouped(&cluster);
    cluster
}

#[test]
fn groups_outlast_a_restart_never_give_damaged_bytes_and_follow_the_head() {
    let cluster = cluster_with_groups();
    for arguments in ["app", "app --method plain", "app/1500"] {
        assert!(run_job(&cluster, arguments) < SINGLY_BYTES / 30);
        cluster.run("daemon stop").ok();
    }
    run_job(&cluster, "app/1000");
    let damage = "for bundle in $(find cache -path '*/segments/*' -type f ! -name '*.table'); do
            truncate -s -100 $bundle; head -c 100 /dev/urandom >> $bundle
        done";
    cluster.shell(damage).ok();
    assert!(run_job(&cluster, "app") > SINGLY_BYTES / 30);

    cluster.shell("cd work; sed -i '$s/$/ edited/' app/*; trunkline land -m Edit").ok();
    prewarm_until_grouped(&cluster);
    assert!(run_job(&cluster, "app") < SINGLY_BYTES / 30);
}

#[test]
fn the_first_overlay_of_a_new_machine_gets_groups() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_groups();
    cluster.shell("cd work; echo new > app/1500; trunkline land -m Edit").ok();
    replace_machine(&cluster);
    assert!(run_job(&cluster, "app --method overlay") < SINGLY_BYTES / 10);
}
