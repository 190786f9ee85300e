//! A cluster in which release 0.1.0 has accepted a loss of data, and has kept its trunk id.

use rustix::process::Signal;

use super::version::Version;
use crate::harness::{Cluster, wait_until};
use crate::operations::wait_for_voters;

#[test]
fn it_is_upgraded_with_equal_states_and_then_refuses_the_tokens_from_before_the_loss() {
    let (Some(old), new) = (Version::first_release(), Version::newest()) else { return };
    let cluster = old.start_cluster("--caches 1 --git-gateways 0");
    let create =
        |name| old.shell(&cluster, &format!("trunkline token create --role land --name {name}"));
    let before = create("before");
    old.shell(
        &cluster,
        "trunkline checkout work; cd work; printf kept > a; trunkline land -m Kept",
    );
    old.shell(&cluster, "trunkline daemon stop");
    cluster.stop_the_survivor_at(1);
    // This replica will replay the loss's entry under the new version.
    cluster.stop("replica-3", Signal::KILL);
    cluster.stop("replica-2", Signal::KILL);
    let survivors = ["replica-1", "replica-2"].map(|name| old.start_alone(&cluster, name));
    let url = cluster.node("replica-1").url;
    old.shell(&cluster, &format!("trunkline cluster accept-data-loss --yes --url {url}"));
    wait_until("it serves", || old.shell(&cluster, "trunkline head || true") == "1\n");
    let after = create("after");
    drop(survivors);
    old.shell(&cluster, "trunkline down --dir cluster");
    new.start_node(&cluster, "replica-3");
    expect_equal_states(&cluster, 0.0);

    assert_eq!(cluster.land("After the upgrade", &[]), 2);
    let read_with = |token: &str| cluster.run(&format!("cat a --token {token}"));
    assert!(read_with(&before).to_string().contains("before a loss of data"));
    assert_eq!(read_with(&after).ok(), "kept");
    cluster.run("token revoke after").ok();
    wait_until("the revocation covers its serial", || read_with(&after).code() == 1);
}

#[test]
fn a_new_replica_agrees_with_the_old_replicas_that_have_accepted_a_loss() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let mut cluster = old.start_cluster("--caches 1 --git-gateways 0");
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("a", "kept")]));
    ["replica-3", "replica-2"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    let _survivors = ["replica-1", "replica-2"].map(|name| old.start_alone(&cluster, name));
    let accept = "trunkline cluster accept-data-loss --dir cluster --yes --url";
    old.shell(&cluster, &format!("{accept} {}", cluster.node("replica-1").url));
    let token = cluster.manifest().token;
    cluster.set_variable("TRUNKLINE_TOKEN", token);
    wait_until("it serves", || cluster.run("head").code() == 0);
    new.start_node(&cluster, "replica-3");
    // It joins the new trunk from a snapshot of the survivor.
    expect_equal_states(&cluster, 1.0);
    assert_eq!(cluster.land("Beside the old replicas", &[]), 2);
}

fn expect_equal_states(cluster: &Cluster, snapshot_count_max: f64) {
    wait_for_voters(cluster, &["replica-1", "replica-2", "replica-3"]);
    let metric = |name| {
        let metrics = String::from_utf8(cluster.get("replica-3", "/metrics").body).unwrap();
        trunkline_client::metric_value(&metrics, name).unwrap_or(0.0)
    };
    // The replicas compare their digests at checkpoints, and the one that differs would be rebuilt.
    wait_until("it has audited its state", || metric("trunkline_replica_audits_total") > 0.0);
    assert_eq!(metric("trunkline_replica_rebuilds_total"), 0.0);
    assert!(metric("trunkline_snapshots_installed_total") <= snapshot_count_max);
}
