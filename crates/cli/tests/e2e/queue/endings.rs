//! A waiting submit ends when its users mean it to, and for no other reason.

use serde_json::{Value, json};

use super::{LINES, Team, cat, policy};
use crate::harness::Cluster;
use crate::review::Person;

#[test]
fn an_authors_cancel_ends_the_submits_that_would_land_the_draft_beneath_them() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy(""))]);
    let [bob, eve] = ["bob", "eve"].map(|name| Person::named(&cluster, name));
    let lower = team.ada.save("lower", &[("app/a", "")]);
    bob.save_on(&lower, "upper", &[("app/b", "")]);
    for has_own_submit in [true, false] {
        assert_eq!(bob.act("upper", "submit", json!({"wait": true})).0, 202);
        if has_own_submit {
            assert_eq!(eve.act("lower", "submit", json!({"wait": true})).0, 202);
        }
        eve.act("lower", "cancel-submit", Value::Null).refused(403, "forbidden");
        for id in ["lower", "upper"] {
            eve.save_with(id, &[("app/a", "eve")], json!({})).refused(409, "stale");
        }
        assert!(bob.draft("upper")["waiting"].is_object());
        assert!(team.ada.act("lower", "cancel-submit", Value::Null).ok()["waiting"].is_null());
        assert!(bob.draft("upper")["waiting"].is_null());
    }
}

#[test]
fn a_failure_that_comes_while_the_entry_is_outside_replaces_the_pass() {
    let cluster = Cluster::small();
    let files = [("POLICY", &*policy("")), ("app/POLICY", "[check.lint]\nby = 'ci'")];
    let team = Team::start(&cluster, &files);
    let lower = team.prepare("fix", &[("app/a", "")]);
    team.ci.check("fix", "lint", &lower, true).ok();
    // In this stack only the lower draft needs `lint`.
    let upper = team.ada.save_on(&lower, "stack", &[("notes", "")]);
    team.endorse("stack", &upper);
    team.land_outside(&[("app/other", "")]);
    for (id, version) in [("fix", lower), ("stack", upper)] {
        team.enqueue(&[id]);
        let candidate = team.candidate(id);
        team.ci.check(id, "lint", &candidate, true).ok();
        team.olga.vote(id, &version, "block");
        team.draft_once(id, |draft| draft["queue"].is_null());
        team.ci.check(id, "lint", &candidate, false).ok();
        team.olga.vote(id, &version, "approve");
        assert_eq!(team.ejection(id)["cause"], "failed");
    }
}

#[test]
fn a_rerun_on_a_replaced_candidate_hides_no_other_reporters_newer_result() {
    let cluster = Cluster::small();
    let policy = policy("") + "[check.lint]\nby = '@runners'\n[groups]\nrunners = ['ci', 'olga']";
    let team = Team::start(&cluster, &[("POLICY", &policy)]);
    team.ci.check("fix", "lint", &team.prepare("fix", &[("a", "")]), true).ok();
    team.land_outside(&[("one", "")]);
    team.enqueue(&["fix"]);
    let first = team.candidate("fix");
    team.ci.check("fix", "lint", &first, true).ok();
    team.land_outside(&[("two", "")]);
    let second = team.candidate_after("fix", &first);
    team.olga.check("fix", "lint", &second, true).ok();
    team.ci.check("fix", "lint", &first, true).ok();
    team.ci.check("fix", "test", &second, true).ok();
    team.landed("fix");
}

#[test]
fn a_draft_outside_the_queue_lands_after_the_queue_has_rebased_its_parent() {
    let cluster = Cluster::small();
    let policies = ["queue = true\n[check.test]\nby = 'ci'", "owners = ['olga']"];
    let files = [("app/POLICY", policies[0]), ("docs/POLICY", policies[1]), ("shared", LINES)];
    let team = Team::start(&cluster, &files);
    let edited = LINES.replace('a', "A");
    let lower = team.prepare("code", &[("app/a", ""), ("shared", &edited)]);
    let files = [("docs/a", ""), ("shared", &edited.replace('e', "E"))];
    let upper = team.ada.save_on(&lower, "docs", &files);
    team.land_outside(&[("shared", &LINES.replace('i', "I"))]);
    team.enqueue(&["code"]);
    assert_eq!(team.ada.act("docs", "submit", json!({"wait": true})).0, 202);
    team.report("code", true);
    team.landed("code");
    team.olga.vote("docs", &upper, "approve");
    team.landed("docs");
    assert_eq!(cat(&cluster, "head", "shared"), "A\nb\nc\nd\nE\nf\ng\nh\nI\n");
}

#[test]
fn another_folders_slow_entry_holds_up_a_passed_entry_only_for_its_own_deadline() {
    let cluster = Cluster::small();
    let slow = policy("inputs = ['app']") + "deadline_seconds = 86400";
    let quick = policy("") + "deadline_seconds = 2";
    let team = Team::start(&cluster, &[("team/POLICY", &slow), ("app/POLICY", &quick)]);
    team.prepare("slow", &[("team/a", "")]);
    team.land_outside(&[("team/other", "")]);
    team.prepare("quick", &[("app/a", "")]);
    team.enqueue(&["slow"]);
    let first = team.candidate("slow");
    team.enqueue(&["quick"]);
    team.landed("quick");
    team.ci.check("slow", "team:test", &team.candidate_after("slow", &first), true).ok();
    team.landed("slow");
}

