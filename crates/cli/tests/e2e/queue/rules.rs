//! Who waits for whom, what is tested, and who is ejected.

use rustix::process::Signal;
use serde_json::json;

use super::{Team, cat, policy};
use crate::harness::Cluster;
use crate::review::{NONE, Person};

/// Puts one draft for each id into the queue of `app`. Each writes the file with its name.
fn chain<'a>(cluster: &'a Cluster, policy: &str, ids: &[&str]) -> Team<'a> {
    let team = Team::start(cluster, &[("app/POLICY", policy)]);
    ids.iter().for_each(|id| drop(team.prepare(id, &[(&format!("app/{id}"), id)])));
    team.land_outside(&[("app/other", "0")]);
    team.enqueue(ids);
    team
}

#[test]
fn two_drafts_that_pass_alone_do_not_break_the_trunk_together() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy("")), ("app/lib", "old_name")]);
    team.prepare("rename", &[("app/lib", "new_name")]);
    team.prepare("call", &[("app/main", "old_name")]);
    team.land_outside(&[("doc/readme", "outside the guard")]);
    assert_eq!(team.ada.submit("rename").ok()["seq"], 3);
    assert_eq!(team.ada.submit("call").needs(), ["queue of  from "]);

    team.enqueue(&["call"]);
    let at = team.candidate("call");
    assert_eq!(
        ["app/lib", "app/main"].map(|path| cat(&cluster, &at, path)),
        ["new_name", "old_name"]
    );
    insta::assert_snapshot!(cluster.run("queue app"), @"
    VERSION  ID    SUBMITTER  STATE    WHY IT WAITS
    d2       call  ada        testing  `test` must pass on c1
    ");
    team.ada.check("call", "test", &at, true).refused(403, "forbidden");
    team.ci.check("call", "test", "c99", true).refused(400, "invalid");
    team.report("call", false);
    assert_eq!(team.ejection("call")["cause"], "failed");
    assert!(cluster.run("draft show call").ok().contains("failed on c1; pull, fix the draft"));
    assert_eq!(team.order(""), NONE);

    // The run may have been flaky, so a new submit gets a new run.
    team.enqueue(&["call"]);
    team.report("call", true);
    assert_eq!(team.landed("call"), 4);
}

#[test]
fn an_entry_waits_only_for_those_that_overlap_its_guard() {
    let cluster = Cluster::small();
    let (plain, with_input) = (policy(""), policy("inputs = ['lib']"));
    let policies = [("app/POLICY", &*with_input), ("lib/POLICY", &plain), ("doc/POLICY", &plain)];
    let team = Team::start(&cluster, &policies);
    let ids = ["app-1", "lib-1", "app-2", "doc-1"];
    ids.iter().for_each(|id| drop(team.prepare(id, &[(&id.replace('-', "/"), "1")])));
    team.land_outside(&[("lib/0", "0"), ("doc/0", "0")]);
    team.enqueue(&ids);
    let order =
        ["app-1 after []", "lib-1 after [app-1]", "app-2 after [app-1,lib-1]", "doc-1 after []"];
    assert_eq!(team.order(""), order);
    assert_eq!(team.order("?path=doc/"), order[3..]);

    team.ada.save("free", &[("free", "1")]);
    team.ada.submit("free").ok();
    ["app-2", "lib-1", "doc-1"].iter().for_each(|id| team.report(id, true));
    team.landed("doc-1");
    team.entry_in("lib-1", "passed");
    team.report("app-1", true);
    assert_eq!(ids.map(|id| team.landed(id)), [5, 6, 7, 4]);
    assert_eq!(cluster.total("replica", "trunkline_queue_candidates_total"), 4);
}

#[test]
fn a_failure_ejects_only_the_culprit_and_only_the_candidates_behind_it_are_made_again() {
    let cluster = Cluster::small();
    let team = chain(&cluster, &policy(""), &["good", "bad", "victim"]);
    let (first, doomed) = (team.candidate("good"), team.candidate("victim"));
    for id in ["victim", "bad"] {
        team.report(id, false);
        team.entry_in(id, "failed");
    }
    team.ci.check("good", "test", &first, true).ok();
    assert_eq!(team.ejection("bad")["cause"], "failed");
    let again = team.candidate_after("victim", &doomed);
    assert_eq!([&doomed, &again].map(|at| cat(&cluster, at, "app/bad")), ["bad", ""]);
    // A late result for the replaced candidate decides nothing.
    assert_eq!(team.ci.check("victim", "test", &doomed, true).ok()["queue"]["candidate"], again);
    team.report("victim", true);
    assert_eq!(["good", "victim"].map(|id| team.landed(id)), [3, 4]);
    assert_eq!(cluster.total("replica", "trunkline_queue_candidates_total"), 4);
}

