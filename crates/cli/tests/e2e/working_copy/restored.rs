//! Working copies whose cluster has been restored from a backup, and so is a new trunk.

use super::{Kind, elsewhere};
use crate::backups::destroy_and_restore;
use crate::harness::Cluster;

#[test]
fn local_commits_land_on_the_restored_trunk() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > start");
    for kind in Kind::all() {
        kind.make(&cluster, &format!("{kind:?}"));
        cluster
            .shell(&format!("cd {kind:?}; echo ours > {kind:?}; trunkline commit -m {kind:?}"))
            .ok();
    }
    cluster.run("backup safe").ok();
    elsewhere(&cluster, "echo 2 > start; echo lost > new");
    cluster
        .shell("trunkline checkout ahead --method plain; cd ahead; echo 3 > start; mv new moved; trunkline commit -m Ahead")
        .ok();
    let cluster = destroy_and_restore(cluster, "safe");

    for name in Kind::all().iter().map(|kind| format!("{kind:?}")) {
        let refusal = cluster.run_in(&name, "land --json").error_json(1);
        assert_eq!(refusal["error"], "wrong_trunk");
        assert!(refusal.to_string().contains("pull --reattach"), "{refusal}");
        if name == "Mount" {
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("daemon stop"));
            cluster.run("daemon stop").ok();
        }
        if name == "Overlay" {
            // As after a reboot. The pull itself must wait until the overlay is mounted again.
            cluster.shell("umount Overlay").ok();
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("--resume"));
            cluster.run("checkout --resume Overlay").ok();
        }
        cluster.run_in(&name, "pull --reattach").ok();
        cluster.run_in(&name, "land").ok();
        assert_eq!(cluster.run(&format!("cat {name}")).ok(), "ours\n");
    }
    // Its base is newer than the backup, so even the ancestor of its edit is lost.
    cluster.shell("trunkline daemon stop; rm -r ${TRUNKLINE_CACHE_DIR:?}").ok();
    assert_eq!(cluster.run_in("ahead", "pull --reattach").code(), 3);
    // One copy is the commit's, and one is in `lost-base`.
    assert_eq!(cluster.shell("cat ahead/.trunkline/displaced/2/*/start").ok(), "3\n3\n");
    cluster.shell("cd ahead; echo resolved > start; trunkline land").ok();
    assert_eq!(cluster.run("cat start").ok(), "resolved\n");
    assert_eq!(cluster.run("cat moved").ok(), "lost\n");
}

#[test]
fn work_on_a_lost_base_is_replayed_even_if_it_is_unmounted_or_in_the_middle_of_a_pull() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 9 | tee Plain Overlay Mount > other");
    cluster.run("backup safe").ok();
    elsewhere(&cluster, "echo lost | tee other > lost");
    for kind in Kind::all() {
        kind.make(&cluster, &format!("{kind:?}"));
        let work = format!(
            "cd {kind:?}; echo mine > both{kind:?}; trunkline commit -m First
            echo second >> both{kind:?}; trunkline commit -m Second; sed -i s/9/edit/ {kind:?}"
        );
        cluster.shell(&work).ok();
    }
    elsewhere(&cluster, "echo theirs | tee bothPlain bothOverlay > bothMount");
    for kind in Kind::all() {
        assert_eq!(cluster.run_in(&format!("{kind:?}"), "pull").code(), 3);
    }
    cluster.shell("umount Overlay || true; trunkline daemon stop").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    elsewhere(&cluster, "echo new > new");

    for name in Kind::all().iter().map(|kind| format!("{kind:?}")) {
        if name == "Overlay" {
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("--resume"));
            elsewhere(&cluster, "echo newer > new");
            cluster.run("checkout --resume Overlay").ok();
        }
        let reattached = cluster.run_in(&name, "pull --reattach");
        assert!(!reattached.to_string().contains("--abort"), "{reattached}");
        cluster
            .shell(&format!("cd {name}; trunkline pull; trunkline land -m Edit; test ! -e lost"))
            .ok();
        assert_eq!(cluster.run(&format!("cat both{name}")).ok(), "mine\nsecond\n");
        assert!(cluster.run(&format!("cat {name}")).ok().ends_with("8\nedit\n"));
        assert_eq!(cluster.read(&format!("{name}/new")), cluster.run("cat new").ok());
        assert_eq!(cluster.shell("trunkline cat other | wc -l").ok(), "9\n");
    }
}
