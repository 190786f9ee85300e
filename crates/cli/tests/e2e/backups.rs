//! `backup`, `restore` and `verify`.

use std::fs;
use std::path::PathBuf;

use insta::assert_snapshot;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use trunkline_client::{Client, Config};
use trunkline_model::{Mode, ObjectId, pack_content};
use trunkline_store::BlobStore;

use crate::garbage::{set_week, week};
use crate::harness::{Cluster, wait_until};

/// Lands of every kind: modes, a deletion, none, a chunked file, a list too long for the feed.
pub fn land_variety(cluster: &Cluster) {
    cluster.land("First", &[("a", "one"), ("dir/b", "two")]);
    let kinds = json!([
        {"path": "run", "base64": "AP8=", "mode": "exec"},
        {"path": "link", "text": "a", "mode": "symlink"},
        {"path": "dir/b", "delete": true},
    ]);
    cluster.land_changes("Kinds", kinds);
    cluster.land("Nothing", &[]);
    cluster.land("Large", &[("large", &large_text())]);
    let many = (0..5000).map(|n| json!({"path": format!("many/{n}"), "text": (n % 7).to_string()}));
    cluster.land_changes("Many", many.collect());
}

fn large_text() -> String {
    (0..400_000).map(|n| format!("{n}\n")).collect()
}

/// Every changeset with its hash, and through the export every file's bytes at every number.
pub fn everything(cluster: &Cluster) -> (Value, Vec<u8>) {
    let export = cluster.run("export git");
    export.ok();
    (cluster.run("log --json").json(), export.output.stdout)
}

/// Restores into the place of the cluster, of which nothing is left.
pub fn destroy_and_restore(cluster: Cluster, restore: &str) -> Cluster {
    cluster.run("down --dir cluster").ok();
    fs::remove_dir_all(cluster.path("cluster")).unwrap();
    cluster.run(&format!("restore {restore} --dir cluster")).ok();
    cluster.start_again("")
}

/// What a restore must keep of a draft: all of a landed one. Any other loses what spoke for it, and what the
/// queue has said of its last submit. Its needs follow from the rest.
fn lasting_part(mut draft: Value) -> Value {
    if draft["state"] != "landed" {
        let is_on_candidate = |it: &Value| it["at"].as_str().unwrap().starts_with('q');
        draft["reviews"].as_array_mut().unwrap().retain(|it| it["vote"] != "approve");
        draft["checks"]
            .as_array_mut()
            .unwrap()
            .retain(|it| it["passed"] == false && !is_on_candidate(it));
        draft.as_object_mut().unwrap().retain(|key, _| key != "needs" && key != "ejected");
    }
    draft
}

#[track_caller]
pub fn expect_restored(after: &Value, before: &Value) {
    let mut after = after.clone();
    if after["state"] != "landed" {
        after
            .as_object_mut()
            .unwrap()
            .retain(|key, value| key != "needs" && !(key == "ejected" && value.is_null()));
    }
    assert_eq!(after, lasting_part(before.clone()));
}

pub fn object_file(cluster: &Cluster, store: &str, id: ObjectId) -> PathBuf {
    cluster.path(store).join(BlobStore::key(id))
}

pub fn first_object(text: &str) -> ObjectId {
    pack_content(text.as_bytes(), Mode::File).1[0].id()
}

#[test]
fn everything_is_destroyed_and_every_number_comes_back() {
    let cluster = Cluster::start();
    land_variety(&cluster);
    assert_snapshot!(cluster.run("backup safe"), @"The backup holds everything up to 5. New: 5 lands, 16 objects.");
    cluster.under_load(|_| cluster.run("backup safe").ok());
    cluster.run("backup safe").ok();
    let seq = cluster.land("Rename", &[("copy", &large_text()), ("new", "only this is new")]);
    assert_eq!(
        cluster.run("backup safe --json").json(),
        json!({"seq": seq, "lands": 1, "objects": 1})
    );
    let before = everything(&cluster);

    let cluster = destroy_and_restore(cluster, "safe");
    assert!(everything(&cluster) == before);
    cluster.run("verify").ok();
    let changes = json!([{"path": "a", "text": "one"}, {"path": "dir/b", "text": "two"}]);
    let retry = json!({"change_id": "change-1", "base": 0, "message": "First", "changes": changes});
    assert_eq!(cluster.post("cache-1", "/v1/land", &retry).json(), json!({"seq": 1}));
    assert_eq!(cluster.land("After", &[("a", "three")]), seq + 1);
    assert_eq!(cluster.run("backup safe --take-over --json").json()["lands"], 1);
}