#[test]
fn a_runners_guard_replaces_the_default_whether_it_is_narrower_or_wider() {
    let cluster = Cluster::small();
    let files = [("app/POLICY", &*policy("")), ("app/used/a", "0"), ("lib/src/0", "0")];
    let team = Team::start(&cluster, &files);
    let report = |id: &str, at: &str, guard: Vec<String>| {
        team.ci
            .act(id, "check", json!({"name": "test", "at": at, "passed": true, "guard": guard}))
            .ok()
    };
    let [narrow, wide] =
        ["narrow", "wide"].map(|id| team.prepare(id, &[(&format!("app/{id}"), "1")]));
    report("narrow", &narrow, vec!["./app/used/".into()]);
    let draft = report("wide", &wide, (0..30_000).map(|file| format!("lib/src/{file}")).collect());
    assert_eq!(draft["checks"][0]["guard"], json!(["lib/src"]));
    team.land_outside(&[("lib/src/7", "1")]);
    assert_eq!(team.ada.submit("wide").needs(), ["queue of  from "]);
    team.land_outside(&[("app/unused", "1")]);
    team.ada.submit("narrow").ok();

    team.enqueue(&["wide"]);
    let first = team.candidate("wide");
    let voiding = team.land_outside(&[("proto/a", "1")]);
    let check = format!("check wide test --at {first} --pass --guard lib --guard proto");
    cluster.finish(cluster.trunkline(&check).env("TRUNKLINE_TOKEN", &team.ci.token)).ok();
    let second = team.candidate_after("wide", &first);
    assert_eq!(team.entry_in("wide", "testing")["voided_by"], json!([voiding]));
    report("wide", &second, vec!["lib".into(), "proto".into()]);
    team.landed("wide");
}

#[test]
fn outside_lands_restart_an_entry_which_lets_others_pass_after_the_third() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy("inputs = ['gen']")), ("gen/a", "")]);
    team.prepare("slow", &[("app/slow", "1")]);
    team.land_outside(&[("gen/a", "0")]);
    team.enqueue(&["slow"]);
    let mut at = team.candidate("slow");
    for text in ["1", "2", "3"] {
        team.land_outside(&[("gen/a", text)]);
        team.ci.check("slow", "test", &at, true).ok();
        at = team.candidate_after("slow", &at);
    }
    let entry = team.entry_in("slow", "testing");
    assert_eq!((&entry["restarts"], &entry["voided_by"]), (&json!(3), &json!([3, 4, 5])));

    team.prepare("later", &[("app/later", "1")]);
    team.ada.submit("later").ok();
    team.candidate_after("slow", &at);
    assert_eq!(team.entry_in("slow", "testing")["restarts"], 0);
    team.report("slow", true);
    team.landed("slow");
}

#[test]
fn a_run_that_misses_its_deadline_ejects_its_entry() {
    let cluster = Cluster::small();
    let hasty = "[check.hangs]\nby = 'ci'\ndeadline_seconds = 1";
    let team = Team::start(&cluster, &[("app/POLICY", &policy("")), ("app/sub/POLICY", hasty)]);
    let version = team.prepare("hangs", &[("app/sub/a", "1")]);
    team.ci.check("hangs", "hangs", &version, true).ok();
    team.prepare("next", &[("app/b", "1")]);
    team.land_outside(&[("app/sub/other", "1")]);
    team.enqueue(&["hangs", "next"]);
    assert_eq!(team.ejection("hangs")["cause"], "deadline");
    team.draft_once("next", |draft| {
        draft["queue"]["candidate"]
            .as_str()
            .is_some_and(|at| cat(&cluster, at, "app/sub/a").is_empty())
    });
    team.report("next", true);
    team.landed("next");
}

#[test]
fn an_entry_leaves_with_its_approval_and_only_its_submitter_may_change_it() {
    let cluster = Cluster::small();
    let team = chain(&cluster, &policy(""), &["one", "two", "three"]);
    let mallory = Person::named(&cluster, "mallory");
    mallory
        .save_with("one", &[("app/one", "2")], json!({"replaces": "d1"}))
        .refused(403, "forbidden");
    mallory.act("one", "rebase", json!({})).refused(403, "forbidden");
    mallory.save_with("c12", &[("a", "1")], json!({})).refused(400, "invalid");

    team.olga.vote("one", "d1", "withdraw");
    team.draft_once("one", |draft| draft["queue"].is_null() && draft["waiting"].is_object());
    team.olga.vote("one", "d1", "approve");
    team.candidate("one");
    team.enqueue(&["two"]);
    assert_eq!(team.order(""), ["two after []", "three after [two]", "one after [two,three]"]);
    team.ada.save("two", &[("app/two", "2")]);
    cluster.run("submit three --cancel").ok();
    assert_eq!(team.order(""), ["one after []"]);
}

