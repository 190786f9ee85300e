//! Drafts after `cluster accept-data-loss` or a restore has lost the newest of them.

use rustix::process::Signal;
use serde_json::json;

use super::Person;
use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, wait_until};

/// A cluster with a policy, whose `replica-1` will never hear of what follows `prepare`.
fn before_a_loss<T>(prepare: impl FnOnce(&Cluster) -> T) -> (Cluster, T) {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    cluster.land("Policy", &[("lib/POLICY", "owners = ['olga']")]);
    let prepared = prepare(&cluster);
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("kept", "")]));
    (cluster, prepared)
}

/// Saves other files under the id of a lost draft, and returns the version.
#[track_caller]
fn expect_late_approval_to_miss(cluster: &Cluster, lost: &str) -> String {
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(cluster, name));
    let new = ada.save("fix", &[("lib/a", &format!("not seen in {lost}"))]);
    let approval = olga.act("fix", "review", json!({"version": lost, "vote": "approve"}));
    assert_ne!(approval.0, 200, "{lost} was approved in place of {new}");
    assert_eq!(ada.submit("fix").needs(), ["approval of lib/a from olga"]);
    new
}

#[test]
fn the_number_of_a_lost_version_is_not_given_to_other_files() {
    let (mut cluster, ()) = before_a_loss(|_| ());
    let lost = Person::admin(&cluster).save("fix", &[("lib/a", "seen")]);
    assert_eq!(cluster.run(&format!("cat lib/a --at {lost}")).ok(), "seen");
    cluster.lose_all_but_the_survivor();
    let new = expect_late_approval_to_miss(&cluster, &lost);
    assert_ne!(cluster.run(&format!("cat lib/a --at {lost}")).code(), 0);
    assert_eq!(cluster.run(&format!("cat lib/a --at {new}")).ok(), format!("not seen in {lost}"));
}

#[test]
fn a_loss_does_not_revive_a_draft_whose_contents_were_deleted() {
    let (mut cluster, version) = before_a_loss(|cluster| {
        for (name, week_s) in [("replica-1", 3600), ("replica-2", 2), ("replica-3", 2)] {
            cluster.stop(name, Signal::KILL);
            cluster.configure(name, "week_s", week_s);
            cluster.configure(name, "stored_keep_s", 0);
        }
        cluster.restart();
        let version = Person::admin(cluster).save("fix", &[("a", "work")]);
        wait_until("the content is staged", || has_staged_content(cluster));
        cluster.land("Later", &[("b", "later")]);
        cluster.wait_until_stored(2);
        wait_until("the survivor has dropped it", || {
            cluster.metric("replica-1", "trunkline_retained_bytes") == 0
        });
        version
    });
    wait_until("the content is deleted", || !has_staged_content(&cluster));
    cluster.lose_all_but_the_survivor();
    let read = cluster.get("replica-1", &format!("/v1/file/{version}/a"));
    let text = String::from_utf8_lossy(&read.body);
    assert!(read.status < 500 && text.contains("expired"), "{} {text}", read.status);
}

fn has_staged_content(cluster: &Cluster) -> bool {
    cluster.shell("ls cluster/blobs/staging/*/*").code() == 0
}

#[test]
fn a_script_that_knows_only_a_number_of_the_old_trunk_gets_nothing_done() {
    let (mut cluster, token) = before_a_loss(|cluster| Person::named(cluster, "ada").token);
    let base = cluster.land("Lost", &[("a", "lost")]);
    let lost_id = Person::admin(&cluster).get(&format!("/v1/changeset/{base}")).ok()["id"].clone();
    cluster.lose_all_but_the_survivor();
    assert_eq!(cluster.land("New", &[("a", "new")]), base);

    let (old, edit) = (Person { cluster: &cluster, token }, [("a", "lost and edited")]);
    old.land_with("edit", &edit, json!({"base": base})).refused(401, "unauthenticated");
    old.save_with("edit", &edit, json!({"base": base})).refused(401, "unauthenticated");
    old.get("/v1/drafts/watch?from=2").refused(401, "unauthenticated");
    let with_id = json!({"base": base, "base_id": lost_id});
    Person::named(&cluster, "ada").land_with("edit", &edit, with_id).refused(409, "wrong_trunk");
    assert_eq!(cluster.run("cat a").ok(), "new");
}

#[test]
fn a_revocation_that_only_the_lost_replicas_held_still_voids_its_votes() {
    let (mut cluster, version) = before_a_loss(|cluster| {
        let version = Person::named(cluster, "ada").save("fix", &[("lib/a", "1")]);
        Person::named(cluster, "olga").vote("fix", &version, "approve");
        version
    });
    cluster.run("token revoke --no-wait olga").ok();
    cluster.lose_all_but_the_survivor();
    let ada = Person::named(&cluster, "ada");
    assert_eq!(ada.submit("fix").needs(), ["approval of lib/a from olga"]);
    Person::named(&cluster, "olga").vote("fix", &version, "approve");
    ada.submit("fix").ok();
}

