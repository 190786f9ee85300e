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
    assert_eq!(cluster.shell("cat ahead/.trunkline/displaced/2/*/start").ok(), "3\n");
    cluster.shell("cd ahead; echo resolved > start; trunkline land").ok();
    assert_eq!(cluster.run("cat start").ok(), "resolved\n");
    assert_eq!(cluster.run("cat moved").ok(), "lost\n");
}