#[test]
fn a_revoked_runners_result_on_a_candidate_is_asked_for_again() {
    let cluster = Cluster::small();
    let mut team = chain(&cluster, &policy(""), &["one", "two"]);
    let at = team.candidate("two");
    team.report("two", true);
    team.entry_in("two", "passed");
    cluster.run("token revoke ci").ok();
    team.ci = Person::named(&cluster, "ci");
    team.report("one", true);
    team.candidate_after("two", &at);
    team.report("two", true);
    assert_eq!(team.landed("two"), 4);
}

#[test]
fn entries_land_as_plain_submits_once_the_policy_has_no_queue() {
    let cluster = Cluster::small();
    let team = chain(&cluster, &policy(""), &["one", "two"]);
    team.land_outside(&[("app/POLICY", &policy("").replace("true", "false"))]);
    assert_eq!(team.landed("one") + team.landed("two"), 4 + 5);
    assert_eq!(team.order(""), NONE);
}

#[test]
fn a_new_leader_keeps_the_order_and_the_candidates() {
    let cluster = Cluster::start();
    let ids = ["one", "two", "three"];
    let team = chain(&cluster, &policy(""), &ids);
    let candidates = ids.map(|id| team.candidate(id));
    team.report("two", true);
    cluster.stop(&cluster.leader(), Signal::KILL);
    for at in [2, 0] {
        team.ci.check(ids[at], "test", &candidates[at], true).ok();
    }
    assert_eq!(ids.map(|id| team.landed(id)), [3, 4, 5]);
}

#[test]
fn an_input_must_exist_when_its_policy_lands() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("lib/base.h", "old"), ("gen/a", "1"), ("gen/b", "1")]);
    let refuse = |input: &str, others: &[(&str, &str)]| {
        let text = policy(&format!("inputs = ['lib', '{input}']"));
        let files = [&[("app/POLICY", &*text)], others].concat();
        let refusal = team.admin.land("policy", &files).refused(400, "invalid");
        assert!(refusal["message"].to_string().contains(input), "{refusal}");
        team.admin.save(input.rsplit('/').next().unwrap(), &files);
        team.admin.submit(input.rsplit('/').next().unwrap()).refused(400, "invalid");
    };
    refuse("lib/bsae.h", &[]);
    refuse("Lib/base.h", &[]);
    refuse("gen", &[("gen/a", "-"), ("gen/b", "-")]);
    // The head counts, and not the base.
    team.land_outside(&[("late/a", "1")]);
    let text = policy("inputs = ['lib/base.h', 'gen', 'late', 'new', '.']");
    let files = [("app/POLICY", &*text), ("gen/a", "-"), ("new/a", "1")];
    team.admin.land_with("policy", &files, json!({"base": 1})).ok();
}

#[test]
fn an_input_whose_last_file_is_deleted_still_means_only_itself() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy("inputs = ['lib']")), ("lib/a", "")]);
    team.land_outside(&[("lib/a", "-")]);
    team.prepare("unrelated", &[("app/a", "1")]);
    team.land_outside(&[("doc/a", "new")]);
    team.ada.submit("unrelated").ok();
    team.prepare("related", &[("app/b", "1")]);
    team.land_outside(&[("lib/back", "new")]);
    team.ada.submit("related").refused(409, "policy");
}

#[test]
fn an_unchecked_input_that_names_nothing_stands_for_the_nearest_folder_that_exists() {
    let cluster = Cluster::small();
    let (file, folder) = (policy("inputs = ['lib/bsae.h']"), policy("inputs = ['Lib/base.h']"));
    for (path, text) in [("file/POLICY", &*file), ("folder/POLICY", &folder), ("lib/base.h", "old")]
    {
        cluster.write(&format!("git/{path}"), text);
    }
    let import = "cd git; git init -q; git add .
        git -c user.name=A -c user.email=a@example.com commit -qm Start; trunkline import git .";
    cluster.shell(import).ok();
    let team = Team::start(&cluster, &[("doc/a", "old")]);
    team.prepare("early", &[("file/early", "1")]);
    team.land_outside(&[("doc/a", "new")]);
    team.ada.submit("early").ok();

    for id in ["file", "folder"] {
        team.prepare(id, &[(&format!("{id}/a"), "1")]);
        team.land_outside(&[("lib/base.h", id)]);
        team.ada.submit(id).refused(409, "policy");
        team.enqueue(&[id]);
        team.candidate(id);
        let need = team.ada.draft(id)["needs"][0]["message"].to_string();
        assert!(need.contains("names nothing"), "{need}");
        team.report(id, true);
        team.landed(id);
    }
}
