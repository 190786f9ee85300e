//! A submit that waits for a draft's needs.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::evidence::wait_for_strict_rules;
use super::{Person, needs};
use crate::backups::destroy_and_restore;
use crate::garbage::pass_seven_weeks;
use crate::harness::{Cluster, wait_until};

#[track_caller]
fn start_waiting(person: &Person<'_>, id: &str) -> Vec<String> {
    let reply = person.act(id, "submit", json!({"wait": true}));
    assert_eq!(reply.0, 202, "{}", reply.1);
    needs(&reply.1)
}

fn wait_for_land(person: &Person<'_>, id: &str) {
    wait_until("the draft has landed", || person.draft(id)["state"] == "landed");
}

/// Waits until the submit is cancelled, and gives the reason.
fn wait_for_cancel(person: &Person<'_>, id: &str) -> String {
    wait_until("the submit no longer waits", || person.draft(id)["waiting"].is_null());
    let draft = person.draft(id);
    assert_eq!(draft["state"], "open");
    let mut events = draft["events"].as_array().unwrap().iter();
    events.rfind(|it| it["kind"] == "submit_cancelled").unwrap()["reason"].as_str().unwrap().into()
}

#[test]
fn a_waiting_stack_lands_with_its_last_approval_after_the_leader_has_crashed() {
    let cluster = Cluster::start();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    ada.save("low", &[("a", "1")]);
    ada.save_with("top", &[("b", "1")], json!({"parent": "d1"})).ok();
    olga.vote("top", "d2", "approve");
    assert_eq!(start_waiting(&ada, "top"), ["approval of a from olga"]);
    cluster.stop(&cluster.leader(), Signal::KILL);
    olga.vote("low", "d1", "approve");
    wait_for_land(&ada, "top");
    assert_eq!(ada.get("/v1/changeset/3").ok()["landed_by"], "ada");
}

#[test]
fn a_waiting_submit_follows_the_policy_and_ends_with_its_version_or_its_token() {
    let cluster = Cluster::small();
    let [ada, bob, olga] = ["ada", "bob", "olga"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    let ids = ["saved", "revoked", "conflict", "cancelled", "lifted"];
    let versions = ids.map(|id| ada.save(id, &[(id, "1")]));
    for id in ids {
        start_waiting(if id == "revoked" { &bob } else { &ada }, id);
    }
    let version = ada.save("saved", &[("saved", "2")]);
    olga.vote("saved", &version, "approve");
    assert_eq!(wait_for_cancel(&ada, "saved"), "the draft has a new version");

    cluster.run("token revoke bob").ok();
    olga.vote("revoked", &versions[1], "approve");
    assert!(wait_for_cancel(&ada, "revoked").contains("revoked"));

    admin.land_with("theirs", &[("conflict", "2")], json!({"override": "A test"})).ok();
    olga.vote("conflict", &versions[2], "approve");
    assert!(wait_for_cancel(&ada, "conflict").contains("rebase"));

    olga.act("cancelled", "cancel-submit", json!({})).refused(403, "forbidden");
    ada.act("cancelled", "cancel-submit", json!({})).ok();

    admin.land("lift", &[("POLICY", "-")]).ok();
    wait_for_land(&ada, "lifted");
    assert_eq!(ada.list(""), ["saved", "cancelled", "conflict", "revoked"]);
}

#[test]
fn a_submit_is_told_that_it_waits_only_if_it_does() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    let submit = |version: Option<&str>| {
        ada.act("fix", "submit", json!({"version": version, "wait": true, "retry_id": "job"}))
    };
    ada.save("fix", &[("a", "1")]);
    assert_eq!([submit(None).0, submit(None).0, submit(Some("d1")).0], [202; 3]);
    ada.save("fix", &[("a", "2")]);
    submit(None).refused(409, "stale");
    assert_eq!(submit(Some("d2")).0, 202);
    olga.vote("fix", "d2", "approve");
    wait_for_land(&ada, "fix");
    assert_eq!(submit(Some("d2")).ok()["seq"], 2);
}

#[test]
fn a_late_copy_of_a_refused_submit_does_not_land_once_the_cause_has_gone() {
    let cluster = Cluster::small();
    wait_for_strict_rules(&cluster);
    let ada = Person::named(&cluster, "ada");
    for wait in [false, true] {
        let submit = |id: &str, retry_id: &str| {
            ada.act(id, "submit", json!({"wait": wait, "retry_id": retry_id}))
        };
        let [unsaved, abandoned, conflicting] =
            &["unsaved", "abandoned", "conflicting"].map(|cause| format!("{cause}-{wait}"));
        submit(unsaved, "first").refused(404, "not_found");
        ada.save(unsaved, &[(unsaved, "1")]);

        ada.save(abandoned, &[(abandoned, "1")]);
        ada.act(abandoned, "abandon", json!({})).ok();
        submit(abandoned, "first").refused(400, "invalid");
        ada.save(abandoned, &[(abandoned, "2")]);

        ada.land(&format!("add-{wait}"), &[(conflicting, "a\nb\nc\n")]).ok();
        ada.save(conflicting, &[(conflicting, "A\nb\nc\n")]);
        ada.land(&format!("edit-{wait}"), &[(conflicting, "a\nb\nC\n")]).ok();
        submit(conflicting, "first").refused(409, "conflict");
        ada.act(conflicting, "rebase", json!({})).ok();

        for id in [unsaved, abandoned, conflicting] {
            assert_eq!(submit(id, "first").1["retryable"], false, "{id}");
            assert_eq!(ada.draft(id)["state"], "open");
            submit(id, "second").ok();
        }
    }
}