#[test]
fn approvals_passed_checks_and_backing_saves_lapse_with_a_loss_and_blocks_stay() {
    let (mut cluster, version) = before_a_loss(|cluster| {
        let policy = "owners = ['olga', 'pat']\n[check.test]\nby = 'ci'\n";
        cluster.land("Checks", &[("app/POLICY", policy)]);
        let version = Person::named(cluster, "ada").save("fix", &[("app/a", "1")]);
        Person::named(cluster, "ci").check("fix", "test", &version, true).ok();
        Person::named(cluster, "olga").vote("fix", &version, "approve");
        assert_eq!(Person::named(cluster, "pat").vote("fix", &version, "block").len(), 1);
        cluster.run("branch create stable").ok();
        let (admin, fields) = (Person::admin(cluster), json!({"branch": "stable", "base": 0}));
        admin.save_with("backport", &[("b", "1")], fields).ok();
        assert_eq!(admin.draft("backport")["needs"], json!([]));
        version
    });
    cluster.lose_all_but_the_survivor();
    let ada = Person::named(&cluster, "ada");
    ada.submit("backport").refused(409, "policy");
    assert_eq!(ada.submit("fix").needs().len(), 3);
    Person::named(&cluster, "ci").check("fix", "test", &version, true).ok();
    Person::named(&cluster, "pat").vote("fix", &version, "approve");
    ada.submit("fix").ok();
}

#[test]
fn a_submit_that_was_waiting_does_not_land_with_its_old_token() {
    let (mut cluster, version) = before_a_loss(|cluster| {
        let ada = Person::named(cluster, "ada");
        let version = ada.save("fix", &[("lib/a", "1")]);
        assert!(ada.act("fix", "submit", json!({"version": version, "wait": true})).0 < 300);
        version
    });
    cluster.lose_all_but_the_survivor();
    let olga = Person::named(&cluster, "olga");
    olga.vote("fix", &version, "approve");
    wait_until("the submit is cancelled", || {
        olga.get("/v1/draft/fix").ok().to_string().contains("before a loss of data")
    });
    assert_eq!(cluster.run("head").ok(), "2\n");
}

#[test]
fn a_backup_goes_on_after_a_loss_unless_it_holds_something_that_was_lost() {
    let (mut cluster, _) = before_a_loss(|cluster| {
        Person::admin(cluster).save("kept", &[("a", "kept")]);
        cluster.run("backup early").ok()
    });
    Person::admin(&cluster).save("lost", &[("a", "lost")]);
    cluster.run("backup late").ok();
    cluster.lose_all_but_the_survivor();
    let new = Person::admin(&cluster).save("new", &[("a", "new")]);
    assert!(cluster.run("backup late --take-over").to_string().contains("does not have"));
    assert!(cluster.run("backup early").to_string().contains("--take-over"));
    cluster.run("backup early --take-over").ok();
    let cluster = destroy_and_restore(cluster, "early");
    assert_eq!(cluster.run(&format!("cat a --at {new}")).ok(), "new");
}

#[test]
fn a_restored_cluster_skips_the_versions_that_its_backup_lacks_and_can_be_restored_in_turn() {
    let cluster = Cluster::small();
    cluster.land("Policy", &[("lib/POLICY", "owners = ['olga']")]);
    cluster.run("backup early").ok();
    let lost = Person::admin(&cluster).save("fix", &[("lib/a", "seen")]);

    let cluster = destroy_and_restore(cluster, "early");
    let after_restore = expect_late_approval_to_miss(&cluster, &lost);
    cluster.run("backup late").ok();

    let cluster = destroy_and_restore(cluster, "late");
    assert_eq!(cluster.run(&format!("cat lib/a --at {after_restore}")).ok(), "not seen in d1");
}

#[test]
fn a_cluster_that_is_restored_from_an_empty_backup_skips_the_lost_versions_too() {
    let cluster = Cluster::small();
    cluster.run("backup empty").ok();
    let lost = Person::admin(&cluster).save("fix", &[("a", "seen")]);
    let cluster = destroy_and_restore(cluster, "empty");
    assert_ne!(Person::admin(&cluster).save("fix", &[("a", "not seen")]), lost);
}

/// Two clusters stand for the drafts before and after a loss.
#[test]
fn a_backup_is_not_continued_if_its_newest_version_differs_although_its_last_event_is_the_same() {
    let clusters = [Cluster::small(), Cluster::small()];
    let [first, second] = &clusters.each_ref().map(Person::admin);
    for (admin, newest) in [(first, "before"), (second, "after")] {
        admin.save("old", &[("a", "1")]);
        admin.save(newest, &[("b", "1")]);
    }
    let backup = format!("backup {}", clusters[0].path("safe").display());
    clusters[0].run(&backup).ok();
    let mut round = 0;
    wait_until("both clusters record a comment with the same time", || {
        round += 1;
        let comment = json!({"version": "d1", "comments": [{"text": format!("Round {round}")}]});
        let times = std::thread::scope(|scope| {
            let send = |admin: &Person| {
                let draft = admin.act("old", "review", comment.clone()).ok();
                let thread = draft["threads"].as_array().unwrap().last().unwrap();
                thread["comments"][0]["time"].as_i64().unwrap()
            };
            let other = scope.spawn(move || send(second));
            (send(first), other.join().unwrap())
        });
        times.0 == times.1
    });
    clusters[0].run(&backup).ok();
    let refusal = clusters[1].run(&format!("{backup} --take-over"));
    assert!(refusal.code() == 1 && refusal.to_string().contains("a version d2"), "{refusal}");
}
