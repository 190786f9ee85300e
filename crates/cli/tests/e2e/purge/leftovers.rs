//! A secret that has come back, or that no revision names, is found and erased too.

use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;
use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq, pack_content};
use trunkline_protocol::{LandRequest, NewChangeset, PackedObject, Resends};

use super::{Secret, text};
use crate::backups::{first_object, object_file};
use crate::harness::{Cluster, wait_until};

#[test]
fn a_refused_land_brings_no_purged_chunk_back() {
    for policy in ["", "refuse_content = ['hunter2']"] {
        let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
        cluster.land("Leak", &[("dump", &secret.text), ("POLICY", policy)]);
        cluster.shell("trunkline checkout work --method plain; echo more >> work/dump").ok();
        cluster.land("Clean", &[("dump", &text(1, 4_000_000))]);
        cluster.purge("dump", 1);
        cluster.wait_until_erased();
        assert_ne!(cluster.run_in("work", "land -m More").code(), 0);
        secret.expect_gone(&cluster, "cluster/*");
    }
}

#[test]
fn a_repeated_purge_names_the_same_files_and_erases_what_has_come_back() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
    cluster.land("Leak", &[("dump", &secret.text)]);
    cluster.land("Clean", &[("dump", &text(1, 4_000_000))]);
    let first = cluster.purge("dump", 1);
    assert_eq!(first["sharing_chunks"], json!([{"at": "2", "path": "dump"}]));
    cluster.wait_until_erased();

    bring_back(&cluster, &secret);
    assert_eq!(cluster.purge("dump", 1), first);
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
    assert_eq!(cluster.run("purge status --json").json()["purges"].as_array().unwrap().len(), 1);
    cluster.run("verify").ok();
}

/// A writer has the secret's chunk waived, uploads it, and gives up.
fn bring_back(cluster: &Cluster, secret: &Secret) {
    let (runtime, client) = connect(cluster);
    let changes = json!([{"path": "other", "text": secret.text.clone() + "more"}]);
    let land = json!({"change_id": "other", "base": 2, "message": "Other", "changes": changes});
    cluster.write("land.json", land.to_string());
    assert_eq!(cluster.curl("replica-1", "/v1/land", &["--json", "@land.json"]).status, 503);
    let objects = pack(&(secret.text.clone() + "more"));
    wait_until("the secret is back", || {
        runtime.block_on(client.upload(objects.clone())).unwrap();
        !secret.holders(cluster, "cluster/*").is_empty()
    });
}

#[test]
fn a_purge_is_not_done_until_the_chunks_of_a_change_that_was_given_up_are_erased() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
    cluster.land("Leak", &[("dump", &secret.text)]);
    cluster.land("Remove", &[("dump", "")]);
    cluster.purge("dump", 1);
    cluster.wait_until_erased();
    cluster.write("clean", text(1, 4_000_000));
    let save = "trunkline checkout work --method plain; cd work; cp ../clean .
        trunkline draft save -m Clean";
    cluster.shell(save).ok();
    cluster.wait_until_erased();

    bring_back(&cluster, &secret);
    assert!(cluster.unfinished_nodes().contains("unfinished-change"));
    cluster.stop("replica-1", Signal::TERM);
    cluster.configure("replica-1", "upload_keep_s", 1);
    cluster.restart();
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
    cluster.shell("trunkline verify; trunkline cat clean --at d1 | cmp - clean").ok();
}

const COMMIT: &str = "git init -q repo; mv dump repo; cd repo; git add .
    git -c user.name=A -c user.email=a@example.com commit -qm Dump";

#[test]
fn no_refused_content_is_uploaded_by_an_import_or_while_the_policys_file_cannot_be_read() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 3_000_000));
    let policy = "refuse_content = ['^[0-9a-f]{32}$']";
    cluster.wait_until_only_stored(cluster.land("Rule", &[("POLICY", policy)]));
    cluster.write("dump", &secret.text);
    cluster.shell(COMMIT).ok();
    let expect_refusal = |script: String| {
        let refusal = cluster.shell(&script).to_string();
        assert!(refusal.contains("to hold nothing that matches"), "{refusal}");
        secret.expect_gone(&cluster, "cluster/*");
    };
    cluster.shell("trunkline checkout work app/ --method plain").ok();
    std::fs::remove_file(object_file(&cluster, "cluster/blobs", first_object(policy))).unwrap();
    expect_refusal(format!(
        "cd work; mkdir -p app; cp ../repo/dump app; trunkline land -m Dump --url {}",
        cluster.node("replica-1").url
    ));
    expect_refusal("trunkline import git repo --prefix imported".into());
}

#[test]
fn an_import_brings_in_a_file_that_has_chunks_of_a_purged_one() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
    cluster.land("Leak", &[("dump", &secret.text)]);
    cluster.land("Remove", &[("dump", "")]);
    cluster.purge("dump", 1);
    cluster.wait_until_erased();
    cluster.write("dump", text(1, 4_000_000));
    cluster.shell(COMMIT).ok();
    cluster.run("import git repo --prefix imported").ok();
    cluster.shell("trunkline cat imported/dump | cmp - repo/dump").ok();
}

fn pack(text: &str) -> Vec<PackedObject> {
    pack_content(text.as_bytes(), Mode::File).1.into_iter().map(Into::into).collect()
}

