//! No file keeps a purged content, whoever was down and whatever is restored.

use std::collections::BTreeSet;
use std::time::Instant;

use rustix::process::Signal;

use super::{Secret, text};
use crate::harness::{Cluster, needs, note, wait_until};
use crate::review::Person;

const EVERYWHERE: &str = "cluster/* cache backup";

#[test]
fn no_server_node_cache_or_backup_keeps_the_secret_and_git_ids_stay() {
    let cluster = Cluster::start();
    let secrets = [(1, 0), (2, 4000), (3, 4_000_000), (4, 4000)]
        .map(|(seed, bytes)| Secret::within(seed, bytes));
    let [tiny, small, large, drafted] = &secrets;
    cluster.land(
        "Leak",
        &[("tiny", &tiny.text), ("small", &small.text), ("large", &large.text), ("kept", "kept")],
    );
    let draft = Person::admin(&cluster).save("leak", &[("drafted", &drafted.text)]);
    cluster.run(&format!("checkout before --at {draft} --method plain")).ok();
    crate::search::wait_until_indexed(&cluster);
    assert_eq!(small.holders(&cluster, "cluster/search-1").len(), 1);
    let cleaned = text(3, 4_000_000);
    cluster.land("Clean", &[("tiny", "none"), ("small", "none"), ("large", &cleaned)]);
    cluster.run("backup backup").ok();
    cluster.wait_until_stored(2);
    let git = cluster.node("git-1").url.replace("://", "://me:$TRUNKLINE_TOKEN@") + "/trunk.git";
    let clone = |flags: &str| {
        format!(
            "rm -rf trunk; no_proxy='*' git clone -q {flags} {git}; git -C trunk log --format=%H"
        )
    };
    let commits = cluster.shell(&clone("")).ok();
    for secret in &secrets {
        let places = "cluster/replica-3/data/{log,state} cluster/{blobs,cache-2} cache backup";
        wait_until("the search finds the secret in each tier", || {
            secret.holders(&cluster, places).len() == 6
        });
    }

    ["replica-3", "cache-2", "search-1"]
        .into_iter()
        .for_each(|node| cluster.stop(node, Signal::KILL));
    cluster.wipe("git-1");
    cluster.leader();
    ["tiny", "small", "large"].into_iter().for_each(|path| drop(cluster.purge(path, 1)));
    assert_eq!(
        cluster.purge("drafted", &draft)["content"],
        cluster.purge("drafted", &draft)["content"]
    );
    let down =
        BTreeSet::from(["cache:cache-2", "replica:replica-3", "search:search-1"].map(String::from));
    cluster.run("backup backup").ok();
    wait_until("only the nodes that are down are left", || cluster.unfinished_nodes() == down);
    for secret in &secrets {
        secret.expect_gone(&cluster, "cluster/{replica-1,replica-2,cache-1,blobs}");
    }
    cluster.restart();
    cluster.expect_purged_everywhere("1/small");
    cluster.expect_purged_everywhere("1/large");
    cluster.wait_until_erased();
    cluster.run("checkout after --method plain").ok();
    secrets.iter().for_each(|secret| secret.expect_gone(&cluster, EVERYWHERE));

    assert_eq!(cluster.run("grep -l . --at 1").ok(), "kept\n");
    assert!(cluster.read("after/large") == cleaned);
    cluster.shell("trunkline verify; trunkline verify --backup backup").ok();
    assert_eq!(cluster.shell(&clone("--filter=blob:none")).ok(), commits);
    assert!(commits.starts_with(&cluster.shell(&clone("--depth 1")).ok()));
    assert_eq!(cluster.shell(&clone("")).ok().trim(), commits.lines().next().unwrap());
    Person::admin(&cluster).land("again", &[("again", &small.text)]).refused(410, "purged");
    Person::admin(&cluster).land("again", &[("again", &large.text)]).refused(410, "purged");
    Person::admin(&cluster).submit("leak").refused(410, "purged");
    secrets.iter().for_each(|secret| secret.expect_gone(&cluster, EVERYWHERE));

    cluster
        .shell(
            "trunkline down --dir cluster; rm -r cluster; trunkline restore backup --dir cluster",
        )
        .ok();
    let cluster = cluster.start_again("--replicas 1 --caches 1");
    cluster.wait_until_erased();
    cluster.expect_purged_everywhere("1/tiny");
    Person::admin(&cluster).land("again", &[("again", &small.text)]).refused(410, "purged");
    cluster.run("verify").ok();
    secrets.iter().for_each(|secret| secret.expect_gone(&cluster, EVERYWHERE));
}

#[test]
fn a_purge_under_load_loses_no_land_even_if_every_replica_then_crashes() {
    let (cluster, secret) = (Cluster::start(), Secret::within(1, 4000));
    cluster.land("Leak", &[("key", &secret.text)]);
    cluster.land("Clean", &[("key", "none")]);
    cluster.under_load(|load| {
        load.wait_for_progress();
        let began = Instant::now();
        cluster.purge("key", 1);
        cluster.wait_until_erased();
        note(format!("the purge was done after {:?}", began.elapsed()));
        secret.expect_gone(&cluster, "cluster/*");
        cluster.names("replica").iter().for_each(|name| cluster.stop(name, Signal::KILL));
        cluster.restart();
        load.wait_for_progress();
    });
    cluster.run("verify").ok();
}