#[test]
fn clients_from_before_a_restore_are_told_and_never_see_lost_numbers() {
    let cluster = Cluster::small();
    cluster.land("Kept", &[("a", "kept")]);
    cluster.run("backup old").ok();
    cluster.land("Lost", &[("a", "lost")]);
    cluster.run("backup newer").ok();
    cluster.run("checkout before").ok();
    let old_token = cluster.manifest().token;

    let cluster = destroy_and_restore(cluster, "old");
    let refusal = cluster.run(&format!("head --json --token {old_token}")).error_json(1);
    assert_eq!(refusal["error"], "wrong_trunk");
    assert_eq!(cluster.run("head").ok(), "1\n");
    assert_eq!(cluster.land("Other", &[("a", "other")]), 2);
    cluster.run("checkout after --at 2").ok();
    assert_eq!(cluster.read("after/a"), "other");
    assert_snapshot!(cluster.run("backup newer --take-over"), @"
    [stderr]
    Error: the backup ends at a land 2 that this cluster does not have; back up to a new place
    [exit 1]
    ");
}

#[test]
fn verify_names_damage_in_the_blob_store_although_caches_hold_good_copies() {
    let cluster = Cluster::small();
    land_variety(&cluster);
    cluster.run("checkout warm a large").ok();
    let ids = ["one", "two", &large_text()].map(first_object);
    let [one, two, chunk] = ids.map(|id| object_file(&cluster, "cluster/blobs", id));
    cluster.wait_until_only_stored(5);
    assert_snapshot!(cluster.run("verify"), @"Verified 5 lands and 16 objects: nothing is damaged.");
    cluster.run("backup safe").ok();

    fs::write(one, "rot").unwrap();
    fs::remove_file(two).unwrap();
    fs::remove_file(chunk).unwrap();
    let filters = vec![("[0-9a-f]{64}", "[ID]")];
    insta::with_settings!({filters => filters}, { assert_snapshot!(cluster.run("verify"), @r#"
    [stderr]
    Error: there is damage
      "a" of land 1: in the blob store, object [ID] is damaged: it is truncated; land a copy of the file with `--upload-all` to repair it
      "dir/b" of land 1: object [ID] is missing
      "large" of land 4: object [ID] is missing
    Hint: docs/guides/backups.md says how to repair each kind
    [exit 1]
    "#); });

    // The repair that docs/guides/backups.md gives.
    cluster.run("restore safe --dir scratch --store cluster/cluster.toml").ok();
    cluster.run("verify").ok();
}

#[test]
fn verify_with_a_record_checks_what_is_new_and_comes_round_to_old_damage() {
    let cluster = Cluster::small();
    // The last two lands leave the tree as it was.
    for text in ["one", "two", "two", "two"] {
        cluster.land("Edit", &[("a", text)]);
        cluster.run("backup safe").ok();
    }
    cluster.wait_until_only_stored(4);
    for (flags, store) in [("", "cluster/blobs"), ("--backup safe", "safe")] {
        let verify = || cluster.run(&format!("verify --json --record record.json {flags}"));
        assert_eq!(verify().json()["lands"], 4);
        fs::write(object_file(&cluster, store, first_object("one")), "rot").unwrap();
        for _ in 0..3 {
            assert_eq!(verify().json()["lands"], 1);
        }
        for _ in 0..2 {
            let failure = verify().to_string();
            assert!(failure.contains("of land 1") && failure.contains("[exit 1]"), "{failure}");
        }
    }
    cluster.land("New", &[("b", "new")]);
    cluster.run("backup safe").ok();
    fs::remove_file(object_file(&cluster, "safe", first_object("new"))).unwrap();
    let failure = cluster.run("verify --record record.json --backup safe").to_string();
    assert!(failure.contains("of land 5") && failure.contains("of land 1"), "{failure}");

    // The record knows nothing of a new backup in the same place.
    cluster.shell("rm -r safe; trunkline backup safe").ok();
    let report = cluster.run("verify --json --record record.json --backup safe").json();
    assert_eq!(report["lands"], 5);

    fs::write(cluster.path("notes.txt"), "mine").unwrap();
    assert!(cluster.run("verify --record notes.txt").to_string().contains("name another file"));
    assert_eq!(fs::read(cluster.path("notes.txt")).unwrap(), b"mine");
}

#[test]
fn a_damaged_backup_is_named_and_never_restored() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one"), ("b", "two")]);
    cluster.run("backup safe").ok();
    assert_eq!(cluster.run("verify --backup safe --json").json()["objects"], 2);
    fs::write(object_file(&cluster, "safe", first_object("two")), "rot").unwrap();
    let found = cluster.run("verify --backup safe --json").error_json(1);
    assert!(found["damage"][0].as_str().unwrap().starts_with("\"b\" of land 1: "), "{found}");
    assert_eq!(cluster.run("restore safe --dir new").code(), 1);
    assert_snapshot!(cluster.run("up --detach --dir new --port 0"), @"
    [stderr]
    Error: the restore into this folder did not finish; run it again
    [exit 1]
    ");

    cluster.write("safe/backup.json", r#"{"format": 900}"#);
    assert_snapshot!(cluster.run("restore safe --dir new"), @"
    [stderr]
    Error: the backup has format 900, and this program reads formats 1 to 7; upgrade trunkline
    [exit 1]
    ");
    assert_snapshot!(cluster.run("restore nowhere --dir other"), @"
    [stderr]
    Error: there is no backup there; name the place that `trunkline backup` was given
    [exit 1]
    ");
    assert_snapshot!(cluster.run("backup cluster"), @"
    [stderr]
    Error: cluster holds other files
    Hint: name a new or empty folder, or an earlier backup
    [exit 1]
    ");
    assert!(!cluster.path("nowhere").exists() && !cluster.path("other").exists());
}

#[test]
fn a_first_backup_that_was_killed_while_it_wrote_its_index_can_be_repeated() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "1")]);
    // The blob store writes a file under this name, and then renames it.
    cluster.shell("mkdir safe; printf '{' > 'safe/backup.json#1'").ok();
    cluster.run("backup safe").ok();
    cluster.run("verify --backup safe").ok();
}

/// An ordinary land of a large file does not send the chunks that have landed before.
#[test]
fn landing_a_large_file_again_with_all_its_contents_repairs_a_lost_chunk() {
    let cluster = Cluster::small();
    let script = "trunkline checkout work; cd work; head -c 5M /dev/urandom > large
        trunkline land -m Large";
    cluster.shell(script).ok();
    cluster.wait_until_only_stored(1);
    cluster.shell("rm $(find cluster/blobs -type f -size +200k | sed -n 1p)").ok();
    assert_ne!(cluster.run("verify").code(), 0);

    cluster.shell("cd work; cp large copy; trunkline land --upload-all -m Copy").ok();
    cluster.wait_until_stored(2);
    cluster.run("verify").ok();
}

#[test]
fn drafts_come_back_with_their_contents_and_reviews() {
    let cluster = Cluster::small();
    cluster.land(
        "First",
        &[("POLICY", "owners = [\"bob\"]\napprovals = 1\n[check.test]\nby = \"admin\"\n")],
    );
    let script = |commands: &str| {
        let bob = "bob=$(trunkline token create --name bob --role land --json | cut -d'\"' -f4)";
        cluster.shell(&format!("{bob}\n{commands}")).ok()
    };
    script(
        "trunkline checkout old; (cd old; echo expires > old; trunkline draft save -m Old)
        trunkline checkout landed; cd landed; echo landed > landed; trunkline draft save -m Landed
        trunkline review d2 --approve -m Fine --line landed:1 --token $bob
        trunkline check d2 test --at d2 --pass; trunkline submit d2
        trunkline backup ../safe",
    );
    assert!(cluster.path("safe/staging/0").exists());
    set_week(&cluster, 1);
    wait_until("the first drafts have expired", || week(&cluster) >= 7);
    set_week(&cluster, 3600);
    script(
        "trunkline checkout open; cd open; echo one > one; trunkline commit -m One
        head -c 3M /dev/urandom > large; trunkline draft save -m Two
        trunkline backup ../safe
        trunkline review d4 --block -m Why --token $bob; trunkline submit d3 --wait; trunkline submit d3 --cancel
        trunkline review d3 --approve --token $bob; trunkline draft abandon d4
        trunkline backup ../safe; trunkline verify --backup ../safe; trunkline verify",
    );
    assert!(!cluster.path("safe/staging/0").exists(), "the backup forgets expired contents");
    let drafts = |cluster: &Cluster| {
        ["d1", "d2", "d3", "d4"].map(|it| cluster.run(&format!("draft show {it} --json")).json())
    };
    let before = drafts(&cluster);
    assert_eq!(
        before.clone().map(|it| it["state"].clone()),
        ["expired", "landed", "open", "abandoned"]
    );

    let cluster = destroy_and_restore(cluster, "safe");
    drafts(&cluster).iter().zip(&before).for_each(|(after, before)| expect_restored(after, before));
    cluster
        .shell(
            "trunkline checkout again --at d4; diff -r -x .trunkline again open; trunkline verify",
        )
        .ok();
    assert_eq!(cluster.run("cat old --at d1 --json").error_json(1)["error"], "expired");
    cluster.run("check d3 test --at d3 --pass").ok();
    assert_eq!(cluster.run("submit d3 --json").error_json(1)["needs"][0]["kind"], "approval");
    let (bob, _) = cluster.created_token("--name bob --role land");
    cluster.run(&format!("review d3 --approve --token {bob}")).ok();
    cluster.shell("trunkline submit d3; trunkline backup safe --take-over").ok();
    assert_eq!(cluster.run("cat one").ok(), "one\n");
}

#[test]
fn verify_names_a_lost_content_of_a_draft_and_is_not_fooled_by_a_staged_copy() {
    let cluster = Cluster::small();
    let script = "trunkline checkout work; cd work; printf landed > a; trunkline draft save -m Landed
        trunkline submit; trunkline pull; printf open > b; trunkline draft save -m Open; trunkline backup ../safe";
    cluster.shell(script).ok();
    wait_until("the land is stored", || {
        object_file(&cluster, "cluster/blobs", first_object("landed")).exists()
    });
    cluster.wait_until_only_stored(1);
    fs::remove_file(object_file(&cluster, "cluster/blobs", first_object("landed"))).unwrap();
    for (store, command, expected) in [
        ("cluster/blobs", "verify", &["\"a\" of land 1", "\"b\" of d2"][..]),
        ("safe", "verify --backup safe", &["\"b\" of d2"]),
    ] {
        fs::remove_file(cluster.path(&format!("{store}/staging/0/{}", first_object("open"))))
            .unwrap();
        wait_until("verify finds the damage", || {
            let report = cluster.run(&format!("{command} --json")).error_json(1);
            let lines =
                report["damage"].as_array().unwrap().iter().map(|line| line.as_str().unwrap());
            lines.map(|line| line.split(':').next().unwrap()).eq(expected.iter().copied())
        });
    }
    assert_eq!(cluster.run("restore safe --dir other").code(), 1);
}

#[test]
fn verify_is_not_fooled_by_an_upload_that_no_land_has_named() {
    let cluster = Cluster::small();
    let text = "landed\n".repeat(1000);
    cluster.land("First", &[("a", &text)]);
    cluster.wait_until_only_stored(1);
    let object = pack_content(text.as_bytes(), Mode::File).1.remove(0);
    fs::remove_file(object_file(&cluster, "cluster/blobs", object.id())).unwrap();

    let (manifest, runtime) = (cluster.manifest(), Runtime::new().unwrap());
    let ca_file = manifest.ca.map(Into::into);
    let client = Client::new(Config { ca_file, ..Config::new(&manifest.url, &manifest.token) });
    runtime.block_on(client.unwrap().upload(vec![object.into()])).unwrap();
    for replica in cluster.names("replica") {
        let is_held = || cluster.metric(&replica, "trunkline_uploads_held_bytes") > 0;
        wait_until("the replica holds the upload", is_held);
    }
    let report = cluster.run("verify --json").error_json(1);
    assert!(report["damage"][0].as_str().unwrap().starts_with("\"a\" of land 1"), "{report}");
}

fn restored_seq(cluster: &Cluster, backup: &str) -> Value {
    cluster.shell("rm -rf new").ok();
    cluster.run(&format!("restore {backup} --dir new --json")).json()["seq"].clone()
}

/// The copy stands for the writes of a slower backup, and for those that a bucket carries out late.
#[test]
fn a_late_write_of_an_earlier_index_does_not_roll_a_backup_back() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.shell("trunkline backup safe; cp -r safe earlier").ok();
    cluster.land("Second", &[("a", "two")]);
    cluster.shell("trunkline backup safe; cp -r earlier/. safe").ok();
    assert_eq!(restored_seq(&cluster, "safe"), 2);

    // An older program extends only `backup.json`.
    cluster.land("Third", &[("a", "three")]);
    let script = r#"mv safe/index kept; trunkline backup safe; rm -r safe/index; mv kept safe/index
        sed -i 's/"checksum":"[0-9a-f]*",//' safe/backup.json"#;
    cluster.shell(script).ok();
    assert_eq!(restored_seq(&cluster, "safe"), 3);
    assert_eq!(cluster.shell("trunkline backup safe >&2; ls safe/index | wc -l").ok(), "1\n");
    fs::remove_file(cluster.path("safe/backup.json")).unwrap();
    assert_eq!(restored_seq(&cluster, "safe"), 3);
}

#[test]
fn a_missing_copy_of_a_backups_index_is_found_and_written_again() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    for copy in ["safe/backup.json", "safe/index"] {
        cluster.shell(&format!("trunkline backup safe; rm -r {copy}")).ok();
        assert_eq!(cluster.run("verify --backup safe").code(), 1, "without {copy}");
        cluster.shell("trunkline backup safe; trunkline verify --backup safe").ok();
    }
}

const SAVE_A_DRAFT: &str =
    "trunkline checkout work; cd work; printf work > a; trunkline draft save -m Work";

#[test]
fn damage_to_a_backups_index_is_found_and_its_other_copy_serves() {
    let cluster = Cluster::small();
    cluster.shell(&format!("{SAVE_A_DRAFT}; trunkline backup ../safe")).ok();
    let damage = |edit: &str, files: &str| {
        cluster.shell(&format!("rm -rf bad new; cp -r safe bad; sed -i '{edit}' {files}")).ok();
    };
    for edit in [r#"s/"drafts"/"erafts"/"#, r#"s/"week":0/"week":8/"#] {
        for one_copy in ["bad/backup.json", "bad/index/*"] {
            damage(edit, one_copy);
            assert_eq!(cluster.run("verify --backup bad").code(), 1, "{edit} in {one_copy}");
            cluster.shell("trunkline restore bad --dir new; test -d new/blobs/staging/0").ok();
            cluster.shell("trunkline backup bad; trunkline verify --backup bad").ok();
        }
        damage(edit, "bad/backup.json bad/index/*");
        assert_eq!(cluster.run("restore bad --dir new").code(), 1, "{edit} in both copies");
    }

    // An index that an older program wrote has no checksum.
    cluster
        .shell(r#"rm -r safe/index; sed -i 's/"checksum":"[0-9a-f]*",//' safe/backup.json"#)
        .ok();
    cluster.run("verify --backup safe").ok();
    damage(r#"s/"drafts"/"erafts"/"#, "bad/backup.json");
    assert_eq!(cluster.run("restore bad --dir new").code(), 1);
    damage(r#"s/"week":0/"week":8/"#, "bad/backup.json");
    assert_eq!(cluster.run("backup bad").code(), 1);
    assert!(cluster.path("bad/staging/0").exists());
}

#[test]
fn a_backup_that_stops_while_it_copies_drafts_holds_no_land_without_its_event() {
    let cluster = Cluster::small();
    let script = "trunkline backup ../safe; trunkline checkout ../other
        (cd ../other; printf other > b; trunkline draft save -m Other); trunkline submit d1";
    cluster.shell(&format!("{SAVE_A_DRAFT}; {script}")).ok();
    // Nothing can be written where a folder is. The probe fails too, so this counts as an outage.
    fs::create_dir(cluster.path("safe/write-probe")).unwrap();
    let obstacle = cluster.path(&format!("safe/staging/0/{}", first_object("other")));
    fs::create_dir(&obstacle).unwrap();
    assert_ne!(cluster.run("backup safe").code(), 0);

    let cluster = destroy_and_restore(cluster, "safe");
    let draft = cluster.run("draft show d1 --json").json();
    assert_eq!((&*cluster.run("head").ok(), &draft["state"]), ("0\n", &json!("open")));
}

/// Lands d1, and loses the file `b` of d2. Gives the command that brings that content back.
fn cluster_with_a_lost_content() -> (Cluster, String) {
    let cluster = Cluster::small();
    let script = "trunkline checkout ../other; cd ../other; printf lost > b; printf kept > c
        trunkline draft save -m Other; trunkline submit d1";
    cluster.shell(&format!("{SAVE_A_DRAFT}; {script}")).ok();
    cluster.wait_until_only_stored(1);
    let content = format!("cluster/blobs/staging/0/{}", first_object("lost"));
    // The restart empties the nodes' memory.
    cluster.shell(&format!("trunkline down --dir cluster; mv {content} found")).ok();
    cluster.shell("rm -r cluster/cache-1/data").ok();
    cluster.restart();
    (cluster, format!("mv found {content}"))
}

#[test]
fn a_lost_content_of_one_draft_is_reported_and_all_else_is_backed_up() {
    let (cluster, find_content) = cluster_with_a_lost_content();
    for _ in 0..2 {
        let report = cluster.run("backup safe --json").error_json(1);
        assert_eq!((&report["seq"], &report["lost"]), (&json!(1), &json!(["\"b\" of d2"])));
    }
    let checked = cluster.run("verify --backup safe");
    assert!(checked.code() == 0 && checked.to_string().contains("lacks \"b\" of d2"), "{checked}");

    let repair = format!("cp -r safe repaired; {find_content}; trunkline backup repaired");
    cluster.shell(&repair).ok();
    assert!(cluster.path(&format!("repaired/staging/0/{}", first_object("lost"))).exists());

    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run("draft show d1 --json").json()["state"], "landed");
    assert_eq!(cluster.run("cat c --at d2").ok(), "kept");
}

/// A repair makes no event, so the index that names the file as lost is as far as the new one.
#[test]
fn a_content_that_a_later_backup_has_copied_is_restored_whichever_index_counts() {
    let (cluster, find_content) = cluster_with_a_lost_content();
    assert_eq!(cluster.run("backup safe").code(), 1);
    let script = "cp -r safe earlier; trunkline backup safe
        rm -r safe/index; cp -r earlier/index earlier/backup.json safe";
    cluster.shell(&format!("{find_content}; {script}")).ok();
    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run("cat b --at d2").ok(), "lost");
}

#[test]
fn a_restore_says_that_it_has_used_an_index_that_may_be_older() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.shell("trunkline backup safe; echo damaged > safe/backup.json").ok();
    let restored = cluster.run("restore safe --dir new");
    assert!(restored.code() == 0 && restored.to_string().contains("may be older"), "{restored}");
}

#[test]
fn a_backup_and_the_blob_store_of_a_cluster_are_never_the_same_place() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.run("backup safe").ok();
    cluster.write("safe.toml", "[store]\nfolder = \"safe\"\n");
    let refusal = cluster.run("restore safe --dir new --store safe.toml");
    assert!(refusal.to_string().contains("holds a backup"), "{refusal}");

    // An older program began such backups in a cluster's bucket. They can still be read.
    cluster.shell("cp -rn safe/. cluster/blobs").ok();
    let refusal = cluster.run("backup cluster/blobs");
    assert!(refusal.to_string().contains("is the blob store of a cluster"), "{refusal}");
    assert_eq!(restored_seq(&cluster, "cluster/blobs"), 1);

    // A bucket that was added after a loss of data has no founders.
    cluster.shell("trunkline down --dir cluster; cp -r cluster/blobs/positions safe").ok();
    cluster.restart();
    let refusal = cluster.run("backup safe");
    assert!(refusal.to_string().contains("is the blob store of a cluster"), "{refusal}");
}

#[test]
fn a_restore_deletes_and_overwrites_nothing_that_it_did_not_write() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.shell("mkdir taken; trunkline backup taken/restored").ok();
    let refusal = cluster.run("restore taken/restored --dir taken");
    assert!(refusal.to_string().contains("taken/restored holds other files"), "{refusal}");

    cluster.run("restore taken/restored --dir new").ok();
    cluster.write("new/restored/notes.txt", "mine");
    cluster.run("restore taken/restored --dir new").ok();
    assert_eq!(cluster.shell("ls new/restored").ok(), "history\nnotes.txt\nreceipt\nstore.toml\n");
}

