//! Prewarming a new machine with what its region reads.

use rustix::process::Signal;
use serde_json::Value;
use trunkline_client::metric_value;

use crate::harness::{Cluster, needs, wait_until};

/// Each folder has 20 files of 10,000 bytes that do not compress, and `warm` has a large one too.
fn cluster_with_folders() -> Cluster {
    let cluster = Cluster::with("--replicas 1 --caches 2");
    let make = "trunkline checkout work; cd work; mkdir hot hot/unread warm unread
        for folder in hot hot/unread warm unread; do for n in $(seq 20); do
            head -c 10000 /dev/urandom > $folder/$n
        done; done
        head -c 3000000 /dev/urandom > warm/large
        trunkline land -m Start; cd ..; ls -d work/hot/[0-9]* | cut -c6- > hot";
    cluster.shell(make).ok();
    cluster
}

fn replace_machine(cluster: &Cluster) {
    cluster.shell("trunkline daemon stop; rm -rf cache").ok();
}

fn prewarm(cluster: &Cluster, flags: &str) -> (u64, String) {
    let outcome: Value = cluster.run(&format!("prewarm --json {flags}")).json();
    (outcome["fetched_bytes"].as_u64().unwrap(), outcome["end"].as_str().unwrap().to_owned())
}

/// Runs a job, compares its files with the writer's, and says whether it fetched any contents.
fn job_fetches(cluster: &Cluster, paths: &str) -> bool {
    let fetched =
        cluster.run(&format!("checkout job {paths} --json")).json()["fetched_bytes"].as_u64();
    let compare = "cd job; for file in $(find * -type f); do cmp $file ../work/$file; done";
    cluster.shell(&format!("{compare}; cd ..; trunkline release job")).ok();
    fetched.unwrap() > 10_000
}

/// A report goes to one cache in the background, so jobs run until both caches know the folder.
fn make_popular(cluster: &Cluster, paths: &str) {
    wait_until("every cache has counted a job", || {
        job_fetches(cluster, paths);
        let reports = r#"trunkline_http_requests_total{route="/rpc/report-reads",status="200"}"#;
        ["cache-1", "cache-2"].iter().all(|cache| cluster.metric(cache, reports) > 0)
    });
}

#[test]
fn a_new_machine_gets_the_most_popular_files_first_and_no_others() {
    let cluster = cluster_with_folders();
    assert_eq!(prewarm(&cluster, ""), (0, "complete".into()), "nothing has been read yet");
    make_popular(&cluster, "warm --paths-from hot");
    (0..24).for_each(|_| assert!(!job_fetches(&cluster, "--paths-from hot")));

    replace_machine(&cluster);
    let (fetched_bytes, end) = prewarm(&cluster, "--bytes 250000");
    assert!((200_000..255_000).contains(&fetched_bytes) && end == "bytes", "{fetched_bytes} {end}");
    assert_eq!(prewarm(&cluster, "--timeout 0s"), (0, "timeout".into()));
    assert_eq!(prewarm(&cluster, "").1, "complete");
    assert_eq!(prewarm(&cluster, ""), (0, "complete".into()));
    assert!(!job_fetches(&cluster, "warm --paths-from hot"));
    assert!(job_fetches(&cluster, "hot/unread") && job_fetches(&cluster, "unread"));
}

#[test]
fn the_first_job_inherits_the_most_popular_files_unpacked() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_folders();
    make_popular(&cluster, "--paths-from hot");
    replace_machine(&cluster);
    prewarm(&cluster, "");
    assert!(!job_fetches(&cluster, "--paths-from hot --method overlay"));
    let status = cluster.run("daemon status --json").json();
    let inherited =
        metric_value(status["metrics"].as_str().unwrap(), "trunkline_cache_inherited_files_total");
    assert_eq!(inherited, Some(20.0));
}

#[test]
fn a_cache_that_is_down_or_has_restarted_leaves_the_list_to_the_other() {
    let cluster = cluster_with_folders();
    make_popular(&cluster, "--paths-from hot");
    cluster.stop("cache-1", Signal::KILL);
    for round in 0..5 {
        replace_machine(&cluster);
        assert!(prewarm(&cluster, "").0 > 200_000, "round {round}");
        if round == 0 {
            cluster.restart();
        }
    }
    assert!(!job_fetches(&cluster, "--paths-from hot"));
}

#[test]
fn without_regional_caches_prewarming_warns_and_lets_the_machine_start() {
    let cluster = Cluster::small();
    let run = cluster.run(&format!("prewarm --url {}", cluster.node("replica-1").url));
    assert!(run.code() == 0 && run.to_string().contains("needs a regional cache"), "{run}");
}
