//! A blob store is copied to a volume, which is mounted over it. The old files stay beneath.

use rustix::process::Signal;
use trunkline_model::{Mode, pack_content};
use trunkline_store::BlobStore;

use crate::harness::{Cluster, hide_mounts_from_other_tests, needs, wait_until};

const MOUNT: &str = "mount --bind volume cluster/blobs";
const UNMOUNT: &str = "umount -l cluster/blobs";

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

fn wait_until_logged(cluster: &Cluster, words: &str) {
    wait_until(words, || cluster.shell("cat cluster/replica-*/node.log").ok().contains(words));
}

/// Nothing tells the cluster of the volume, so the folder beneath is still its store.
#[test]
fn a_cluster_that_has_run_beneath_the_volume_refuses_it_until_it_has_all_contents() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(3);
    cluster.restart();
    cluster.run("backup backup").ok();
    wait_until_dropped(&cluster, cluster.land("Beneath", &[("b", "two")]));
    cluster.shell(MOUNT).ok();
    let seq = cluster.land("Covered", &[("c", "three")]);
    wait_until_logged(&cluster, "an older copy");
    assert!(!cluster.path("volume").join(key_of("three")).exists());
    let repair = cluster.run("restore backup --dir scratch --store cluster/cluster.toml");
    assert!(repair.code() == 1 && repair.to_string().contains("an older copy"), "{repair}");

    cluster.shell(&format!("trunkline down --dir cluster; {UNMOUNT}")).ok();
    cluster.shell(&format!("cp -a cluster/blobs/. volume; {MOUNT}")).ok();
    cluster.restart();
    wait_until_dropped(&cluster, seq);
    cluster.shell(&format!("trunkline verify; {UNMOUNT}")).ok();
}

/// A copy that is made while the cluster runs may pass a content's folder first, and the seals last.
#[test]
fn a_copy_that_is_mounted_under_running_replicas_gets_the_contents_that_it_lacks() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(1);
    cluster.restart();
    wait_until_dropped(&cluster, cluster.land("During the copy", &[("b", "two")]));
    let paused = cluster.node("replica-1").pid.unwrap();
    let copy_seals = "cp -a cluster/blobs/founders volume";
    cluster.shell(&format!("kill -STOP {paused}; {copy_seals}; {MOUNT}; kill -CONT {paused}")).ok();
    wait_until("the volume has the content", || {
        cluster.path("volume").join(key_of("two")).exists()
    });
    cluster.shell(&format!("trunkline verify; {UNMOUNT}")).ok();
}

#[test]
fn a_folder_beneath_the_volume_takes_neither_a_land_nor_a_repair() {
    if !needs::root() {
        return;
    }
    let cluster = copied_cluster(3);
    cluster.shell(MOUNT).ok();
    cluster.restart();
    wait_until_dropped(&cluster, cluster.land("On the volume", &[("b", "two")]));
    cluster.shell(&format!("trunkline backup backup; {UNMOUNT}")).ok();
    let seq = cluster.land("While it is away", &[("c", "three")]);
    wait_until_logged(&cluster, "an older copy");
    let repair = cluster.run("restore backup --dir scratch --store cluster/cluster.toml");
    assert!(repair.code() == 1 && repair.to_string().contains("mount the volume"), "{repair}");

    cluster.names("replica").iter().for_each(|name| cluster.stop(name, Signal::KILL));
    let repair = cluster.run("restore backup --dir unconfirmed --store cluster/cluster.toml");
    assert!(repair.code() == 1 && repair.to_string().contains("an older copy"), "{repair}");
    cluster.shell(MOUNT).ok();
    cluster.restart();
    wait_until_dropped(&cluster, seq);
    cluster.shell(UNMOUNT).ok();
    let seq = cluster.land("While it is away again", &[("d", "four")]);

    cluster.shell("rm -r cluster/blobs/founders/*").ok();
    wait_until("the folder is refused", || {
        cluster.run("cluster status").to_string().contains("lacks the label")
    });
    for text in ["three", "four"] {
        assert!(!cluster.path("cluster/blobs").join(key_of(text)).exists());
    }
    cluster.shell(MOUNT).ok();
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
fn a_folder_that_replaces_a_lost_one_is_used_once_a_command_has_labelled_it() {
    let repair = "restore backup --dir scratch --store cluster/cluster.toml";
    for command in [repair, "cluster rewrite-record --dir cluster"] {
        let cluster = Cluster::with("--replicas 3 --caches 1 --git-gateways 0");
        cluster.wait_until_stored(cluster.land("First", &[("a", "one")]));
        cluster
            .shell(
                "trunkline backup backup; mv cluster/blobs lost; mkdir -p cluster/blobs/founders",
            )
            .ok();
        cluster.run("init cluster/cluster.toml --dir cluster").ok();
        let seq = cluster.land("Anew", &[("b", "two")]);
        wait_until_logged(&cluster, "lacks the label");
        assert_eq!(cluster.shell("find cluster/blobs -type f").ok(), "");

        cluster.run(command).ok();
        cluster.wait_until_stored(seq);
        assert!(cluster.path("cluster/blobs").join(key_of("two")).exists());
    }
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
