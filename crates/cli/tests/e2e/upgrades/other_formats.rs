//! Data and files that an older or a newer version wrote.

use insta::assert_snapshot;
use serde_json::{Value, json};
use trunkline_model::{
    ChangeId, Changes, Changeset, ChangesetId, Extensions, Header, Mode, Timestamp, codec,
    pack_content,
};
use trunkline_store::BlobStore;

use crate::backups::{destroy_and_restore, everything};
use crate::harness::{Cluster, Sandbox, repository, wait_until};

/// `format-1/` holds a backup that commit 914f062 made, and that commit's `log --json`.
#[test]
fn a_backup_in_format_1_is_restored_with_its_numbers_and_ids_and_can_be_continued() {
    let sandbox = Sandbox::new();
    let fixture = repository().join("crates/cli/tests/e2e/upgrades/format-1");
    sandbox.shell(&format!("cp -r '{}'/* .", fixture.display())).ok();
    sandbox.run("restore backup --dir cluster").ok();
    let cluster = Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1");

    let identities = |log: Value| {
        let fields = ["seq", "id", "change_id", "author", "landed_by", "time", "message"];
        let lands = log["lands"].as_array().unwrap().iter();
        Vec::from_iter(lands.map(|land| fields.map(|field| land[field].clone())))
    };
    let before = serde_json::from_str(&cluster.read("log.json")).unwrap();
    assert_eq!(identities(cluster.run("log --json").json()), identities(before));
    assert_eq!(cluster.run("cat renamed").ok(), "one\n");
    assert!(cluster.run("cat large").ok() == "a line of a large file\n".repeat(60_000));
    let changes = json!([{"path": "a", "text": "one\n"}, {"path": "dir/b", "text": "two\n"}]);
    let retry = json!({"change_id": "first", "base": 1, "message": "First", "changes": changes});
    assert_eq!(cluster.post("cache-1", "/v1/land", &retry).json(), json!({"seq": 2}));

    // The backup now gets a segment in the new format after its old ones.
    assert_eq!(cluster.land("After", &[("a", "three")]), 6);
    assert_eq!(cluster.run("backup backup --json").json()["lands"], 1);
    let before = everything(&cluster);
    assert!(everything(&destroy_and_restore(cluster, "backup")) == before);
}

/// The changeset's id covers the field, and `backup` and `restore` check every id. So the field has
/// passed intact through the replicas' state, a snapshot, the feed, a cache and the backup.
#[test]
fn a_header_field_from_a_newer_version_is_stored_and_passed_on() {
    let mut extensions = Extensions::default();
    extensions.insert(900, b"from a newer version".into());
    let header = Header {
        change_id: ChangeId::new("newer").unwrap(),
        author: "ada".into(),
        landed_by: "ada".into(),
        time: Timestamp(1),
        message: "Newer".into(),
        extensions,
    };
    let changeset = Changeset { parent: ChangesetId::ROOT, header, changes: Changes::default() };
    let (sandbox, id) = (Sandbox::new(), changeset.id());
    let (file, objects) = pack_content(&codec::encode(&[changeset]), Mode::File);
    sandbox.write(&format!("newer/{}", BlobStore::key(objects[0].id())), objects[0].packed());
    let segment = json!({"through": {"seq": 1, "id": id}, "changesets": file, "format": 4});
    let index = json!({"format": 2, "segments": [segment], "new_field": true});
    sandbox.write("newer/backup.json", index.to_string());
    sandbox.run("restore newer --dir cluster").ok();

    let cluster = Cluster::in_sandbox(sandbox, "--caches 1");
    cluster.wipe("replica-3");
    cluster.restart();
    for node in ["cache-1", "replica-3"] {
        cluster.run(&format!("backup via-{node} --url {}", cluster.node(node).url)).ok();
        let index: Value =
            serde_json::from_str(&cluster.read(&format!("via-{node}/backup.json"))).unwrap();
        assert_eq!(index["segments"], json!([segment]));
    }
}

#[test]
fn a_data_folder_in_another_format_is_refused_and_left_unchanged() {
    let cluster = Cluster::with("--replicas 1 --caches 0");
    cluster.land("First", &[("a", "one")]);
    cluster.run("down --dir cluster").ok();
    let serve_as = |format: u32| {
        let in_data = |script| cluster.shell(&format!("cd cluster/replica-1/data; {script}")).ok();
        let contents = "find . -type f -exec cksum {} + | sort";
        let before = in_data(format!("rm format-*; touch format-{format}; {contents}"));
        let mut serve = cluster.trunkline("serve replica --config cluster/replica-1/node.toml");
        let refusal = cluster.finish(serve.env("TRUNKLINE_LOG", "off"));
        let failure = cluster.run("up --detach --dir cluster --json").error_json(1);
        assert!(failure["message"].as_str().unwrap().contains("version of trunkline"), "{failure}");
        assert_eq!(in_data(contents.into()), before);
        refusal
    };
    assert_snapshot!(serve_as(2), @"
    [stderr]
    Error: cannot use the data folder data: an older version of trunkline wrote it (format 2), and this version cannot read it. The folder is unchanged. To bring the data over, start the cluster and run `trunkline backup` with the older version, then `trunkline restore` with this one
    [exit 1]
    ");
    assert_snapshot!(serve_as(900), @"
    [stderr]
    Error: cannot use the data folder data: a newer version of trunkline wrote it (format 900), and this version reads up to format 7; run the newer version
    [exit 1]
    ");
}

/// Every version refuses a format that it does not know before it opens the folder's databases.
#[test]
fn a_data_folder_is_marked_with_the_feature_level_as_its_format() {
    let cluster = Cluster::with("--replicas 1 --caches 0");
    let mark = cluster.path("cluster/replica-1/data/format-7");
    wait_until("the folder is marked", || mark.exists());
    cluster.restart();
    cluster.land("First", &[("a", "one")]);
}

#[test]
fn a_node_starts_with_settings_from_a_newer_version_and_warns_of_them() {
    let cluster = Cluster::small();
    cluster.run("down --dir cluster").ok();
    for node in ["replica-1", "cache-1"] {
        let path = format!("cluster/{node}/node.toml");
        let config = cluster.read(&path).replace("[server]", "[server]\nnew_port = 1");
        cluster.write(&path, format!("new_setting = true\n{config}\n[new_table]\nsize = 1\n"));
    }
    cluster.restart();
    assert_eq!(cluster.land("First", &[("a", "one")]), 1);
    for node in ["replica-1", "cache-1"] {
        let log = || cluster.read(&format!("cluster/{node}/node.log"));
        for setting in ["new_setting", "server.new_port", "new_table"] {
            let warning = format!(r#""setting":"{setting}""#);
            wait_until(&format!("{node} has logged {warning}"), || log().contains(&warning));
        }
    }
}
