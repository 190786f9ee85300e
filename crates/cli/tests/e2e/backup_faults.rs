//! `backup` and `verify` when contents are lost, and when nodes or stores do not answer.

use std::fs;
use std::sync::Once;

use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;
use trunkline_backup::Backup;
use trunkline_store::{BlobStore, Config};

use crate::backups::{destroy_and_restore, first_object, object_file};
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

#[test]
fn contents_that_are_lost_damaged_or_unreadable_keep_no_later_land_out_of_a_backup() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    let names = ["damaged", "lost", "unreadable"];
    cluster.wait_until_only_stored(cluster.land("Old", &names.map(|name| (name, name))));
    cluster.copy_blob_store("intact");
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
    cluster.wait_until_servers_have_erased();
    let unaware = cluster.run("restore safe --dir unaware").to_string();
    assert!(unaware.contains("repeat each purge that was not yet done"), "{unaware}");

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

#[test]
fn a_purged_content_that_cannot_be_deleted_keeps_no_later_land_out_of_a_backup() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "clean")]);
    cluster.run("backup safe").ok();
    // Nobody can unlink a folder.
    let stuck = object_file(&cluster, "safe", first_object("secret"));
    fs::remove_file(&stuck).and_then(|()| fs::create_dir(&stuck)).unwrap();
    cluster.purge("key", 1);
    let seq = cluster.land("Later", &[("a", "1")]);
    let report = cluster.run("backup safe --json").error_json(1);
    assert!(report["seq"] == seq && report["holds_purged"] == true, "{report}");
    assert_eq!(cluster.run("restore safe --dir new --json").json()["seq"], seq);
    fs::remove_dir(stuck).unwrap();
    cluster.run("backup safe").ok();
}

#[test]
fn what_an_update_erases_meanwhile_is_no_damage_to_a_check_or_a_restore() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("first", "read first")]);
    cluster.run("backup safe").ok();
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "clean")]);
    cluster.shell("trunkline backup safe; cp -r safe copy").ok();
    cluster.purge("key", 2);
    let open = |name| BlobStore::open(&Config::Folder(cluster.path(name))).unwrap();
    let update_once = |place: &'static str| {
        let (once, cluster) = (Once::new(), &cluster);
        move |_| once.call_once(|| drop(cluster.run(&format!("backup {place}")).ok()))
    };
    Runtime::new().unwrap().block_on(async {
        let backup = Backup::open(open("safe")).await.unwrap();
        let report = backup.verify(Default::default(), &update_once("safe")).await.unwrap();
        assert!(report.damage.is_empty() && report.unchecked.is_empty(), "{report:?}");
        let backup = Backup::open(open("copy")).await.unwrap();
        let outcome = backup
            .restore(&open("new"), None, u64::MAX, &mut Vec::new(), &update_once("copy"))
            .await;
        assert!(outcome.err().unwrap().to_string().ends_with("try again"));
    });
}

#[test]
fn a_restore_heeds_the_later_purges_in_either_reused_store() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("key", "secret")]);
    let [ada, olga, _] = ["ada", "olga", "pat"].map(|name| Person::named(&cluster, name));
    cluster.run("token revoke pat").ok();
    let pat = Person::named(&cluster, "pat");
    for id in ["open", "landed"] {
        let version = ada.save(id, &[(id, id)]);
        [&olga, &pat].iter().for_each(|voter| drop(voter.vote(id, &version, "approve")));
    }
    ada.submit("landed").ok();
    cluster.land("Clean", &[("key", "clean")]);
    cluster.shell("trunkline backup safe; trunkline token revoke olga").ok();
    cluster.purge("key", 1);
    cluster.wait_until_servers_have_erased();
    cluster.shell("trunkline down --dir cluster; cp -a cluster/blobs old").ok();

    cluster.write("second.toml", "[store]\nfolder = 'empty'\n[second_store]\nfolder = 'old'\n");
    cluster.write("first.toml", "[store]\nfolder = 'old'\n");
    ["second.toml", "first.toml"].into_iter().fold(cluster, |cluster, file| {
        let cluster = destroy_and_restore(cluster, &format!("safe --store {file}"));
        assert_eq!(cluster.run("cat key --at 1 --json").error_json(1)["error"], "purged");
        let [open, landed] = ["open", "landed"].map(|id| Person::admin(&cluster).draft(id));
        assert!(open["reviews"][0].is_null() && landed["reviews"][0]["by"] == "olga");
        cluster
    });
}

fn cluster_with_two_stores() -> Cluster {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    let add_store = r#"trunkline down --dir cluster; mkdir -p second/founders
        printf '[second_store]\nfolder = "../second"\n' >> cluster/cluster.toml
        trunkline init cluster/cluster.toml --dir cluster; trunkline up --detach --dir cluster"#;
    cluster.shell(add_store).ok();
    cluster
}

