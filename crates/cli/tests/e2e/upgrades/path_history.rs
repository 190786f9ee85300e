//! A hole that release 0.2.0 has left in a replica's path history.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::version::Version;
use crate::harness::wait_until;

/// Enough for the database of derived data to begin its second journal.
const LAND_COUNT: usize = 170;

#[test]
fn the_upgrade_mends_a_hole_from_an_older_copy_of_the_data_folder() {
    let Some(old) = Version::second_release() else { return };
    let mut cluster = old.start_cluster("--caches 1 --git-gateways 0 --search-nodes 0");
    old.run_commands(&mut cluster);
    let replica = if cluster.leader() == "replica-1" { "replica-2" } else { "replica-1" };
    let data = cluster.node(replica).data_dir.display().to_string();
    let land = |seq: usize| {
        let change =
            |n| json!({"path": format!("{n}/a/b/c/d/e/f"), "text": format!("version {seq}\n")});
        cluster.land_changes("Edit", Value::from_iter((0..1100).map(change)));
    };
    let count_listed = |seq: usize| {
        let log = || cluster.get(replica, &format!("/v1/log/{seq}/0/a/b/c/d/e/f?limit=1000"));
        let mut answer = None;
        wait_until("the replica answers", || answer.insert(log()).status == 200);
        answer.unwrap().json()["lands"].as_array().unwrap().len()
    };
    let restart_after = |script: String| {
        cluster.wait_until_stored_and_derived();
        cluster.stop(replica, Signal::TERM);
        cluster.shell(&script).ok();
        old.start_node(&cluster, replica);
    };

    (1..=20).for_each(land);
    restart_after(format!("cp -a '{data}' copy"));
    (21..=LAND_COUNT).for_each(land);
    assert_eq!(count_listed(LAND_COUNT), LAND_COUNT);
    restart_after(format!("cp -a copy/. '{data}'"));
    land(LAND_COUNT + 1);
    assert!(count_listed(LAND_COUNT + 1) <= LAND_COUNT, "the old release has left no hole");

    old.shell(&cluster, "trunkline down --dir cluster");
    Version::newest().start_node(&cluster, replica);
    assert_eq!(count_listed(LAND_COUNT + 1), LAND_COUNT + 1);
}
