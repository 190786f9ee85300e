//! A purge takes nothing that another file needs.

use rustix::process::Signal;
use serde_json::json;
use tokio::runtime::Runtime;
use trunkline_client::{Client, Config};
use trunkline_model::{Mode, Seq, pack_content};
use trunkline_protocol::ErrorCode;
use trunkline_purge::Purge;

use super::{Secret, text};
use crate::backups::{destroy_and_restore, object_file};
use crate::folder_store::cluster_with_two_stores;
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

#[test]
fn only_an_administrator_purges_and_only_what_no_head_has() {
    let cluster = Cluster::small();
    let purge = |path: &str| format!("trunkline purge {path} --at 1 --reason leak");
    cluster.land(
        "Leak",
        &[("key", "secret"), ("copy", "secret"), ("empty", ""), ("lib/POLICY", "# secret")],
    );
    cluster.run("branch create one").ok();
    cluster.land("Clean", &[("key", "none")]);
    cluster.expect_failure(&purge("key"), "the head still has that content in \"copy\"");
    cluster.land("Clean", &[("copy", "none"), ("empty", "none"), ("lib/POLICY", "# none")]);
    cluster.expect_failure(&purge("key"), "the branch one still has that content");
    cluster.run("branch close one").ok();
    cluster.expect_failure(&purge("empty"), "is empty");
    cluster.expect_failure(&purge("lib"), "there is no file");
    cluster.expect_failure(&purge("lib/POLICY"), "part of its changeset");
    for holder in ["ada", "olga --role admin --path key"] {
        let token = Person::named(&cluster, holder).token;
        assert_eq!(
            cluster.shell(&format!("{} --json --token {token}", purge("key"))).error_json(1)["error"],
            "forbidden"
        );
    }
    assert_eq!(cluster.run("purge status --json").json(), json!({"purges": []}));
    assert_eq!(cluster.purge("key", 1)["other_versions"], json!([{"at": "2", "path": "key"}]));
    cluster.expect_purged_everywhere("1/copy");
    assert!(cluster.run("audit --json").ok().contains(r#""reason":"a leak""#));
}

#[test]
fn chunks_stay_for_each_file_that_arrives_while_a_purge_is_checked() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 8_000_000));
    let (admin, runtime, manifest) =
        (Person::admin(&cluster), Runtime::new().unwrap(), cluster.manifest());
    let chunks = pack_content(secret.text.as_bytes(), Mode::File).1;
    let chunk = |index: usize| String::from_utf8(chunks[index].unpack().plain.into()).unwrap();
    cluster.land("Leak", &[("dump", &secret.text)]);
    cluster.land("Clean", &[("dump", "none")]);
    cluster.shell("trunkline branch create one; trunkline checkout one --at one").ok();
    let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
    let mut purge =
        runtime.block_on(Purge::begin(&client, &"dump".parse().unwrap(), Seq(1).into())).unwrap();

    let (start, end) = (&secret.text[..1_500_000], &secret.text[6_000_000..]);
    let arrivals: [&dyn Fn(); 3] = [
        &|| _ = cluster.land("Share", &[("start", start)]),
        &|| _ = admin.save("share", &[("end", end)]),
        &|| {
            cluster.write("one/chunk", chunk(4));
            cluster.shell("cd one; trunkline commit -m Share; trunkline land").ok();
        },
    ];
    for arrive in arrivals {
        runtime.block_on(purge.check_history()).unwrap();
        arrive();
        assert_eq!(runtime.block_on(purge.record("leak")).unwrap_err().code, ErrorCode::Stale);
    }
    runtime.block_on(purge.check_history()).unwrap();
    runtime.block_on(purge.record("leak")).unwrap();
    assert_eq!(purge.sharing_chunks.len(), 3);
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
    for (file, expected) in [("start", start), ("end --at d1", end), ("chunk --at one", &chunk(4))]
    {
        assert!(cluster.run(&format!("cat {file}")).ok() == expected, "{file}");
    }
    cluster.run("verify").ok();
}