#[test]
fn a_restored_cluster_does_not_start_on_a_store_that_lacks_its_contents() {
    let cluster = Cluster::small();
    cluster.land("Old", &[("a", "old")]);
    cluster.wait_until_stored(1);
    cluster.copy_blob_store("older-copy");
    cluster.land("New", &[("a", "old"), ("b", "new")]);
    cluster.run("backup safe").ok();
    cluster.run("down --dir cluster").ok();
    fs::remove_dir_all(cluster.path("cluster")).unwrap();
    cluster.run("restore safe --dir cluster").ok();

    cluster.shell("mv cluster/blobs volume; mv older-copy cluster/blobs").ok();
    let up =
        format!("up --detach --dir cluster --replicas 1 --caches 1 --port {}", cluster.port(0));
    let refusal = cluster.run(&up).to_string();
    assert!(refusal.contains("lacks the content"), "{refusal}");
    cluster.shell("rm -r cluster/blobs; mv volume cluster/blobs").ok();
    cluster.start_again("").run("verify").ok();
}

#[test]
fn a_restore_that_only_lists_old_contents_still_fills_an_older_copy_of_the_store() {
    let cluster = Cluster::small();
    land_variety(&cluster);
    cluster.wait_until_stored(5);
    cluster.copy_blob_store("older-copy");
    fs::remove_file(object_file(&cluster, "older-copy", first_object(&large_text()))).unwrap();
    cluster.land("After the copy", &[("b", "later")]);
    cluster.run("backup safe").ok();
    cluster.land("Recent", &[("c", "one")]);
    cluster.run("backup safe").ok();
    fs::write(object_file(&cluster, "older-copy", first_object("one")), "rot").unwrap();

    Runtime::new().unwrap().block_on(async {
        let open =
            |name| BlobStore::open(&trunkline_store::Config::Folder(cluster.path(name))).unwrap();
        let (backup, store) =
            (trunkline_backup::Backup::open(open("safe")).await.unwrap(), open("older-copy"));
        assert_eq!(
            backup
                .restore(&store, None, 1, &mut Vec::new(), &|_| ())
                .await
                .unwrap()
                .unread_through
                .0,
            6
        );
        for id in ["one", "later", &large_text()].map(first_object) {
            assert!(store.get(id).await.unwrap().is_some());
        }
    });
    let repair = cluster.run("restore safe --dir scratch --store cluster/cluster.toml").to_string();
    assert!(
        repair.contains("If it is an older copy") && repair.contains("trunkline verify"),
        "{repair}"
    );
    assert!(!repair.contains("trunkline up"), "that would start a second cluster: {repair}");
}

#[test]
fn a_repair_is_refused_while_the_volume_of_the_blob_store_is_away() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.shell("trunkline backup safe; mv cluster/blobs away; mkdir cluster/blobs").ok();
    let refusal = cluster.run("restore safe --dir scratch --store cluster/cluster.toml");
    assert!(refusal.to_string().contains("mount its volume"), "{refusal}");
    cluster.shell("rmdir cluster/blobs").ok();
}
