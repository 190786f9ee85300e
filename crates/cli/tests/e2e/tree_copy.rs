//! A replica without trees takes the newest ones from its peers.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, wait_until};

#[test]
fn a_replica_without_trees_copies_them_from_the_only_peer_that_is_up() {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    for land in 1..=72 {
        let change =
            |file| json!({"path": format!("d{}/f{file}", land % 9), "text": land.to_string()});
        cluster.land_changes("Edit", (0..256).map(change).collect());
    }
    cluster.wait_until_stored_and_derived();
    let leader = cluster.leader();
    let followers =
        Vec::from_iter(cluster.names("replica").into_iter().filter(|name| *name != leader));
    let (dead, emptied) = (&followers[0], &followers[1]);
    cluster.stop(dead, Signal::KILL);
    std::fs::rename(cluster.path(&format!("cluster/{emptied}/data/derived")), cluster.path("lost"))
        .unwrap();

    let metric = |name| {
        let metrics = String::from_utf8(cluster.get(emptied, "/metrics").body).unwrap();
        trunkline_client::metric_value(&metrics, name)
    };
    wait_until("the trees are copied", || metric("trunkline_tree_copies_total") == Some(1.0));
    cluster.restart();
    wait_until("every tree fits the history", || cluster.run("verify").output.status.success());
    assert_eq!(metric("trunkline_derived_rebuilds_total"), Some(1.0));
}