#[test]
fn a_cleaned_copy_lands_after_its_large_file_was_deleted_and_purged() {
    for (policy, send) in [("", "land"), ("refuse_content = ['hunter2']", "draft save")] {
        let (cluster, secret) = (Cluster::start(), Secret::within(1, 4_000_000));
        let cleaned = text(1, 4_000_000);
        cluster.land("Leak", &[("dump", &secret.text), ("POLICY", policy)]);
        Person::admin(&cluster).save("leak", &[("copy", &secret.text)]);
        cluster.shell("trunkline checkout work --method plain; trunkline backup backup").ok();
        cluster.shell("cd work; rm dump; trunkline land -m Delete").ok();
        cluster.purge("dump", 1);
        cluster.wait_until_servers_have_erased();

        cluster.write("work/dump", &secret.text);
        cluster
            .expect_failure(&format!("cd work; trunkline {send} -m Again"), "can never be stored");

        cluster.write("work/dump", &cleaned);
        cluster.shell("cd work; trunkline commit --amend").ok();
        if send == "land" {
            land_while_a_replica_is_away(&cluster, &cleaned);
        } else {
            cluster.shell("cd work; trunkline draft save; trunkline submit").ok();
        }
        cluster.wait_until_stored(3);
        cluster.shell("trunkline checkout after --method plain; trunkline backup backup").ok();
        assert!(cluster.read("after/dump") == cleaned);
        secret.expect_gone(&cluster, "cluster/* cache backup");

        let restore =
            "trunkline down --dir cluster; rm -r cluster; trunkline restore backup --dir cluster";
        cluster.shell(&format!("trunkline verify; {restore}")).ok();
        let cluster = cluster.start_again("--replicas 1 --caches 1");
        cluster.wait_until_erased();
        assert!(cluster.run("cat dump").ok() == cleaned);

        // A second purge takes the waived chunks again.
        cluster.land("Clean", &[("dump", "none")]);
        cluster.purge("dump", 3);
        cluster.run("backup backup --take-over").ok();
        cluster.wait_until_erased();
        assert_eq!(cluster.shell("find cluster/blobs -type f -size +20k").ok(), "");
    }
}

#[test]
fn several_cleaned_copies_are_accepted_at_the_first_attempt() {
    let cluster = Cluster::small();
    let commit = "git add .; git -c user.name=A -c user.email=a@example.com commit -qm Cleaned -m \"Change-Id: $PWD\"";
    let clone = "git clone -q --depth 1 $(trunkline git-url)";
    let ways = [
        ("trunkline checkout --method plain", "trunkline draft save -m Cleaned".to_owned()),
        (clone, format!("{commit}; git push origin HEAD:refs/for/main")),
        (clone, format!("{commit}; git push")),
    ];
    cluster.land("Rules", &[("POLICY", "refuse_content = ['hunter2']")]);
    for ((get, send), number) in ways.iter().zip([2, 4, 6]) {
        let [one, two] = [number, number + 1].map(|seed| text(seed, 2_200_000));
        cluster.land("Leak", &[("one", &format!("{one}key")), ("two", &format!("{two}key"))]);
        cluster.land("Clean", &[("one", "none"), ("two", "none")]);
        ["one", "two"].into_iter().for_each(|path| drop(cluster.purge(path, number)));
        cluster.wait_until_erased();
        cluster.write("one", one);
        cluster.write("two", two);
        let script = format!("{get} work{number}; cd work{number}; cp ../one ../two .; {send}");
        cluster.shell(&format!("export no_proxy='*'; {script}")).ok();
    }
}

#[test]
fn a_cleaned_copy_is_accepted_at_once_while_a_replica_is_down() {
    let cluster = Cluster::start();
    // From now on a purge waits for each replica.
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "none")]);
    cluster.purge("key", 1);
    cluster.wait_until_erased();
    cluster.stop("replica-3", Signal::TERM);
    purge_and_send_cleaned_copies(&cluster);
}

#[test]
fn a_cleaned_copy_is_accepted_at_once_while_one_of_two_stores_is_down() {
    let cluster = cluster_with_two_stores(1);
    cluster.shell("mv second away").ok();
    purge_and_send_cleaned_copies(&cluster);
}

