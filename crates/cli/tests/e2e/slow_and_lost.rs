//! Machines that are slow but alive, and regions that are lost.

use std::io::Write;
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Cluster, Running, wait_until};

/// Lets a node run for only 30 ms in every 300 ms, until `action` is over.
fn while_starved(cluster: &Cluster, node: &str, action: impl FnOnce() + Send) {
    scope(|scope| {
        let action = scope.spawn(action);
        while !action.is_finished() {
            cluster.signal(node, Signal::STOP);
            sleep(Duration::from_millis(270));
            cluster.signal(node, Signal::CONT);
            sleep(Duration::from_millis(30));
        }
    });
}

#[test]
fn a_starved_leader_hands_over_and_a_starved_cache_says_so_under_load() {
    let cluster = Cluster::with("--replicas 3 --caches 2 --git-gateways 0");
    cluster.under_load(|load| {
        let leader = cluster.leader();
        while_starved(&cluster, &leader, || {
            wait_until("another replica leads", || cluster.leader() != leader);
        });
        load.wait_for_progress();
        while_starved(&cluster, "cache-1", || {
            wait_until("the cache says so", || cluster.metric("cache-1", "trunkline_starved") == 1);
            cluster.run("checkout work").ok();
        });
        wait_until("the cache is well", || cluster.metric("cache-1", "trunkline_starved") == 0);
        load.wait_for_progress();
    });
}

#[test]
fn the_lead_goes_to_the_preferred_replica() {
    let cluster = Cluster::with("--replicas 3 --caches 0 --git-gateways 0");
    let preferred = if cluster.leader() == "replica-3" { "replica-2" } else { "replica-3" };
    let name = format!("name = \"{preferred}\"\n");
    let description = cluster.read("cluster/cluster.toml");
    let description = description.replace(&name, &format!("{name}preferred_leader = true\n"));
    cluster.write("cluster/cluster.toml", description);
    cluster.run("init cluster/cluster.toml --dir cluster").ok();
    cluster.stop(preferred, Signal::TERM);
    cluster.restart();
    wait_until("the preferred replica leads", || cluster.leader() == preferred);
}

#[test]
fn commands_and_gateways_go_on_through_another_region() {
    let cluster = Cluster::with("--replicas 1 --regions 2 --caches 1 --git-gateways 1");
    let url = format!("{},fallback={}", cluster.node("cache-1").url, cluster.node("cache-2").url);
    let edit = |folder: &str| {
        let script = format!(
            "export TRUNKLINE_URL={url}; trunkline checkout {folder}; cd {folder}; \
             echo text > {folder}; trunkline land -m Edit"
        );
        cluster.shell(&script).ok();
    };
    let manifests = r#"trunkline_http_requests_total{route="/rpc/manifest",status="200"}"#;
    edit("first");
    assert_eq!(cluster.metric("cache-2", manifests), 0);

    cluster.stop("cache-1", Signal::KILL);
    edit("second");
    assert_eq!(cluster.read("second/first"), "text\n");
    let clone = format!("export TRUNKLINE_URL={url}; git clone -q \"$(trunkline git-url)\" clone");
    cluster.shell(&clone).ok();
    assert_eq!(cluster.read("clone/second"), "text\n");
}

#[test]
fn a_replica_works_while_nobody_reads_its_messages() {
    let cluster = Cluster::small();
    cluster.stop("replica-1", Signal::TERM);
    let (_reader, mut full) = std::os::unix::net::UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut serve = cluster.trunkline("serve replica --config cluster/replica-1/node.toml");
    let _replica = Running::start(serve.stderr(std::os::fd::OwnedFd::from(full)));
    wait_until("it serves", || cluster.get("replica-1", "/v1/head").status == 200);
    assert_eq!(cluster.land("First", &[("a", "one")]), 1);
}