/// `verify` and the weekly scrub share the repair.
#[test]
fn a_copy_that_cannot_be_read_is_replaced_from_the_other_store() {
    let cluster = cluster_with_two_stores();
    cluster.wait_until_only_stored(cluster.land("Work", &[("a", "text")]));
    let copy = object_file(&cluster, "second", first_object("text"));
    wait_until("both stores have it", || copy.exists());
    // Like a bad sector, a link to itself fails each read until the file is replaced.
    fs::remove_file(&copy).and_then(|()| std::os::unix::fs::symlink(&copy, &copy)).unwrap();
    cluster.run("verify").ok();
    assert!(fs::read(copy).is_ok());
}

#[test]
fn a_key_that_fails_in_one_of_two_stores_keeps_no_later_land_out_of_a_backup() {
    let cluster = cluster_with_two_stores();
    cluster.wait_until_only_stored(cluster.land("Old", &[("old", "old")]));
    // The node's error then names neither the key nor the cause.
    let [failing, missing] =
        ["cluster/blobs", "second"].map(|store| object_file(&cluster, store, first_object("old")));
    let intact = fs::read(&failing).unwrap();
    fs::remove_file(&failing).and_then(|()| fs::create_dir(&failing)).unwrap();
    fs::remove_file(missing).unwrap();
    let seq = cluster.land("New", &[("new", "new")]);
    let report = cluster.run("backup safe --json").error_json(1);
    assert_eq!((&report["seq"], &report["lost"]), (&json!(seq), &json!(["\"old\" of land 1"])));

    fs::remove_dir(&failing).and_then(|()| fs::write(&failing, intact)).unwrap();
    cluster.shell("trunkline backup safe; trunkline verify --backup safe").ok();
}

#[test]
fn a_key_that_fails_at_the_destination_keeps_no_later_land_out_of_a_backup() {
    let cluster = Cluster::small();
    cluster.run("backup safe").ok();
    let failing = object_file(&cluster, "safe", first_object("old"));
    fs::create_dir(&failing).unwrap();
    for name in ["old", "new"] {
        let seq = cluster.land("Work", &[(name, name)]);
        let report = cluster.run("backup safe --json").error_json(1);
        assert_eq!((&report["seq"], &report["lost"]), (&json!(seq), &json!(["\"old\" of land 1"])));
    }
    assert_eq!(cluster.run("restore safe --dir new --json").json()["seq"], 2);
    fs::remove_dir(failing).unwrap();
    cluster.shell("trunkline backup safe; trunkline verify --backup safe").ok();
}

#[test]
fn a_restored_cluster_never_starts_without_a_draft_that_another_cluster_has_collected() {
    let cluster = Cluster::small();
    let version = Person::admin(&cluster).save("fix", &[("a", "only in the draft")]);
    cluster.write("store.toml", "[store]\nfolder = 'cluster/blobs'\n");
    cluster
        .shell("trunkline backup safe; trunkline restore safe --dir new --store store.toml")
        .ok();
    crate::garbage::set_week(&cluster, 1);
    wait_until("the week is deleted", || {
        cluster.metric("replica-1", "trunkline_staging_weeks_deleted_total") > 0
    });
    cluster.run("down --dir cluster").ok();
    let up = format!("up --detach --replicas 1 --caches 1 --port {} --dir", cluster.port(0));
    let refusal = cluster.run(&format!("{up} new")).to_string();
    assert!(refusal.contains("has deleted the contents of a draft"), "{refusal}");

    cluster.run("restore safe --dir newer --store store.toml").ok();
    cluster.run(&format!("{up} newer")).ok();
    let read = format!(
        "unset TRUNKLINE_URL TRUNKLINE_TOKEN TRUNKLINE_CA
        TRUNKLINE_CONFIG=newer/client.toml trunkline cat a --at {version}"
    );
    assert_eq!(cluster.shell(&read).ok(), "only in the draft");
}

#[test]
fn a_restore_by_an_old_description_starts_no_cluster_that_undoes_a_purge() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "clean")]);
    cluster.shell("trunkline backup safe; trunkline down --dir cluster; cp -a cluster first").ok();
    cluster.write("store.toml", "[store]\nfolder = 'first/blobs'\n");
    let cluster = destroy_and_restore(cluster, "safe --store store.toml");
    cluster.purge("key", 1);
    cluster.shell("trunkline down --dir cluster; cp -a cluster second").ok();

    let repair =
        cluster.run("restore safe --dir scratch --store first/cluster.toml --json").error_json(1);
    assert_eq!(repair["store_unchecked"], true);
    assert_eq!(repair["repair_only"], true);
    assert!(!cluster.path("scratch/restored/history").exists());
    let cluster =
        destroy_and_restore(cluster, "safe --store second/cluster.toml --cluster-is-gone");
    assert_eq!(cluster.run("cat key --at 1 --json").error_json(1)["error"], "purged");
}

#[test]
fn init_refuses_a_backup_as_the_second_store() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    let add_store = r#"trunkline backup safe; trunkline down --dir cluster; mkdir safe/founders
        printf '[second_store]\nfolder = "../safe"\n' >> cluster/cluster.toml"#;
    cluster.shell(add_store).ok();
    let refusal = cluster.run("init cluster/cluster.toml --dir cluster");
    assert!(refusal.to_string().contains("holds a backup"), "{refusal}");
}
