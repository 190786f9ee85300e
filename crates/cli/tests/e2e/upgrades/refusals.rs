//! Programs that cannot work together say which of them to upgrade.

use rustix::process::Signal;

use super::version::Version;
use crate::harness::{Cluster, Running, wait_until};

/// Starts a cache of this version in place of the cluster's, and waits until it logs these words.
fn expect_cache_says(version: &Version, cluster: &Cluster, words: &str) -> Running {
    cluster.stop("cache-1", Signal::TERM);
    let running = version.start_alone_with_log(cluster, "cache-1");
    while !running.next_line().contains(words) {}
    running
}

#[test]
fn a_command_of_an_unsupported_release_is_told_to_upgrade() {
    let (Some(first), Some(second)) = (Version::first_release(), Version::second_release()) else {
        return;
    };
    let cluster = Cluster::small();
    for old in [first, second] {
        for command in ["head", "checkout work", "log"] {
            let said = old.shell(&cluster, &format!("! trunkline {command} 2>&1"));
            assert!(said.contains("upgrade trunkline on the client"), "{command}: {said}");
        }
        old.shell(&cluster, "trunkline daemon stop; ! trunkline backup safe");
    }
}

#[test]
fn a_new_command_names_the_running_node_cache_of_an_unsupported_release() {
    let Some(old) = Version::second_release() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 0 --git-gateways 0");
    let work = "trunkline checkout old; cd old; printf one > a; trunkline land -m First";
    old.shell(&cluster, &format!("({work}); trunkline down --dir cluster"));
    cluster.restart();
    let refusal = cluster.run("checkout work");
    assert!(refusal.to_string().contains("`trunkline daemon stop`"), "{refusal}");
    let script = "trunkline daemon stop >&2; trunkline checkout work >&2; cat work/a";
    assert_eq!(cluster.shell(script).ok(), "one");
}

#[test]
fn a_cache_of_an_unsupported_release_is_told_to_upgrade() {
    let Some(old) = Version::second_release() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    old.shell(&cluster, "trunkline down --dir cluster");
    cluster.restart();
    expect_cache_says(&old, &cluster, "upgrade trunkline on the client");
}

#[test]
fn a_new_command_says_that_servers_of_an_unsupported_release_are_too_old() {
    let Some(old) = Version::second_release() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    for command in ["head", "checkout work", "backup safe"] {
        let refusal = cluster.run(command);
        assert_eq!(refusal.code(), 1, "{refusal}");
        assert!(refusal.to_string().contains("upgrade trunkline on the server"), "{refusal}");
    }
}

#[test]
fn a_cache_that_is_upgraded_before_the_replicas_says_so_and_serves_once_they_follow() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0 --search-nodes 0");
    let _cache = expect_cache_says(&new, &cluster, "upgrade the replicas first");
    let status = || cluster.run("cluster status --dir cluster").to_string();
    wait_until("the status says why", || status().contains("upgrade the replicas first"));
    assert_eq!(cluster.get("cache-1", "/v1/head").status, 503);

    cluster.stop("replica-1", Signal::TERM);
    let _replica = new.start_alone(&cluster, "replica-1");
    wait_until("the cache serves", || cluster.get("cache-1", "/v1/head").status == 200);
}

#[test]
fn one_new_replica_takes_no_write_beside_unsupported_ones_and_does_not_stop_them() {
    let (Some(old), new) = (Version::second_release(), Version::newest()) else { return };
    let mut cluster = old.start_cluster("--caches 0 --git-gateways 0 --search-nodes 0");
    old.run_commands(&mut cluster);
    cluster.wait_for_newest_feature_level();
    cluster.stop("replica-3", Signal::TERM);
    let running = new.start_alone(&cluster, "replica-3");
    let land = serde_json::json!({"change_id": "new", "base": 0, "message": "New", "changes": []});
    wait_until("the new replica names the cause", || {
        let answer = cluster.post("replica-3", "/v1/land", &land);
        assert_eq!(answer.status, 503);
        answer.json().to_string().contains("finish upgrading the replicas")
    });
    assert_eq!(cluster.land("Through an old replica", &[("a", "one")]), 1);
    drop(running);
    old.start_node(&cluster, "replica-3");
    assert_eq!(cluster.run("cluster status --json").json()["feature_level"], 5);
}
