//! Changes that name stored contents without sending them, while the blob store cannot confirm those.

use std::path::PathBuf;

use serde_json::json;
use trunkline_model::{Mode, pack_content};
use trunkline_store::BlobStore;

use super::{for_git, small_cluster};
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

/// A clone `app` and a working copy `work`. The replicas have stored all their files, and hold none.
fn cluster_with_stored_files() -> Cluster {
    with_stored_files(small_cluster())
}

fn with_stored_files(cluster: Cluster) -> Cluster {
    cluster.clone_app();
    cluster
        .in_app("head -c 3000000 /dev/urandom > large; save c large; git push; git pull -r")
        .ok();
    cluster.land("Unread", &[("unread/a", "unread")]);
    cluster.run("checkout work app other").ok();
    // This many files make a checkpoint, after which the replica's records tell of the contents.
    let many = (0..1100).map(|n| json!({"path": format!("many/{n}"), "text": ""}));
    cluster.land_changes("Many", many.collect());
    cluster.wait_until_stored_and_derived();
    cluster.wait_until_only_stored(cluster.metric(&cluster.leader(), "trunkline_head"));
    cluster
}

fn stored_copy(cluster: &Cluster, text: &str) -> PathBuf {
    let content = pack_content(text.as_bytes(), Mode::File).0.content;
    cluster.path("cluster/blobs").join(BlobStore::key(content.into()))
}

#[test]
fn a_rename_is_pushed_and_submitted_while_the_blob_store_is_down() {
    let cluster = with_stored_files(for_git(Cluster::with("--caches 1")));
    cluster.shell("cd work; mv other/c other/d; trunkline draft save -m Rename").ok();
    cluster.shell("mv cluster/blobs away").ok();
    cluster.run_in("work", "submit").ok();
    cluster.in_app("git mv a small; git mv large moved; git commit -qm Rename; git push").ok();
    assert_eq!([cluster.cat("other/d"), cluster.cat("app/small")], ["c\n", "a\n"]);
}

#[test]
fn a_pushed_rename_repairs_a_damaged_content_from_the_cache() {
    let cluster = cluster_with_stored_files();
    let stored = stored_copy(&cluster, "a\n");
    let intact = std::fs::read(&stored).unwrap();
    std::fs::write(&stored, "garbled").unwrap();
    cluster.in_app("git mv a moved; git commit -qm Rename; git push").ok();
    wait_until("the content is repaired", || std::fs::read(&stored).is_ok_and(|it| it == intact));
}

#[test]
fn a_land_of_a_content_that_nobody_has_may_be_retried_and_does_not_freeze_the_stack() {
    let cluster = cluster_with_stored_files();
    cluster.shell("trunkline checkout own unread; cd own; mv unread/a unread/b").ok();
    cluster.shell("cd own; trunkline commit -m Rename").ok();
    std::fs::write(stored_copy(&cluster, "unread"), "garbled").unwrap();
    cluster.shell("trunkline daemon stop; rm -r $TRUNKLINE_CACHE_DIR").ok();
    let direct = format!("--url {}", cluster.node("replica-1").url);
    assert_eq!(cluster.run_in("own", &format!("land {direct}")).code(), 75);
    cluster.shell(&format!("cd own; echo new > unread/b; trunkline commit --amend {direct}")).ok();
    cluster.run_in("own", &format!("land {direct}")).ok();
}

#[test]
fn a_waiting_submit_of_a_lost_content_is_cancelled_with_advice() {
    let cluster = cluster_with_stored_files();
    cluster.land("Policy", &[("other/POLICY", "owners = ['olga']")]);
    cluster.shell("cd work; trunkline pull; mv other/c other/d").ok();
    cluster.shell("cd work; trunkline draft save -m Rename && trunkline submit --wait").ok();
    std::fs::write(stored_copy(&cluster, "c\n"), "garbled").unwrap();
    let olga = Person::named(&cluster, "olga");
    let id = olga.get("/v1/drafts").ok()["drafts"][0]["id"].as_str().unwrap().to_owned();
    olga.vote(&id, "d1", "approve");
    wait_until("an event tells what to do", || {
        olga.get(&format!("/v1/draft/{id}")).ok()["events"].to_string().contains("--upload-all")
    });
}

#[test]
fn a_rename_is_submitted_through_the_http_api_while_the_blob_store_is_down() {
    let cluster = with_stored_files(for_git(Cluster::with("--caches 1")));
    // Together the copies pass the limit of 16 MiB, but their content is sent only once.
    cluster.shell("cd work; for n in 1 2 3 4 5 6; do cp app/large other/copy$n; done").ok();
    cluster.shell("cd work; mv other/c other/d; trunkline draft save -m Rename").ok();
    cluster.shell("mv cluster/blobs away").ok();
    let admin = Person::admin(&cluster);
    let id = admin.get("/v1/drafts").ok()["drafts"][0]["id"].as_str().unwrap().to_owned();
    let (route, body) = (format!("/v1/draft/{id}/submit"), r#"{"version": "d1"}"#);
    wait_until("it lands", || cluster.curl("cache-1", &route, &["--data", body]).status == 200);
    assert_eq!(cluster.cat("other/d"), "c\n");
}
