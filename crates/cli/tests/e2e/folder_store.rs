//! A blob store's folder that loses its power or its volume.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use trunkline_model::{Mode, Object, pack_content};
use trunkline_store::{BlobStore, Config};

use crate::harness::{Cluster, Sandbox, needs, numbered, repository, wait_until};

/// An ext4 file system of its own.
struct Disk(Sandbox);

impl Disk {
    fn new() -> Self {
        let disk = Disk(Sandbox::new());
        disk.run("truncate -s 128M image; mkfs.ext4 -q -i 8192 image; mkdir disk");
        disk.run("mount -o loop image disk");
        disk
    }

    fn run(&self, script: &str) {
        self.0.finish(self.0.command("bash").args(["-ec", script])).ok();
    }

    fn blobs(&self) -> PathBuf {
        self.0.path("disk/blobs")
    }

    /// Drops all that has not been synced, and checks that it has.
    fn cut_power(&self) {
        // EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH.
        self.run(
            r#"echo unsynced > disk/canary
            perl -e 'open D, "<", "disk"; ioctl D, 0x8004587d, $flags = pack "I", 2 or die'
            umount -l disk; cp image next; mv next image; mount -o loop image disk
            test ! -s disk/canary"#,
        );
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.0.command("umount").args(["-l", "disk"]).status();
    }
}

fn objects(numbers: std::ops::Range<u64>) -> Vec<Object> {
    numbers.flat_map(|number| pack_content(numbered(number).1.as_bytes(), Mode::File).1).collect()
}

/// Each round is cut off while it puts again all that was stored before.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_folder_has_taken_survives_power_cuts_and_repeated_puts() {
    if !(needs::root() && needs::programs(&["mkfs.ext4", "perl"])) {
        return;
    }
    let (disk, mut stored) = (Disk::new(), 0);
    for (count, is_put_again) in [(1500, false), (1, false), (40, true), (300, true)] {
        let store = BlobStore::open(&Config::Folder(disk.blobs())).unwrap();
        store.put_all(objects(stored..stored + count)).await.unwrap();
        stored += count;
        let again = tokio::spawn(async move {
            while is_put_again && store.put_all(objects(0..stored)).await.is_ok() {}
        });
        disk.cut_power();
        again.abort();
        for object in objects(0..stored) {
            let found = fs::read(disk.blobs().join(BlobStore::key(object.id())));
            assert!(found.is_ok_and(|it| it == *object.packed()), "{object:?} of {stored} is lost");
        }
    }
}

#[test]
fn no_replica_starts_before_its_stores_volume_is_there() {
    let cluster = Cluster::with("--replicas 1 --caches 1");
    let head = cluster.land_numbered(0..10);
    let [blobs, away] = ["cluster/blobs", "away"].map(|name| cluster.path(name));
    cluster.stop("replica-1", Signal::TERM);
    cluster.stop("cache-1", Signal::TERM);
    fs::rename(&blobs, &away).unwrap();
    // As a cache that starts first would.
    BlobStore::open(&Config::Folder(blobs.clone())).unwrap();
    let refusal = cluster.run("up --detach --dir cluster");
    assert!(refusal.to_string().contains("mount its volume"), "{refusal}");
    let unit = fs::read_to_string(repository().join("deploy/trunkline@.service")).unwrap();
    assert!(
        unit.contains("\nStartLimitIntervalSec=0\n"),
        "systemd would give up after five starts"
    );

    fs::remove_dir_all(&blobs).unwrap();
    fs::rename(&away, &blobs).unwrap();
    cluster.restart();
    cluster.expect_checkout("machine", head, 0..10);
}

#[test]
fn a_replica_logs_why_its_blob_store_fails() {
    let cluster = Cluster::with("--caches 1");
    cluster.shell("mv cluster/blobs away").ok();
    cluster.land("First", &[("a", "one")]);
    let log = format!("cluster/{}/node.log", cluster.leader());
    let names_the_cause = |line: &str| line.contains("blob store fail") && line.contains("mounted");
    wait_until("the cause is logged", || cluster.read(&log).lines().any(names_the_cause));
}

#[test]
fn status_tells_when_one_of_two_stores_is_down_and_when_contents_have_only_one_copy() {
    let cluster = cluster_with_two_stores(1);
    cluster.stop("replica-1", Signal::TERM);
    cluster.configure("replica-1", "backlog_bytes_max", 2);
    cluster.restart();
    let wait_for_status = |text| wait_for_status(&cluster, text);
    wait_for_status("Both blob stores are up. Every content is in both");

    cluster.shell("mv cluster/blobs away").ok();
    wait_for_status("The first blob store is down. Every content is in both");
    assert_eq!(cluster.get("cache-1", "/v1/file/1/a").body, b"one");
    cluster.land("During", &[("b", "two")]);
    wait_for_status("The first blob store is down. Some contents may be in only one");

    cluster.shell("mv away cluster/blobs").ok();
    wait_for_status("Both blob stores are up. Every content is in both");
}

#[test]
fn status_does_not_call_a_new_store_complete_that_has_never_answered() {
    let cluster = cluster_with_two_stores(3);
    let wait_for_status = |text| wait_for_status(&cluster, text);
    let restart_in_turn = || {
        for name in ["replica-1", "replica-2", "replica-3"] {
            cluster.stop(name, Signal::TERM);
            cluster.restart();
        }
    };
    cluster.shell("mv second away").ok();
    restart_in_turn();
    wait_for_status("The second blob store is down. Every content is in both");

    let swap = r#"mkdir third; sed -i 's|/second"|/third"|' cluster/cluster.toml
        trunkline init cluster/cluster.toml --dir cluster"#;
    cluster.shell(swap).ok();
    restart_in_turn();
    wait_for_status("The second blob store is down. Some contents may be in only one");
    // A new leader says that anyway until it has read the stamps.
    cluster.land_numbered(0..10);
    assert!(cluster.run("cluster status").ok().contains("Some contents may be in only one"));
}

