//! `backup` and `verify` when contents are lost, and when nodes or stores do not answer.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::backups::{destroy_and_restore, first_object, object_file};
use crate::harness::Cluster;

#[test]
fn contents_that_are_lost_damaged_or_unreadable_keep_no_later_land_out_of_a_backup() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    let names = ["damaged", "lost", "unreadable"];
    cluster.wait_until_only_stored(cluster.land("Old", &names.map(|name| (name, name))));
    cluster.shell("cp -a cluster/blobs intact").ok();
    let [damaged, lost, unreadable] =
        names.map(|text| object_file(&cluster, "cluster/blobs", first_object(text)));
    fs::write(damaged, "rot").unwrap();
    fs::remove_file(lost).unwrap();
    fs::remove_file(&unreadable).and_then(|()| fs::create_dir(&unreadable)).unwrap();

    for text in ["later", "latest"] {
        let seq = cluster.land("New", &[("new", text)]);
        let report = cluster.run("backup safe --json").error_json(1);
        let lost = names.map(|name| format!("{name:?} of land 1"));
        assert_eq!((&report["seq"], &report["lost"]), (&json!(seq), &json!(lost)));
    }
    let report = cluster.run("verify --backup safe --json").error_json(1);
    assert_eq!(report["damage"].as_array().unwrap().len(), 3);

    fs::remove_dir(unreadable).unwrap();
    let repair = "cp -r intact/?? cluster/blobs; cp -r safe repaired
        trunkline backup repaired; trunkline verify --backup repaired";
    cluster.shell(repair).ok();
    assert_eq!(
        cluster.run("restore safe --dir other --json").json()["lost"][1],
        "\"lost\" of land 1"
    );
    assert_eq!(destroy_and_restore(cluster, "safe").run("cat new").ok(), "latest");
}

#[test]
fn a_blob_store_that_is_away_is_neither_a_loss_nor_damage() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    cluster.wait_until_only_stored(cluster.land("First", &[("a", "one")]));
    cluster.shell("mv cluster/blobs away").ok();
    let report = cluster.run("verify --json --record record.json").error_json(75);
    assert!(report["unchecked"][0].as_str().unwrap().starts_with("\"a\" of land 1"), "{report}");
    assert_eq!((&report["damage"], &report["retryable"]), (&json!([]), &json!(true)));
    assert_eq!(cluster.run("backup safe").code(), 75);
    assert_eq!(cluster.run("restore safe --dir new --json").json(), json!({"seq": 0}));
}

#[test]
fn verify_names_a_replica_that_is_down_as_unchecked() {
    let cluster = Cluster::with("--replicas 3 --caches 1 --git-gateways 0");
    cluster.land("First", &[("a", "one")]);
    let (replicas, leader) = (cluster.names("replica"), cluster.leader());
    let urls = Vec::from_iter(replicas.iter().map(|name| cluster.node(name).url)).join(",");
    cluster.stop(replicas.iter().find(|name| **name != leader).unwrap(), Signal::TERM);
    for url in [urls, cluster.node("cache-1").url] {
        let report = cluster.run(&format!("verify --json --url {url}")).error_json(75);
        assert!(report["damage"] == json!([]) && report["unchecked"][0].is_string(), "{report}");
    }
}

#[test]
fn a_restore_names_the_purged_files_at_the_head_of_the_trunk_and_of_each_open_branch() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("first", "secret"), ("second", "secret")]);
    cluster
        .shell(
            "trunkline branch create open; trunkline branch create old; trunkline branch close old",
        )
        .ok();
    cluster.land("Half", &[("first", "clean")]);
    cluster.shell("trunkline backup safe; trunkline branch close open").ok();
    cluster.land("Rest", &[("second", "clean")]);
    cluster.purge("first", 1);
    cluster.wait_until_erased();
    let unaware = cluster.run("restore safe --dir unaware").to_string();
    assert!(unaware.contains("knows no purge that came after its last run"), "{unaware}");

    cluster.run("down --dir cluster").ok();
    cluster.write("store.toml", "[store]\nfolder = \"cluster/blobs\"\n");
    let restored = cluster.run("restore safe --dir new --store store.toml --json").json();
    let expected = [
        "\"second\" on the trunk",
        "\"first\" on the branch open",
        "\"second\" on the branch open",
    ];
    assert_eq!(restored["purged"], json!(expected));
}