fn purge_and_send_cleaned_copies(cluster: &Cluster) {
    for (seed, send) in [(1, "draft save"), (2, "land")] {
        let (cleaned, folder) = (text(seed, 4_000_000), format!("work{seed}"));
        let leak = cluster.land("Leak", &[("dump", &format!("{cleaned}key"))]);
        cluster.land("Clean", &[("dump", "none")]);
        cluster.run(&format!("checkout {folder} --method plain")).ok();
        cluster.write(&format!("{folder}/dump"), cleaned);
        cluster.purge("dump", leak);
        cluster.run_in(&folder, &format!("{send} -m Cleaned")).ok();
    }
    assert!(cluster.run("cat dump").ok() == text(2, 4_000_000));
}

#[test]
fn a_shared_chunk_goes_with_the_last_version_that_has_it() {
    let (cluster, secret) = (Cluster::small(), Secret::within(1, 4_000_000));
    let first_chunk = pack_content(secret.text.as_bytes(), Mode::File).1[0].unpack().plain;
    cluster
        .land("Leak", &[("dump", &secret.text), ("part", str::from_utf8(&first_chunk).unwrap())]);
    cluster.land("Extend", &[("dump", &(secret.text.clone() + "more"))]);
    cluster.land("Clean", &[("dump", &text(1, 4_000_000)), ("part", "none")]);
    cluster.expect_failure(
        "trunkline purge part --at 1 --reason leak",
        "a part of the large file \"dump\" at 1",
    );
    assert_eq!(cluster.purge("dump", 1)["sharing_chunks"][1], json!({"at": "2", "path": "dump"}));
    cluster.wait_until_erased();
    assert!(cluster.run("cat dump --at 2").ok().starts_with(&secret.text));
    cluster.purge("dump", 2);
    cluster.wait_until_erased();
    secret.expect_gone(&cluster, "cluster/*");
    cluster.run("verify").ok();
}

#[test]
fn a_blob_store_keeps_what_another_cluster_may_need() {
    let (first, secrets) = (Cluster::small(), [1, 2].map(|seed| Secret::within(seed, 4000)));
    first.land("Leak", &[("one", &secrets[0].text), ("two", &secrets[1].text)]);
    first.land("Clean", &[("one", "none"), ("two", "none")]);
    first.run("backup backup").ok();
    let second = restore_beside(&first);

    ["one", "two"].into_iter().for_each(|path| drop(second.purge(path, 1)));
    let trunk = first.get("cache-1", "/v1/status").json()["trunk"].as_str().unwrap().to_owned();
    wait_until("the replica has tried to erase the blob store", || {
        second
            .shell(&format!("grep -rq 'trunk {trunk} may still' cluster --include '*.log'"))
            .code()
            == 0
    });
    assert!(second.unfinished_nodes().contains(&format!("trunk:{trunk}")));
    assert!(secrets.iter().all(|secret| secret.holders(&first, "cluster/blobs").len() == 1));

    first.purge("one", 1);
    first.run("backup backup").ok();
    first.wait_until_erased();
    secrets[0].expect_gone(&first, "cluster/blobs");
    first.shell("trunkline verify; trunkline down --dir cluster").ok();
    assert!(second.run("purge status").ok().contains(&format!("forget-trunk {trunk}")));
    second.run(&format!("purge forget-trunk {trunk}")).ok();
    assert_eq!(second.audit_events("").pop().unwrap()["trunk"], trunk);
    let backup = second.run("purge status --json").json()["backups"][0]["id"].take();
    second.run(&format!("purge forget-backup {}", backup.as_str().unwrap())).ok();
    second.wait_until_erased();
    secrets[1].expect_gone(&first, "cluster/blobs");
}

#[test]
fn a_restore_names_the_claim_on_a_reused_second_store() {
    let old = Cluster::small();
    old.land("Add", &[("a", "one")]);
    old.run("backup backup").ok();
    let [first, second] = ["new-blobs", "cluster/blobs"].map(|name| old.path(name));
    old.write(
        "stores.toml",
        format!("[store]\nfolder = {first:?}\n[second_store]\nfolder = {second:?}\n"),
    );
    let advice = old.shell("trunkline restore backup --dir new --store stores.toml 2>&1").ok();
    assert!(advice.contains("purge forget-trunk"), "{advice}");
}

