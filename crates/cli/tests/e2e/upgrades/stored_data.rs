//! A cluster, a backup and a working copy that each commit in `stored-formats` has written.

use serde_json::Value;

use super::version::Version;
use crate::backups::{destroy_and_restore, everything};
use crate::harness::{Cluster, needs, wait_until};

/// Lands a text, a script, a symlink and a chunked file, and then a rename and a deletion.
const HISTORY: &str = "trunkline checkout first; cd first
    echo one > a; echo two > b; echo gone > c; seq 400000 > large
    echo true > run; chmod +x run; ln -s a link; trunkline land -m First
    mkdir lib; mv b lib/b; rm c; trunkline land -m Second";

const REVIEWED_DRAFT: &str = "trunkline checkout review; cd review
    echo \"owners = ['olga']\" > lib/POLICY; trunkline land -m Policy
    echo reviewed > lib/b; trunkline draft save -m Reviewed
    TRUNKLINE_TOKEN=$(trunkline token create --name olga --role land) trunkline review d1 --approve";

const LOCAL_WORK: &str = "trunkline checkout work; cd work
    echo first >> a; trunkline commit -m 'Local one'
    echo second > new; trunkline commit -m 'Local two'
    echo uncommitted >> a; rm link";

const MOUNTED_WORK: &str = "trunkline mount mounted; cd mounted
    echo committed > new; trunkline commit -m Mounted
    echo uncommitted >> a; rm link run large; mv lib moved";

/// What identifies each land, in fields that every version prints.
fn lands(log: &str) -> Vec<[Value; 7]> {
    let fields = ["seq", "id", "change_id", "author", "landed_by", "time", "message"];
    let log: Value = serde_json::from_str(log).unwrap();
    let lands = log["lands"].as_array().unwrap().iter();
    lands.map(|land| fields.map(|field| land[field].clone())).collect()
}

fn assert_holds_the_history(cluster: &Cluster, old_log: &str) {
    assert_eq!(lands(&cluster.run("log --json").ok()), lands(old_log));
    let script = "trunkline checkout job --at 2 >&2; cd job
        ./run; readlink link; cat a lib/b; seq 400000 | cmp - large; ls; trunkline cat c --at 1
        cd ..; trunkline release job >&2";
    assert_eq!(cluster.shell(script).ok(), "a\none\ntwo\na\nlarge\nlib\nlink\nrun\ngone\n");
    cluster.run("verify").ok();
}

fn assert_the_approved_draft_lands(cluster: &Cluster) {
    cluster.run("submit d1").ok();
    assert_eq!(cluster.run("cat lib/b").ok(), "reviewed\n");
}

