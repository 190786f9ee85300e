//! A blob store is copied to a volume, which is mounted over it. The old files stay beneath.

use rustix::process::Signal;
use trunkline_model::{Mode, pack_content};
use trunkline_store::BlobStore;

use crate::harness::{Cluster, hide_mounts_from_other_tests, needs, wait_until};

const MOUNT: &str = "mount --bind volume cluster/blobs";
const UNMOUNT: &str = "umount -l cluster/blobs";
const LIST_NOTES: &str = "grep -l cluster/blobs cluster/*/data/store-volume-????????????????";

fn key_of(text: &str) -> String {
    BlobStore::key(pack_content(text.as_bytes(), Mode::File).1[0].id())
}

/// A stopped cluster that drops each content at once, and a copy of its store in `volume`.
fn copied_cluster(replicas: usize) -> Cluster {
    hide_mounts_from_other_tests();
    let cluster = Cluster::with(&format!("--replicas {replicas} --caches 1 --git-gateways 0"));
    cluster.wait_until_only_stored(cluster.land("First", &[("a", "one")]));
    cluster.shell("trunkline down --dir cluster; cp -a cluster/blobs volume").ok();
    cluster
}

fn wait_until_dropped(cluster: &Cluster, seq: u64) {
    cluster.wait_until_stored(seq);
    wait_until("the content is dropped", || {
        cluster.total("replica", "trunkline_retained_bytes") == 0
    });
}

fn wait_until_all_have_noted_the_volume(cluster: &Cluster) {
    wait_until("each replica has noted the volume", || {
        cluster.shell(LIST_NOTES).stdout().lines().count() == 3
    });
}

fn wait_until_logged(cluster: &Cluster, words: &str) {
    wait_until(words, || cluster.shell("cat cluster/replica-*/node.log").ok().contains(words));
}

#[test]
fn an_older_copy_that_is_mounted_over_the_store_may_go_again_or_take_over() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(1);
    cluster.restart();
    cluster.run("backup backup").ok();
    wait_until_dropped(&cluster, cluster.land("Beneath", &[("b", "two")]));
    cluster.shell(MOUNT).ok();
    wait_until_dropped(&cluster, cluster.land("Covered", &[("c", "three")]));
    cluster.shell(&format!("{UNMOUNT}; trunkline verify")).ok();

    wait_until_dropped(&cluster, cluster.land("Beneath again", &[("d", "four")]));
    cluster.shell(MOUNT).ok();
    wait_until_dropped(&cluster, cluster.land("Covered again", &[("e", "five")]));
    let repair =
        "rm -rf scratch; trunkline restore backup --dir scratch --store cluster/cluster.toml";
    wait_until("the copy has the newest seal", || cluster.shell(repair).code() == 0);
    cluster.stop("replica-1", Signal::TERM);
    cluster.restart();
    cluster.shell(&format!("trunkline verify; {UNMOUNT}")).ok();
}

#[test]
fn an_old_copy_with_the_newest_seal_takes_neither_a_land_nor_a_repair() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(3);
    cluster.shell(MOUNT).ok();
    cluster.restart();
    wait_until_dropped(&cluster, cluster.land("On the volume", &[("b", "two")]));
    wait_until_all_have_noted_the_volume(&cluster);
    let copy_seals = "cp volume/founders/seal-* cluster/blobs/founders";
    cluster.shell(&format!("trunkline backup backup; {UNMOUNT}; {copy_seals}")).ok();
    let seq = cluster.land("While it is away", &[("c", "three")]);
    wait_until_logged(&cluster, "none is mounted there now");
    assert!(!cluster.path("cluster/blobs").join(key_of("three")).exists());

    cluster.names("replica").iter().for_each(|name| cluster.stop(name, Signal::KILL));
    let repair = cluster.run("restore backup --dir scratch --store cluster/cluster.toml");
    assert!(repair.code() == 1 && repair.to_string().contains("mount the volume"), "{repair}");
    cluster.shell(MOUNT).ok();
    cluster.restart();
    wait_until_dropped(&cluster, seq);
    cluster.shell(&format!("trunkline verify; {UNMOUNT}")).ok();
}

#[test]
fn a_copy_from_before_a_land_on_a_branch_is_refused_once_that_content_is_dropped() {
    let cluster = copied_cluster(1);
    cluster.restart();
    wait_until_dropped(&cluster, cluster.land("Second", &[("b", "two")]));
    let prepare = "trunkline branch create one; trunkline checkout work --at one --method plain
        trunkline backup backup; cp -a cluster/blobs copy || true
        cd work; printf three > c; trunkline land -m Fix";
    cluster.shell(prepare).ok();
    // The gauges show only the trunk's head, so a land without contents tells when they are current.
    let deletion = serde_json::json!([{"path": "a", "delete": true}]);
    wait_until_dropped(&cluster, cluster.land_changes("Delete", deletion));
    cluster.shell("mv cluster/blobs away; mv copy cluster/blobs").ok();
    let repair = cluster.run("restore backup --dir scratch --store cluster/cluster.toml");
    assert!(repair.code() == 1 && repair.to_string().contains("an older copy"), "{repair}");
}

#[test]
fn a_folder_that_replaces_a_lost_volume_is_used_by_every_replica_until_a_new_volume_covers_it() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(3);
    let start_on_the_volume = || {
        cluster.shell(MOUNT).ok();
        cluster.restart();
        wait_until_all_have_noted_the_volume(&cluster);
    };
    let refusals =
        || cluster.run("cluster status").to_string().matches("cannot read a blob").count();
    start_on_the_volume();
    cluster.stop("replica-3", Signal::TERM);
    cluster.shell(&format!("{UNMOUNT}; mv cluster/blobs old; mv volume lost")).ok();
    // The records of the log spare the later restart a `cluster rewrite-record`.
    cluster.shell("mkdir -p new/founders; cp -a lost/positions new; mv new cluster/blobs").ok();
    wait_until_dropped(&cluster, cluster.land("Anew", &[("b", "two")]));
    cluster.restart();
    wait_until("every replica has accepted the folder", || {
        cluster.shell(LIST_NOTES).stdout().is_empty() && refusals() == 0
    });

    cluster.shell("trunkline down --dir cluster; cp -a cluster/blobs volume").ok();
    start_on_the_volume();
    cluster.shell(&format!("{UNMOUNT}; cp volume/founders/seal-* cluster/blobs/founders")).ok();
    wait_until("the folder is refused", || {
        cluster.run("cluster status").to_string().contains("none is mounted there now")
    });
}

#[test]
fn a_repair_by_a_replicas_own_settings_is_confirmed_only_while_there_is_a_leader() {
    let cluster = Cluster::with("--replicas 3 --caches 1 --git-gateways 0");
    cluster.wait_until_stored(cluster.land("First", &[("a", "one")]));
    let prepare = "trunkline backup backup; mkdir -p machine/node; ln -s ../cluster/blobs machine
        find cluster/replica-1 -maxdepth 1 -type f -exec cp -t machine/node {} +";
    cluster.shell(prepare).ok();
    let repair =
        "rm -rf scratch; trunkline restore backup --dir scratch --store machine/node/node.toml";
    cluster.shell(repair).ok();
    ["replica-2", "replica-3"].iter().for_each(|name| cluster.stop(name, Signal::KILL));
    wait_until("the repair is unconfirmed", || cluster.shell(repair).code() == 1);
}