#[test]
fn a_submit_without_a_retry_id_is_told_how_to_learn_an_unknown_outcome() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    ada.save("fix", &[("a", "1")]);
    cluster.stop("replica-1", Signal::KILL);
    let unknown = cluster
        .curl("cache-1", "/v1/draft/fix/submit", &["--oauth2-bearer", &ada.token, "--json", "{}"])
        .json();
    assert_eq!(unknown["retryable"], true);
    let message = unknown["message"].as_str().unwrap();
    assert!(message.contains("may still land") && message.contains("`retry_id` \""), "{message}");
}

#[test]
fn a_stranger_cannot_end_a_waiting_submit_by_another_submit_or_by_a_rebase() {
    let cluster = Cluster::small();
    let [ada, mallory, olga] = ["ada", "mallory", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    ada.save("fix", &[("app/a", "1")]);
    start_waiting(&mallory, "fix");
    start_waiting(&ada, "fix");
    mallory.act("fix", "submit", json!({"wait": true})).refused(409, "stale");
    mallory.land("elsewhere", &[("b", "1")]).ok();
    mallory.act("fix", "rebase", json!({})).refused(409, "stale");
    olga.vote("fix", "d1", "approve");
    wait_for_land(&ada, "fix");
}

#[test]
fn follow_fails_if_another_version_lands() {
    let cluster = Cluster::small();
    let bob = Person::named(&cluster, "bob");
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    Person::admin(&cluster).save("fix", &[("app/a", "1")]);
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| {
            let script = "sh -c 'echo $$ > follower; exec trunkline submit d1 --follow' \
                >/dev/null 2>&1 || echo failed";
            cluster.shell(script).ok()
        });
        wait_until("the submit waits", || !bob.draft("fix")["waiting"].is_null());
        // The command is paused, so that it sees the land and not the cancellation before it.
        cluster.shell("kill -STOP $(cat follower)").ok();
        Person::admin(&cluster).save("fix", &[("notes", "other")]);
        let submitted = Person::admin(&cluster).submit("fix");
        cluster.shell("kill -CONT $(cat follower)").ok();
        submitted.ok();
        assert_eq!(follower.join().unwrap(), "failed\n");
    });
}

#[test]
fn a_version_that_is_saved_again_each_week_keeps_its_review_and_its_contents_even_in_a_backup() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['olga']\ncheck.test.by = 'ci'")]);
    wait_for_strict_rules(&cluster);
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    let (files, old) = ([("a", "kept")], ada.save("old", &[("b", "forgotten")]));
    let version = ada.save("work", &files);
    ci.check("work", "test", &version, true).ok();
    assert_eq!(ada.act("work", "submit", json!({"wait": true})).0, 202);
    cluster.run("backup safe").ok();

    pass_seven_weeks(&cluster, |step| match step % 2 {
        0 => assert_eq!(ada.save("work", &files), version),
        _ => drop(ada.act("work", "rebase", Value::Null).ok()),
    });
    ada.get(&format!("/v1/file/{old}/b")).refused(410, "expired");
    let draft = ada.draft("work");
    assert_eq!(needs(&draft), ["approval of a from olga"]);
    assert_eq!(draft["waiting"]["by"], "ada");

    cluster.run("backup safe").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run(&format!("cat a --at {version}")).ok(), "kept");
    let events = Person::admin(&cluster).draft("work")["events"].take();
    assert!(events.as_array().unwrap().iter().any(|it| it["kind"] == "renewed"), "{events}");
    cluster.run("verify").ok();
}

#[test]
fn a_late_copy_of_a_save_or_a_rebase_that_changed_nothing_changes_nothing_later() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    wait_for_strict_rules(&cluster);
    let ada = Person::named(&cluster, "ada");
    let first = ada.save("work", &[("a", "first")]);
    let send_both = || {
        let saved = ada.save_with("work", &[("a", "first")], json!({"base": 1, "retry_id": "x"}));
        assert_eq!(saved.ok()["version"], first);
        ada.act("work", "rebase", json!({"retry_id": "y"})).ok()
    };
    assert_eq!(send_both()["events"].as_array().unwrap().len(), 1);

    ada.save("work", &[("a", "second")]);
    assert_eq!(ada.act("work", "submit", json!({"wait": true})).0, 202);
    Person::admin(&cluster).land_with("other", &[("b", "1")], json!({"override": "A test"})).ok();
    assert_eq!(send_both()["waiting"]["by"], "ada");
}

#[test]
fn only_the_first_author_and_the_submitter_can_end_a_submit() {
    let cluster = Cluster::small();
    let [ada, bob, eve, bot, other_bot] = ["ada", "bob", "eve", "bot --for ada", "other --for ada"]
        .map(|name| Person::named(&cluster, name));
    cluster.land("Rules", &[("POLICY", "owners = ['olga']")]);
    for (person, text) in [(&bot, "1"), (&bob, "2"), (&eve, "3")] {
        person.save("fix", &[("a", text)]);
    }
    let wait = json!({"wait": true, "version": ada.newest("fix")});
    assert_eq!(bob.act("fix", "submit", wait.clone()).0, 202);
    eve.act("fix", "cancel-submit", json!({})).refused(403, "forbidden");
    eve.act("fix", "submit", wait.clone()).refused(409, "stale");
    eve.save_with("fix", &[("a", "4")], json!({})).refused(409, "stale");
    for person in [&bob, &ada, &other_bot, &Person::admin(&cluster)] {
        person.act("fix", "cancel-submit", json!({})).ok();
        assert_eq!(bob.act("fix", "submit", wait.clone()).0, 202);
    }
    for coauthor in [&bob, &eve] {
        coauthor.act("fix", "abandon", json!({})).refused(403, "forbidden");
    }
    ada.act("fix", "abandon", json!({})).ok();
}