fn data_opens(short_commit: &str, feature_level: u64) {
    let Some(old) = Version::of_commit(short_commit) else { return };
    let has_drafts = feature_level >= 2;

    let cluster = old.start_cluster("--caches 1");
    wait_until("the old cluster has reached its feature level", || {
        let status = old.shell(&cluster, "trunkline cluster status --json");
        serde_json::from_str::<Value>(&status).unwrap()["feature_level"] == feature_level
    });
    old.shell(&cluster, HISTORY);
    if has_drafts {
        old.shell(&cluster, REVIEWED_DRAFT);
    }
    old.shell(&cluster, LOCAL_WORK);
    let has_mount = needs::fuse().then(|| old.shell(&cluster, MOUNTED_WORK)).is_some();
    let old_log = old.shell(&cluster, "trunkline log --json");
    old.shell(
        &cluster,
        "trunkline backup old; trunkline daemon stop; trunkline down --dir cluster",
    );

    cluster.restart();
    if has_mount {
        let script = "trunkline mount mounted >&2; cd mounted; grep -r . a new moved/b; ls
            trunkline status | grep -c Mounted; cd ..; trunkline release --force mounted >&2";
        let expected = "a:one\na:uncommitted\nnew:committed\nmoved/b:two\na\nmoved\nnew\n1\n";
        assert_eq!(cluster.shell(script).ok(), expected);
    }
    assert_holds_the_history(&cluster, &old_log);
    if has_drafts {
        assert_the_approved_draft_lands(&cluster);
    }
    cluster.shell("cd work; trunkline pull; trunkline land -m 'Local three'").ok();
    let newest = lands(&cluster.run("log -n 3 --json").ok());
    let messages = Vec::from_iter(newest.iter().map(|[.., message]| message));
    assert_eq!(messages, ["Local three", "Local two", "Local one"]);
    let files = cluster.shell("trunkline cat a; trunkline cat new; trunkline cat link || true");
    assert_eq!(files.ok(), "one\nfirst\nuncommitted\nsecond\n");

    cluster.shell("cp -r old continued; trunkline backup continued").ok();
    let before = everything(&cluster);
    let cluster = destroy_and_restore(cluster, "continued");
    assert!(everything(&cluster) == before);

    let cluster = destroy_and_restore(cluster, "old");
    assert_holds_the_history(&cluster, &old_log);
    if has_drafts {
        assert_eq!(cluster.run("submit d1 --json").error_json(1)["error"], "policy");
        assert!(cluster.run("draft show d1 --json").ok().contains(r#""vote":"approve""#));
        assert_eq!(cluster.run("cat lib/b --at d1").ok(), "reviewed\n");
    }
}

#[test]
fn the_data_of_feature_level_1_opens() {
    data_opens("32ae27e", 1);
}

#[test]
fn the_data_of_feature_level_2_opens() {
    data_opens("a0f6f1e", 2);
}

#[test]
fn the_data_of_feature_level_3_opens() {
    data_opens("978f3a5", 3);
}

#[test]
fn the_data_of_the_first_release_opens() {
    data_opens("b393457", 4);
}

#[test]
fn the_data_of_the_second_release_opens() {
    data_opens("128a5779", 5);
}

#[test]
fn the_data_of_the_third_release_opens() {
    data_opens("f20210f3", 6);
}

#[test]
fn a_pull_that_the_first_release_has_stopped_can_be_undone_or_finished() {
    let Some(old) = Version::first_release() else { return };
    let cluster = old.start_cluster("--caches 1");
    let kinds = &["checkout", "mount"][..if needs::fuse() { 2 } else { 1 }];
    old.shell(&cluster, "trunkline checkout theirs; cd theirs; seq 9 > a; trunkline land -m First");
    for kind in kinds {
        let work = "sed -i s/1/one/ a; trunkline commit -m One
            sed -i s/5/five/ a; echo new > b; trunkline commit -m Two; sed -i s/9/nine/ a";
        old.shell(&cluster, &format!("trunkline {kind} {kind}; cd {kind}; {work}"));
    }
    old.shell(&cluster, "cd theirs; sed -i s/1/uno/ a; trunkline land -m Theirs");
    for kind in kinds {
        old.shell(&cluster, &format!("cd {kind}; trunkline pull || test $? = 3"));
    }
    old.shell(&cluster, "trunkline daemon stop; trunkline down --dir cluster");

    cluster.restart();
    for kind in kinds {
        let mount = if *kind == "mount" { "trunkline mount mount >&2" } else { "" };
        let script = format!(
            "set -e; {mount}
            cd {kind}; trunkline undo >&2; echo $(cat a b)
            trunkline undo --to 2 >&2; sed -i '/^[<=>]/d' a; trunkline pull --continue >&2
            echo $(cat a b); trunkline diff | grep '^[-+][a-z0-9]'"
        );
        let expected =
            "one 2 3 4 five 6 7 8 nine new\none uno 2 3 4 five 6 7 8 nine new\n-9\n+nine\n";
        assert_eq!(cluster.shell(&script).ok(), expected, "{kind}");
    }
}

fn a_pull_that_the_first_release_was_killed_in_is_finished(kind: &str) {
    let Some(old) = Version::first_release().filter(|_| needs::programs(&["strace"])) else {
        return;
    };
    // No server serves both commands, so each has a cluster of its own with the same data.
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    let history =
        "trunkline checkout theirs; cd theirs; seq 9 | tee a b c > gone; trunkline land -m First
        sed -i s/1/uno/ a b c; rm gone; trunkline land -m Theirs";
    old.shell(&cluster, history);
    old.shell(&cluster, "trunkline daemon stop; trunkline down --dir cluster; cp -a cluster old");
    let use_old_cluster = "rm -r cluster; cp -a old cluster; trunkline up --detach --dir cluster";
    let mut kill_count = 0;
    // The first pull merges cleanly, and the second conflicts in the lower commit.
    for (line, merged) in [(3, "uno 2 mine"), (1, "mine uno 2 3")] {
        for call in ["rename", "renameat2"] {
            for count in 1.. {
                let killed = format!(
                    "trunkline {kind} work --at 1 >&2; cd work
                    sed -i s/{line}/mine/ a; trunkline commit -m One >&2
                    sed -i s/5/five/ a; echo new > d; trunkline commit -m Two >&2; sed -i s/9/nine/ a b
                    (strace -f -qq -o /dev/null -e trace={call} -e inject={call}:signal=KILL:when={count} \
                        trunkline pull) >&2 || echo $?
                    cd ..; trunkline daemon stop >&2"
                );
                old.shell(&cluster, use_old_cluster);
                let is_killed = old.shell(&cluster, &killed) == "137\n";
                old.shell(&cluster, "trunkline down --dir cluster");
                cluster.restart();
                let remount = if kind == "mount" { "trunkline mount work" } else { "true" };
                let finish = format!(
                    "set -e; {remount} >&2; cd work; trunkline pull >&2 || sed -i '/^[<=>]/d' a
                    trunkline pull >&2; echo $(cat *); trunkline diff | grep '^[-+][a-z0-9]' | xargs
                    trunkline status | grep -c ' One \\| Two '
                    cd ..; trunkline release --force work >&2; trunkline daemon stop >&2"
                );
                let others = "uno 2 3 4 5 6 7 8 nine uno 2 3 4 5 6 7 8 9 new";
                let expected =
                    format!("{merged} 4 five 6 7 8 nine {others}\n-9 +nine -9 +nine\n2\n");
                assert_eq!(cluster.shell(&finish).ok(), expected, "{call} {count}");
                cluster.run("down --dir cluster").ok();
                if !is_killed {
                    break;
                }
                kill_count += 1;
            }
        }
    }
    assert!(kill_count >= 8, "only {kill_count} pulls were killed");
}

#[test]
fn a_pull_that_the_first_release_was_killed_in_is_finished_in_a_checkout() {
    a_pull_that_the_first_release_was_killed_in_is_finished("checkout --method plain");
}

#[test]
fn a_pull_that_the_first_release_was_killed_in_is_finished_in_a_mount() {
    if needs::fuse() {
        a_pull_that_the_first_release_was_killed_in_is_finished("mount");
    }
}

#[test]
fn up_adds_a_search_node_to_a_cluster_of_the_first_release() {
    let (Some(old), new) = (Version::first_release(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0 --tls");
    old.shell(&cluster, "trunkline checkout work; cd work; echo one > a; trunkline land -m First");
    old.shell(&cluster, "trunkline daemon stop; trunkline down --dir cluster");
    cluster.configure("cache-1", "memory_bytes", 123_456_789);
    new.start_node(&cluster, "cache-1");
    assert_eq!(cluster.run("grep one").ok(), "a:one\n");
    assert!(cluster.read("cluster/cache-1/node.toml").contains("123456789"));
}

/// A job of release 0.1.0 saved no tombstones.
#[test]
fn an_upgraded_backup_job_keeps_the_cleaned_file_in_a_backup_without_tombstones() {
    let (Some(old), new) = (Version::second_release(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    let leak = "trunkline checkout work --method plain; cd work; (seq 900000; echo secret) > large
        trunkline land -m Leak; rm large; trunkline land -m Remove";
    old.shell(&cluster, leak);
    old.shell(&cluster, "trunkline purge large --at 1 --reason leak");
    let status = || old.shell(&cluster, "trunkline purge status || true");
    wait_until("the purge is done", || status().contains("done"));
    let clean = "(cd work; seq 900000 > large; trunkline land -m Clean); trunkline backup safe
        rm -r safe/tombstones; trunkline daemon stop; trunkline down --dir cluster";
    old.shell(&cluster, clean);
    cluster.restart();
    new.shell(&cluster, "trunkline backup safe; trunkline restore safe --dir restored");
}

/// Below the base level the cluster could not even remove that replica.
#[test]
fn older_data_takes_lands_although_an_added_replica_has_never_started() {
    let Some(old) = Version::second_release() else { return };
    let cluster = old.start_cluster("--caches 0 --git-gateways 0 --search-nodes 0");
    // Without the manifest, the command leaves it to the operator to start the replica.
    let before = format!(
        "(trunkline checkout work; cd work; echo one > a; trunkline land -m Before)
        mv cluster/cluster.json manifest
        trunkline cluster add-replica extra --host 127.0.0.1 --port {} --dir cluster
        mv manifest cluster/cluster.json; trunkline daemon stop; trunkline down --dir cluster",
        cluster.port(20)
    );
    old.shell(&cluster, &before);
    let _running =
        [1, 2, 3].map(|n| Version::newest().start_alone(&cluster, &format!("replica-{n}")));
    wait_until("the replicas serve", || cluster.run("head").code() == 0);
    assert_eq!(cluster.land("After", &[("b", "two")]), 2);
    let status = cluster.run("cluster status --dir cluster").to_string();
    assert!(status.contains("extra (joining)") && status.contains("Feature level 6."), "{status}");
}
