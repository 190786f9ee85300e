//! Shelves that an older version has made.

use super::version::Version;

#[test]
fn an_old_shelf_does_not_revert_the_later_versions_of_its_draft() {
    let Some(old) = Version::second_release() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    let script = "set -e; trunkline checkout work; cd work; seq 1 20 > a; trunkline land -m Start
        sed -i 's/^3$/feature/; s/^10$/debug/' a; trunkline draft save -m Feature
        sed -i s/^6$/unsaved/ a; trunkline commit --amend; trunkline shelve; trunkline daemon stop";
    old.shell(&cluster, script);
    old.shell(&cluster, "trunkline down --dir cluster");
    cluster.restart();
    let script = "set -e; cd work; { trunkline draft take d1; sed -i 's/^18$/fix/; s/debug/10/' a
        trunkline draft save; trunkline submit; trunkline pull; trunkline unshelve; } >&2
        grep '[a-z]' a";
    assert_eq!(cluster.shell(script).ok(), "feature\nunsaved\nfix\n");
}