fn connect(cluster: &Cluster) -> (Runtime, Client) {
    let manifest = cluster.manifest();
    let config = Config::new(&manifest.url, &manifest.token);
    (Runtime::new().unwrap(), Client::new(config).unwrap())
}

#[test]
fn an_upload_that_no_revision_names_is_purged_by_a_local_copy() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 3_000_000));
    let (runtime, client) = connect(&cluster);
    runtime.block_on(client.upload_for_draft(pack(&secret.text))).unwrap();
    wait_until("it is staged", || !secret.holders(&cluster, "cluster/blobs").is_empty());
    cluster.write("copy", &secret.text);
    cluster.run("purge dump --local copy --reason refused").ok();
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
}

#[test]
fn the_versions_under_a_files_earlier_and_later_names_are_listed() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("first", &text(1, 2000))]);
    let rename = "trunkline checkout work --method plain; cd work; old=first
        for new in second third fourth; do
            mv $old $new; echo $new >> $new; trunkline land -m Rename; old=$new
        done";
    cluster.shell(rename).ok();
    let listed = cluster.purge("third", 3)["other_versions"].clone();
    let mut paths = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["path"].as_str()));
    paths.sort();
    assert_eq!(paths, ["first", "fourth", "second"].map(Some));
}

#[test]
fn a_purge_waits_for_a_cache_that_has_never_reported_and_says_why_the_store_fails() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "none")]);
    cluster.stop("replica-1", Signal::TERM);
    let describe = r#"sed -i 's/"cache:cache-1"/&, "cache:away"/' cluster/replica-1/node.toml"#;
    cluster.shell(&format!("{describe}; echo damage > cluster/blobs/claims")).ok();
    let _replica = cluster.start_alone("replica-1");
    cluster.purge("key", 1);
    wait_until("the cause is named", || cluster.run("purge status").ok().contains("is damaged"));
    cluster.shell("rm cluster/blobs/claims").ok();
    wait_until("only the cache is awaited", || {
        cluster.unfinished_nodes() == ["cache:away".into()].into()
    });
}

#[test]
fn a_purge_is_never_done_while_a_store_that_has_gone_back_holds_the_secret() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 1000));
    cluster.land("Leak", &[("key", &secret.text)]);
    cluster.wait_until_stored(cluster.land("Clean", &[("key", "none")]));
    cluster.copy_blob_store("snapshot");
    cluster.purge("key", 1);
    for _ in 0..3 {
        cluster.wait_until_erased();
        secret.expect_gone(&cluster, "cluster/blobs");
        cluster.signal("replica-1", Signal::STOP);
        cluster
            .shell("cp -a snapshot/?? cluster/blobs; rm cluster/blobs/revocations/*/purged-*")
            .ok();
        cluster.signal("replica-1", Signal::CONT);
    }
}

#[test]
fn a_purge_is_not_done_because_an_older_store_has_got_its_tombstones_back() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 1000));
    cluster.land("Leak", &[("key", &secret.text)]);
    cluster.wait_until_stored(cluster.land("Clean", &[("key", "none")]));
    cluster.copy_blob_store("snapshot");
    cluster.purge("key", 1);
    cluster.wait_until_erased();
    // With damaged claims, an erasure fails after it has stored the tombstones.
    let go_back = "echo damage > cluster/blobs/claims; cp -a snapshot/?? cluster/blobs
        rm -rf cluster/blobs/revocations/*/purged-* cluster/blobs/erased/*/*";
    cluster.stop("replica-1", Signal::TERM);
    cluster.shell(go_back).ok();
    cluster.restart();
    wait_until("the tombstone is back", || {
        cluster.shell("ls cluster/blobs/revocations/*/purged-*").code() == 0
    });
    // The replica then knows no more than one that never saw the tombstone missing.
    cluster.stop("replica-1", Signal::TERM);
    cluster.restart();
    wait_until("the store is awaited", || cluster.unfinished_nodes().contains("blob-store"));
    cluster.shell("rm cluster/blobs/claims").ok();
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/blobs");
}

#[test]
fn a_sender_goes_on_if_a_repeated_purge_takes_its_waiver_back() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
    cluster.land("Leak", &[("dump", &secret.text)]);
    cluster.land("Remove", &[("dump", "")]);
    let ((runtime, client), purged) = (connect(&cluster), pack(&secret.text));
    let (file, objects) = pack_content(text(1, 4_000_000).as_bytes(), Mode::File);
    let mut objects = Vec::from_iter(objects.into_iter().map(PackedObject::from));
    objects.retain(|object| purged.iter().all(|it| it.id != object.id));
    let stack = vec![NewChangeset {
        change_id: ChangeId::new("clean").unwrap(),
        message: "Clean".into(),
        authorship: None,
        changes: Changes::new(vec![Change::write("dump".parse().unwrap(), file)]).unwrap(),
        git_commit: None,
    }];
    let request = LandRequest { base: Seq(2), stack, objects, ..Default::default() };
    let mut resends = Resends::default();
    for waiver in 1..=2 {
        cluster.purge("dump", 1);
        cluster.wait_until_erased();
        let refusal = runtime.block_on(client.land(request.clone())).unwrap_err();
        // The chunk that a refusal names may differ by chance.
        assert!(refusal.message.contains(&format!("waiver {waiver}")), "{refusal}");
        assert!(resends.should_follow(&refusal), "{refusal}");
    }
}