#[test]
fn no_old_disk_late_put_loss_of_data_or_older_backup_undoes_a_purge() {
    let (mut cluster, secret) = (Cluster::start(), Secret::within(1, 4000));
    cluster.land("Leak", &[("key", &secret.text), ("kept", "kept")]);
    cluster.run("backup backup").ok();
    cluster.wait_until_stored(1);
    cluster.stop("replica-2", Signal::TERM);
    cluster.shell("cp -a cluster/replica-2/data old-disk").ok();
    cluster.copy_blob_store("old-blobs");
    cluster.restart();
    cluster.land("Clean", &[("key", "none")]);
    cluster.purge("key", 1);
    cluster.wait_until_servers_have_erased();

    cluster.stop("replica-2", Signal::TERM);
    cluster.shell("cd cluster; rm -r replica-2/data; mv ../old-disk replica-2/data; cp -a ../old-blobs/?? blobs").ok();
    assert!(secret.holders(&cluster, "cluster/*").contains("cluster/replica-2"));
    cluster.restart();
    wait_until("the old copies are erased", || secret.holders(&cluster, "cluster/*").is_empty());

    let second = Secret::within(2, 4000);
    cluster.stop_the_survivor_at(cluster.land("Leak again", &[("key", &second.text)]));
    cluster.leader();
    cluster.land("Clean again", &[("key", "none")]);
    cluster.purge("key", 3);
    cluster.lose_all_but_the_survivor();
    cluster.restart();
    cluster.expect_purged_everywhere("3/key");
    wait_until("the survivor's copies are erased", || {
        second.holders(&cluster, "cluster/*").is_empty()
    });
    cluster.wait_until_servers_have_erased();

    cluster.write("store.toml", format!("[store]\nfolder = {:?}\n", cluster.path("blobs")));
    let restore = "trunkline restore backup --dir cluster --store store.toml";
    cluster
        .shell(&format!(
            "trunkline down --dir cluster; mv cluster/blobs .; rm -r cluster; {restore}"
        ))
        .ok();
    secret.expect_gone(&cluster, "blobs");
    let cluster = cluster.start_again("--replicas 1 --caches 1 --warm --store store.toml");
    cluster.expect_purged_everywhere("1/key");
    assert_eq!(cluster.run("checkout head --json").json()["purged"][0], "key");
    cluster.shell("trunkline verify; trunkline backup backup --take-over").ok();
    secret.expect_gone(&cluster, "blobs cluster/* cache backup");
}

#[test]
fn an_old_disk_that_has_caught_up_and_crashed_is_still_erased() {
    let (cluster, secret) = (Cluster::start(), Secret::within(1, 4000));
    cluster.land("Leak", &[("key", &secret.text)]);
    cluster.land("Clean", &[("key", "none")]);
    let holders = || secret.holders(&cluster, "cluster/replica-2/data/log");
    wait_until("the log has the secret", || !holders().is_empty());
    cluster.shell("cat cluster/replica-2/data/log/*.raftlog > old-log").ok();
    cluster.purge("key", 1);
    cluster.wait_until_erased();

    // Such a disk has the current state, with its own report, beside a dead file of the old log.
    cluster.stop("replica-2", Signal::TERM);
    let data = "cluster/replica-2/data";
    cluster.shell(&format!("mv old-log {data}/log/0000000000000001.raftlog.reserved")).ok();
    cluster.shell(&format!("rm -f {data}/state/erased")).ok();
    cluster.restart();
    wait_until("the old file is erased", || holders().is_empty());
}

#[test]
fn a_purge_waits_for_room_instead_of_filling_the_disk() {
    if !needs::overlays() {
        return;
    }
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4000));
    cluster.land("Leak", &[("key", &secret.text)]);
    cluster.land("Clean", &[("key", "none")]);
    cluster.stop("replica-1", Signal::TERM);
    let data = "cluster/replica-1/data";
    let script = format!(
        "mv {data} old; mkdir {data}; mount -t tmpfs -o mode=700 small {data}; cp -a old/. {data}
         mount -o remount,size=$(($(du -sk {data} | cut -f1) + 4000))k {data}"
    );
    cluster.shell(&script).ok();
    cluster.restart();
    cluster.purge("key", 1);
    wait_until("the replica asks for room", || {
        cluster.shell("grep -rq 'MiB of free space' cluster --include '*.log'").code() == 0
    });
    cluster.land("Meanwhile", &[("other", "text")]);
    cluster.shell(&format!("mount -o remount,size=1g {data}")).ok();
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
    cluster.stop("replica-1", Signal::TERM);
    cluster.shell(&format!("umount -l {data}")).ok();
}
