//! A draft's needs tell what its submit will do, and each need can be met.

use serde_json::json;

use super::Person;
use crate::harness::{Cluster, wait_until};
use crate::queue::{Team, policy};

#[test]
fn a_draft_on_a_closed_branch_or_with_a_purged_file_is_not_ready() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("First", &[("a", "one")]);
    cluster.run("branch create stable").ok();
    ada.save_with("late", &[("a", "two")], json!({"branch": "stable", "base": 0})).ok();
    let leak = ada.save("leak", &[("key", "a secret")]);
    let purge = format!("purge key --at {leak} --reason Leaked");
    for (id, command, status) in [("late", "branch close stable", 400), ("leak", &purge, 410)] {
        assert_eq!(ada.draft(id)["needs"], json!([]));
        cluster.run(command).ok();
        assert_eq!(ada.draft(id)["needs"][0]["kind"], "reopen");
        assert_eq!(ada.act(id, "submit", json!({"wait": true})).0, status);
    }
}

#[test]
fn a_draft_that_was_ejected_for_a_conflict_needs_a_rebase() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy(""))]);
    team.prepare("fix", &[("app/a", "mine")]);
    team.land_outside(&[("app/other", "")]);
    team.enqueue(&["fix"]);
    team.candidate("fix");
    team.land_outside(&[("app/a", "theirs")]);
    assert_eq!(team.ejection("fix")["cause"], "conflict");
    assert_eq!(team.ada.draft("fix")["needs"][0]["kind"], "rebase");
    let page = String::from_utf8(cluster.get("cache-1", "/drafts?state=open").body).unwrap();
    for list in [page, cluster.run("draft list").ok()] {
        assert!(list.contains("ejected from the queue"), "{list}");
    }
}

#[test]
fn a_check_is_asked_for_once_more_whenever_it_gets_other_reporters() {
    let cluster = Cluster::small();
    let policy =
        |member| format!("[groups]\nrunners = ['{member}']\n[check.test]\nby = '@runners'");
    let team = Team::start(&cluster, &[("POLICY", &policy("ci"))]);
    team.ada.save("fix", &[("a", "")]);
    for (member, count) in [("ci", 1), ("olga", 2), ("olga", 2), ("ci", 3)] {
        team.land_outside(&[("POLICY", &policy(member))]);
        assert_eq!(team.ada.act("fix", "submit", json!({"wait": true})).0, 202);
        wait_until(&format!("there are {count} runs"), || {
            let events = team.ada.draft("fix")["events"].take();
            events.as_array().unwrap().iter().filter(|it| it["kind"] == "run").count() == count
        });
    }
}

#[test]
fn a_block_of_a_draft_for_the_trunk_stops_no_land_on_a_branch() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let policy = "owners = ['olga']\ndirect = ['ada']\nrelease_owners = ['ada']";
    cluster.land("First", &[("POLICY", policy)]);
    cluster.run("branch create stable").ok();
    olga.vote("fix", &ada.save("fix", &[("a", "")]), "block");
    ada.land("fix", &[("a", "")]).refused(409, "policy");
    ada.land_with("fix", &[("a", "")], json!({"branch": "stable", "base": 0})).ok();
}

#[test]
fn a_guard_may_name_an_absent_file_in_a_folder_with_brackets_and_is_then_never_too_narrow() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("First", &[("app/[locale]/page", "")]);
    let at = ada.save("fix", &[("app/a", "")]);
    let report = |path: &str| {
        ci.act(
            "fix",
            "check",
            json!({"name": "app:test", "at": at, "passed": true, "guard": [path]}),
        )
    };
    report("app/[other]/new").refused(400, "invalid");
    report("app/[locale]/new").ok();
    let team = Team::start(&cluster, &[("app/POLICY", "queue = true\ncheck.test.by = 'ci'")]);
    team.enqueue(&["fix"]);
    team.candidate("fix");
}

#[test]
fn a_release_owners_approval_is_shown_to_lapse_with_any_file() {
    let cluster = Cluster::small();
    let [ada, rita] = ["ada", "rita"].map(|name| Person::named(&cluster, name));
    let policies = [("POLICY", "release_owners = ['rita']"), ("app/POLICY", "owners = ['rita']")];
    cluster.land("First", &policies);
    cluster.run("branch create stable").ok();
    let on_branch = || json!({"branch": "stable", "base": 0});
    ada.save_with("fix", &[("app/a", "")], on_branch()).ok();
    rita.vote("fix", "d1", "approve");
    ada.save_with("fix", &[("app/a", ""), ("notes", "")], on_branch()).ok();
    assert_eq!(ada.draft("fix")["lapsed_approvals"], json!(["rita"]));
}