#[test]
fn a_restore_that_has_missed_a_purge_must_be_repeated() {
    let (first, second) = (Cluster::small(), Cluster::small());
    first.land("Leak", &[("key", "secret")]);
    first.land("Clean", &[("key", "none")]);
    first.run("backup backup").ok();
    second.write("store.toml", format!("[store]\nfolder = {:?}\n", first.path("cluster/blobs")));
    let restore = format!(
        "rm -r cluster; trunkline restore {} --dir cluster --store store.toml",
        first.path("backup").display()
    );
    second.shell(&format!("trunkline down --dir cluster; {restore}")).ok();
    first.purge("key", 1);
    first.wait_until_servers_have_erased();
    let up = "trunkline up --detach --dir cluster --port 0 --store store.toml";
    second.expect_failure(up, "run `trunkline restore` again");

    second.shell(&restore).ok();
    let second = second.start_again("--replicas 1 --caches 1 --store store.toml");
    second.expect_purged_everywhere("1/key");
    second.run("verify").ok();
}

/// The chunks get new keys, so a replica that has not heard of the waiver can do them no harm.
fn land_while_a_replica_is_away(cluster: &Cluster, cleaned: &str) {
    cluster.stop("replica-3", Signal::KILL);
    let changes = json!([{"path": "dump", "text": cleaned}]);
    let land = json!({"change_id": "early", "base": 2, "message": "Early", "changes": changes});
    cluster.write("land.json", land.to_string());
    let post = format!(
        "curl -s --noproxy '*' --oauth2-bearer $TRUNKLINE_TOKEN --json @land.json {}/v1/land",
        cluster.node("cache-1").url
    );
    wait_until("the file lands", || {
        let answer = cluster.shell(&post).json();
        assert!(answer["seq"] == 3 || answer["retryable"] == true, "{answer}");
        answer["seq"] == 3
    });
    cluster.restart();
    cluster.wait_until_only_stored(3);
    // The store may carry out any deletion of the purge only now.
    for chunk in pack_content(Secret::within(1, 4_000_000).text.as_bytes(), Mode::File).1 {
        let key = trunkline_store::BlobStore::key(chunk.id());
        std::fs::remove_file(cluster.path("cluster/blobs").join(key)).ok();
    }
}

/// A cluster that is restored from the backup of `first`, into its blob store.
pub fn restore_beside(first: &Cluster) -> Cluster {
    restore_beside_with(first, None)
}

/// Without the flag in `decision`, the restore must fail and name that flag.
fn restore_beside_with(first: &Cluster, decision: Option<(&str, &Cluster)>) -> Cluster {
    let (second, backup) = (Cluster::small(), first.path("backup"));
    second.write("store.toml", format!("[store]\nfolder = {:?}\n", first.path("cluster/blobs")));
    second.shell("trunkline down --dir cluster; rm -r cluster").ok();
    let mut restore =
        format!("trunkline restore {} --dir cluster --store store.toml ", backup.display());
    if let Some((flag, other)) = decision {
        let status = other.get("cache-1", "/v1/status").json();
        let flag = format!("{flag} {}", status["trunk"].as_str().unwrap());
        second.expect_failure(&restore, &flag);
        restore += &flag;
    }
    second.shell(&restore).ok();
    second.start_again("--replicas 1 --caches 1 --store store.toml")
}

#[test]
fn a_restore_has_the_later_purges_of_its_own_cluster_and_none_of_a_trial() {
    let live = Cluster::small();
    live.land("First", &[("file", "needed"), ("key", "secret")]);
    live.land("Clean", &[("key", "none")]);
    live.run("backup backup").ok();
    let trial = restore_beside(&live);
    trial
        .shell("trunkline checkout work --method plain; cd work; rm file; trunkline land -m Drill")
        .ok();
    trial.purge("file", 1);
    live.purge("key", 1);

    let restored = restore_beside_with(&live, Some(("--ignore-purges-of", &trial)));
    assert_eq!(restored.run("cat file").ok(), "needed");
    restored.expect_purged_everywhere("1/key");
}

#[test]
fn a_restore_does_not_undo_the_purge_of_a_successor_that_was_never_backed_up() {
    let first = Cluster::small();
    first.land("Leak", &[("key", "secret")]);
    first.land("Clean", &[("key", "none")]);
    first.shell("trunkline backup backup; trunkline down --dir cluster").ok();
    let second = restore_beside(&first);
    second.purge("key", 1);
    first.run("restore backup --dir scratch --store cluster/cluster.toml --cluster-is-gone").ok();
    restore_beside_with(&first, Some(("--keep-purges-of", &second)))
        .expect_purged_everywhere("1/key");
}

