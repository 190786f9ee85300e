//! A version or a candidate lives for five weeks, however old its parts are.

use serde_json::{Value, json};

use super::{LINES, Team, cat, policy};
use crate::backups::destroy_and_restore;
use crate::garbage::stop_time_at;
use crate::harness::{Cluster, wait_until};

/// Long enough that a busy machine does not overshoot by two weeks.
const WEEK_S: u64 = 8;

fn delete_the_first_week(cluster: &Cluster) {
    stop_time_at(cluster, 7, WEEK_S);
    wait_until("week 0 is deleted", || !cluster.path("cluster/blobs/staging/0").exists());
}

#[test]
fn a_version_and_a_candidate_outlive_the_week_of_their_parts() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy("")), ("main", LINES)]);
    let edited = LINES.replace('a', "A");
    let parent = team.ada.save("parent", &[("main", &edited)]);
    team.prepare("queued", &[("app/old", "queued")]);

    stop_time_at(&cluster, 4, WEEK_S);
    let save_child = || {
        let body = json!({"parent": parent, "base": 1, "retry_id": "once", "replaces": null});
        team.ada.save_with("child", &[("new", "child")], body).ok()["version"].take()
    };
    let child = save_child().as_str().unwrap().to_owned();
    team.land_outside(&[("main", &LINES.replace('i', "I")), ("app/other", "")]);
    team.ada.act("parent", "rebase", Value::Null).ok();
    team.ada.submit("parent").ok();
    team.enqueue(&["queued"]);
    let candidate = team.candidate("queued");

    delete_the_first_week(&cluster);
    let read =
        |cluster: &Cluster| [cat(cluster, &child, "main"), cat(cluster, &candidate, "app/old")];
    assert_eq!(read(&cluster), [edited.as_str(), "queued"]);
    cluster.run("backup safe").ok();
    assert_eq!(save_child(), child);
    // The replaced parent cannot be renewed any more, so a further version on it would be lost early.
    team.ada
        .save_with("late", &[], json!({"parent": parent, "base": 1, "replaces": null}))
        .refused(409, "stale");
    assert_eq!(read(&destroy_and_restore(cluster, "safe")), [edited.as_str(), "queued"]);
}

#[test]
fn a_draft_whose_approved_version_has_expired_is_merged_and_needs_a_new_approval() {
    let cluster = Cluster::small();
    let policy = "owners = ['olga']\nmerge = ['lock']";
    let team = Team::start(&cluster, &[("POLICY", policy), ("lock", LINES)]);
    let version = team.ada.save("bump", &[("lock", &LINES.replace('a', "A"))]);
    team.olga.vote("bump", &version, "approve");
    let rebase_onto = |text: &str| {
        team.land_outside(&[("lock", text)]);
        team.ada.act("bump", "rebase", Value::Null).ok()["needs"][0]["kind"].clone()
    };
    stop_time_at(&cluster, 4, WEEK_S);
    assert_eq!(rebase_onto(&LINES.replace('e', "E")), Value::Null);
    delete_the_first_week(&cluster);
    assert_eq!(rebase_onto(&LINES.replace('i', "I")), "approval");
    assert_eq!(cat(&cluster, "d3", "lock"), LINES.replace('a', "A").replace('i', "I"));
}