#[test]
fn the_runs_that_the_queue_asks_for_take_none_of_a_drafts_room() {
    let cluster = Cluster::small();
    let names = Vec::from_iter((0..20).map(|number| format!("test-{number}")));
    let checks = String::from_iter(names.iter().map(|name| format!("[check.{name}]\nby = 'ci'\n")));
    let team = Team::start(&cluster, &[("app/POLICY", &policy("")), ("app/sub/POLICY", &checks)]);
    let guard = Vec::from_iter((0..900).map(|number| format!("app/{number:060}")));
    let report = |at: &str| {
        for name in &names {
            let result = json!({"name": name, "at": at, "passed": true, "guard": guard});
            team.ci.act("mine", "check", result).ok();
        }
    };
    let ahead = ["a", "b", "c", "d"];
    team.land_outside(&Vec::from_iter(guard.iter().map(|path| (path.as_str(), ""))));
    for (id, path) in ahead.iter().zip(&guard) {
        team.prepare(id, &[(path, "changed")]);
    }
    report(&team.prepare("mine", &[("app/sub/mine", "")]));
    team.land_outside(&[("app/other", "")]);
    team.enqueue(&ahead);
    team.enqueue(&["mine"]);
    let mut candidate = String::new();
    for id in ahead {
        candidate = team.candidate_after("mine", &candidate);
        report(&candidate);
        team.ada.act(id, "cancel-submit", Value::Null).ok();
    }
    team.ci.check("mine", "test", &team.candidate_after("mine", &candidate), true).ok();
    team.landed("mine");
}

#[test]
fn a_failure_without_a_guard_still_suspects_the_entries_in_its_candidate() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("POLICY", &policy(""))]);
    let pass = |at: &str, guard: &[&str]| {
        let result = json!({"name": "test", "at": at, "passed": true, "guard": guard});
        team.ci.act("innocent", "check", result).ok();
    };
    team.prepare("culprit", &[("lib/a", "")]);
    pass(&team.prepare("innocent", &[("app/a", "")]), &["app"]);
    team.land_outside(&[("app/other", "")]);
    team.enqueue(&["culprit", "innocent"]);
    let alone = team.candidate("innocent");
    pass(&alone, &["app", "lib"]);
    team.ci.check("innocent", "test", &team.candidate_after("innocent", &alone), false).ok();
    let draft = team.draft_once("innocent", |draft| draft["queue"]["state"] != "testing");
    assert_eq!(draft["queue"]["waits_for"], json!(["culprit"]));
}

#[test]
fn the_retry_of_a_conflicting_submit_names_the_conflict_again() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("POLICY", &policy(""))]);
    team.prepare("fix", &[("a", "mine")]);
    team.land_outside(&[("a", "theirs")]);
    for wait in [false, false, true, true] {
        let refusal = team.ada.act("fix", "submit", json!({"wait": wait, "retry_id": "one"}));
        assert_eq!(refusal.refused(409, "conflict")["paths"], json!(["a"]));
    }
}

#[test]
fn an_entry_that_needs_the_blob_store_waits_outside_until_the_store_is_back() {
    let cluster = Cluster::with("--caches 1");
    let team = Team::start(&cluster, &[("app/POLICY", "queue = true\n[check.test]\nby = 'ci'")]);
    let save = |id: &'static str| (id, team.ada.save(id, &[(&format!("app/{id}"), id)]));
    let old = ["one", "two", "three", "four"].map(save);
    cluster.wait_until_only_stored(1);
    cluster.shell("mv cluster/blobs away").ok();
    for (id, version) in old.iter().chain([&save("new")]) {
        assert_eq!(team.ada.act(id, "submit", json!({"wait": true})).0, 202);
        team.ci.check(id, "test", version, true).ok();
        team.draft_once(id, |draft| {
            draft["events"].as_array().unwrap().iter().any(|it| it["kind"] == "queued")
        });
    }
    let run_checks_until_landed = |id| {
        crate::harness::wait_until("the draft lands", || {
            let queue = team.ci.get("/v1/queue").ok();
            for entry in
                queue["entries"].as_array().unwrap().iter().filter(|it| it["state"] == "testing")
            {
                team.ci.check(
                    entry["id"].as_str().unwrap(),
                    "test",
                    entry["candidate"].as_str().unwrap(),
                    true,
                );
            }
            team.ada.draft(id)["state"] == "landed"
        })
    };
    run_checks_until_landed("new");
    assert_eq!(team.ada.draft("one")["state"], "open");
    cluster.shell("mv away cluster/blobs").ok();
    old.iter().for_each(|(id, _)| run_checks_until_landed(id));
}