pub fn cluster_with_two_stores(replicas: usize) -> Cluster {
    let cluster = Cluster::with(&format!("--replicas {replicas} --caches 1 --git-gateways 0"));
    cluster.wait_until_only_stored(cluster.land("Before", &[("a", "one")]));
    let add_store = r#"trunkline down --dir cluster; mkdir -p second/founders
        printf '[second_store]\nfolder = "../second"\n' >> cluster/cluster.toml
        trunkline init cluster/cluster.toml --dir cluster; rm -r cluster/cache-1/data"#;
    cluster.shell(add_store).ok();
    for number in 1..=replicas {
        cluster.configure(&format!("replica-{number}"), "stored_keep_s", 0);
    }
    let seals = || cluster.shell("find cluster/blobs/founders -name 'seal-*' | sort").ok();
    let older_seals = seals();
    cluster.restart();
    wait_for_status(&cluster, "Both blob stores are up. Every content is in both");
    wait_until("the new leader has sealed the first store", || seals() != older_seals);
    cluster
}

fn wait_for_status(cluster: &Cluster, text: &str) {
    wait_until(text, || cluster.run("cluster status").ok().contains(text));
}

/// A draft's content gets such a key in a store that a cluster of release 0.2.0 has used.
#[test]
fn a_land_relies_on_no_permanent_key_that_only_one_of_two_stores_has() {
    let cluster = cluster_with_two_stores(1);
    let (admin, text) = (crate::review::Person::admin(&cluster), "the draft's text");
    admin.save("fix", &[("b", text)]);
    cluster.wait_until_only_stored(1);
    let object = &pack_content(text.as_bytes(), Mode::File).1[0];
    let [first, second] = ["cluster/blobs", "second"]
        .map(|it| crate::backups::object_file(&cluster, it, object.id()));
    fs::create_dir_all(first.parent().unwrap()).unwrap();
    fs::write(first, object.packed()).unwrap();
    admin.submit("fix").ok();
    wait_until("the second store has the landed content", || second.exists());
}

#[test]
fn a_deposed_leader_no_longer_reports_two_copies() {
    let cluster = cluster_with_two_stores(3);
    let old = cluster.leader();
    let reports_two = |name: &str| {
        let metrics = String::from_utf8(cluster.get(name, "/metrics").body.to_vec()).unwrap();
        metrics.contains("\ntrunkline_content_copies 2\n")
    };
    let others = ["replica-1", "replica-2", "replica-3"].into_iter().filter(|name| *name != old);
    assert!(reports_two(&old) && !others.clone().any(reports_two));
    cluster.signal(&old, Signal::STOP);
    wait_until("a new leader has checked the stores", || others.clone().any(reports_two));
    cluster.signal(&old, Signal::CONT);
    wait_until("the old leader withdraws", || !reports_two(&old));
}

#[test]
fn verify_passes_only_once_both_stores_hold_each_content_of_lands_and_drafts() {
    let cluster = cluster_with_two_stores(1);
    crate::review::Person::admin(&cluster).save("work", &[("b", "two")]);
    let [landed, saved] = ["one", "two"].map(crate::backups::first_object);
    let keys = [BlobStore::key(landed), format!("staging/0/{saved}")];
    let copies = ["cluster/blobs", "second"]
        .map(|store| keys.clone().map(|key| cluster.path(store).join(key)));
    wait_until("both stores have both", || copies.iter().flatten().all(|copy| copy.exists()));
    cluster.wait_until_only_stored(1);
    for in_one_store in &copies {
        in_one_store.iter().for_each(|copy| fs::remove_file(copy).unwrap());
        cluster.run("verify").ok();
        assert!(in_one_store.iter().all(|copy| copy.exists()));
    }
    cluster.shell("mv second away").ok();
    assert_eq!(
        cluster.run("verify --json").error_json(75)["unchecked"].as_array().unwrap().len(),
        2
    );
}

#[test]
fn each_of_two_stores_is_repaired_from_the_other() {
    let cluster = cluster_with_two_stores(1);
    let object = pack_content(b"one", Mode::File).1.remove(0);
    let copies = ["cluster/blobs", "second"]
        .map(|store| cluster.path(store).join(BlobStore::key(object.id())));
    let is_intact = |copy| fs::read(copy).is_ok_and(|bytes| bytes == *object.packed());
    for copy in &copies {
        fs::write(copy, "damage").unwrap();
        cluster.run("verify").ok();
        assert!(is_intact(copy));
    }

    // The leader changes while this week's comparison is still due.
    cluster.stop("replica-1", Signal::TERM);
    fs::remove_file(&copies[1]).unwrap();
    cluster.shell("rm cluster/blobs/mirror/*.week").ok();
    cluster.restart();
    wait_until("the deleted copy is back", || is_intact(&copies[1]));
}

#[test]
fn a_revocation_that_only_a_lost_store_took_is_written_into_the_remaining_one() {
    let cluster = cluster_with_two_stores(3);
    cluster.shell("mv cluster/blobs away; trunkline token revoke mallory").ok();
    let lose_second = r#"trunkline down --dir cluster; rm -r second away/pairs; mv away cluster/blobs
        sed -i '/^.second_store/,+1d' cluster/cluster.toml
        trunkline init cluster/cluster.toml --dir cluster"#;
    cluster.shell(lose_second).ok();
    cluster.restart();
    wait_until("it is there", || {
        cluster.shell("grep -r mallory cluster/blobs/revocations").code() == 0
    });
}