#[test]
fn a_restore_brings_back_the_chunks_that_a_cluster_without_their_file_has_purged() {
    let first = Cluster::small();
    let (secret, cleaned) = (Secret::within(1, 4_000_000), text(1, 4_000_000));
    first.land("Leak", &[("dump", &secret.text)]);
    first.land("Remove", &[("dump", "none")]);
    first.run("backup backup").ok();
    first.land("Clean", &[("dump", &cleaned)]);
    first.shell("trunkline backup newer; trunkline down --dir cluster").ok();
    let second = restore_beside(&first);
    second.purge("dump", 1);
    first.shell("rm -r backup; mv newer backup").ok();

    let third = restore_beside_with(&first, Some(("--keep-purges-of", &second)));
    assert!(third.run("cat dump").ok() == cleaned);
    third.expect_purged_everywhere("1/dump");
    third.run("verify").ok();
}

#[test]
fn a_lost_large_file_stops_only_the_purges_that_could_take_its_chunks() {
    for is_list_lost in [false, true] {
        let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
        let [old, dump] = [1, 2].map(|seed| text(seed, 2_200_000));
        cluster.land("Leak", &[("old", &old), ("dump", &dump), ("key", "secret")]);
        let clean = ["old", "dump", "key"].map(|path| (path, "none"));
        cluster.wait_until_only_stored(cluster.land("Clean", &clean));
        let (file, objects) = pack_content(old.as_bytes(), Mode::File);
        let lost = if is_list_lost { file.content.into() } else { objects[0].id() };
        std::fs::remove_file(object_file(&cluster, "cluster/blobs", lost)).unwrap();
        assert_eq!(cluster.run("backup backup").code(), 1);

        let cluster = destroy_and_restore(cluster, "backup");
        let unsearched = cluster.purge("key", 1)["lost"].take();
        if is_list_lost {
            assert_eq!(unsearched, json!([{"at": "1", "path": "old"}]));
            cluster.expect_failure("trunkline purge dump --at 1 --reason leak", "\"old\" at 1");
        } else {
            assert!(unsearched.is_null());
            cluster.purge("dump", 1);
        }
    }
}

#[test]
fn the_chunks_that_only_a_draft_had_brought_back_are_purged_again_when_it_expires() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    let text = String::from_iter((0..400_000).map(|number| format!("{number}\n")));
    cluster.land("Leak", &[("dump", &format!("{text}secret"))]);
    cluster.wait_until_stored(cluster.land("Remove", &[("dump", "none")]));
    let objects = trunkline_model::pack_content(text.as_bytes(), trunkline_model::Mode::File).1;
    let shared = objects.iter().find(|it| it.kind() == trunkline_model::ObjectKind::Blob).unwrap();
    let key = crate::backups::object_file(&cluster, "cluster/blobs", shared.id());
    let bytes = std::fs::read(&key).unwrap();
    cluster.purge("dump", 1);
    cluster.wait_until_erased();
    cluster.configure("replica-1", "upload_keep_s", 8);
    crate::garbage::set_week(&cluster, 2);
    crate::review::Person::admin(&cluster).save("cleaned", &[("dump", &text)]);
    // A store that was away between the purge and the waiver still has the chunk's first key.
    std::fs::write(&key, bytes).unwrap();
    wait_until("the chunk is erased", || !key.exists());
    cluster.wait_until_erased();
}

/// The earliest backups hold no tombstones.
#[test]
fn a_run_keeps_the_cleaned_file_in_a_backup_without_tombstones() {
    let cluster = Cluster::small();
    let leak = "trunkline checkout work --method plain; cd work; (seq 900000; echo secret) > large
        trunkline land -m Leak; rm large; trunkline land -m Remove";
    cluster.shell(leak).ok();
    cluster.purge("large", 1);
    cluster.wait_until_erased();
    let clean = "(cd work; seq 900000 > large; trunkline land -m Clean); trunkline backup safe
        rm -r safe/tombstones; trunkline backup safe; trunkline restore safe --dir restored";
    cluster.shell(clean).ok();
}
