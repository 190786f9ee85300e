//! Mounts of earlier releases. Those of 0.1.0 kept local work in the folder that they covered.

use super::version::Version;
use crate::harness::{Cluster, needs};

const WORK: &str = "trunkline mount work; cd work
    echo committed > a; trunkline commit -m Local
    echo edited >> b; rm c; mv d moved; mkdir -p new/empty new/locked; echo new > new/locked/file
    ln -s b link; ln b hard; chmod 555 new/locked; touch -d @1000 b new/locked; chmod 750 .";
/// All that a user can see in the current folder.
const SHOW: &str = "export LC_ALL=C; trunkline status; grep -r . * | sort
    find . -name .trunkline -prune -o -path ./.git -o -type d -printf '%p %m\\n' -o -printf '%p %y %m %n %l\\n' | sort
    stat -c %a .; stat -c %y b e new/locked";

/// A cluster with a running mount of the old version in `work`, and what that mount shows.
fn old_mount() -> Option<(Version, Cluster, String)> {
    let old = needs::fuse().then(Version::first_release)??;
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    let start = "trunkline checkout start; cd start; mkdir d; echo old | tee a b c d/file e
        trunkline land -m Start; cd ..; trunkline release start";
    old.shell(&cluster, start);
    let shown = old.shell(&cluster, &format!("{{ {WORK}; }} >&2; {SHOW}"));
    Some((old, cluster, shown))
}

fn upgrade_servers(old: &Version, cluster: &Cluster) {
    old.shell(cluster, "trunkline down --dir cluster");
    cluster.restart();
}

#[test]
fn an_old_mount_opens_whole_wherever_its_migration_is_killed() {
    let Some((old, cluster, shown)) = needs::programs(&["strace"]).then(old_mount).flatten() else {
        return;
    };
    old.shell(&cluster, "trunkline daemon stop; mv work original");
    upgrade_servers(&old, &cluster);
    cluster.run("mount keeps-the-node-cache-running").ok();
    let mut kills = 0;
    for calls in ["/^rename", "/^(rmdir|unlink)", "/^(fsync|fchmod)$"] {
        for count in 1.. {
            // This command migrates the folder in its own process.
            let run = cluster.shell(&format!(
                "cp -a original work; cd work
                strace -qq -o /dev/null -e 'trace={calls}' -e 'inject={calls}:signal=KILL:when={count}' \
                    trunkline pull --reattach || exit"
            ));
            let again = cluster.shell(&format!("trunkline mount work >&2; cd work; {SHOW}"));
            assert_eq!(again.ok(), shown, "killed at {calls} {count}");
            assert!(!again.to_string().contains("warning"), "{again}");
            cluster.run("release --force work").ok();
            // A later kill would hit the pull.
            if !run.to_string().contains("Killed") || count == 14 {
                break;
            }
            kills += 1;
        }
    }
    assert!(kills > 20, "only {kills} points were found");
}

#[test]
fn a_shell_in_an_old_mounts_folder_cannot_write_to_the_migrated_work() {
    let Some((old, cluster, shown)) = old_mount() else { return };
    old.shell(&cluster, "trunkline daemon stop");
    upgrade_servers(&old, &cluster);
    let script = format!(
        "top=$PWD; cd work/moved; trunkline mount $top/work >&2
        if touch late; then exit 1; fi; cd $top/work; {SHOW}"
    );
    assert_eq!(cluster.shell(&script).ok(), shown);
    assert_eq!(cluster.shell("stat -c '%a %Y' work/new/locked").ok(), "555 1000\n");
    cluster.run_in("work", "land -m Rest").ok();
    assert_eq!(cluster.run("cat hard").ok(), "old\nedited\n");
}

#[test]
fn a_running_mount_of_the_oldest_supported_release_is_shared_in_both_directions() {
    let Some(old) = needs::fuse().then(Version::oldest).flatten() else { return };
    let cluster = Cluster::small();
    cluster.land("Start", &["a", "b", "c", "d/file", "e"].map(|path| (path, "old\n")));
    let shown = old.shell(&cluster, &format!("{{ {WORK}; }} >&2; {SHOW}"));
    let (new, show) = (Version::newest(), format!("cd work; {SHOW}"));
    assert_eq!(new.shell(&cluster, &show), shown, "new commands work with the old node cache");
    for (node_cache, command) in [(&new, &old), (&old, &new)] {
        node_cache.shell(&cluster, "trunkline daemon stop; trunkline mount other");
        command.shell(&cluster, "trunkline mount work");
        assert_eq!(command.shell(&cluster, &show), shown);
    }
}

#[test]
fn a_mount_of_the_oldest_supported_release_opens_whole() {
    let Some(old) = needs::fuse().then(Version::oldest).flatten() else { return };
    let cluster = Cluster::small();
    cluster.land("Start", &["a", "b", "c", "d/file", "e"].map(|path| (path, "old\n")));
    old.shell(&cluster, "trunkline daemon stop; trunkline mount work");
    cluster.shell("export TRUNKLINE_CACHE_DIR=$PWD/cache2; trunkline checkout other; cd other; echo pulled > e; trunkline land -m Pulled; trunkline daemon stop").ok();
    let shown =
        old.shell(&cluster, &format!("{{ (cd work; trunkline pull); {WORK}; }} >&2; {SHOW}"));
    old.shell(&cluster, "trunkline daemon stop");
    assert_eq!(cluster.shell(&format!("trunkline mount work >&2; cd work; {SHOW}")).ok(), shown);
}
