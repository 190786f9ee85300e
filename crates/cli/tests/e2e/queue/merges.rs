//! Entries that change the same files, and stacks.

use serde_json::{Value, json};

use super::{LINES, Team, cat, policy};
use crate::harness::Cluster;

fn with_lock<'a>(cluster: &'a Cluster, keys: &str) -> Team<'a> {
    Team::start(cluster, &[("POLICY", &policy(keys)), ("app.lock", LINES)])
}

/// [`LINES`] with these letters in upper case.
fn edited(letters: &str) -> String {
    let edit =
        |letter: char| if letters.contains(letter) { letter.to_ascii_uppercase() } else { letter };
    LINES.chars().map(edit).collect()
}

fn count_events(draft: &Value, kind: &str) -> usize {
    draft["events"].as_array().unwrap().iter().filter(|event| event["kind"] == kind).count()
}

#[test]
fn seventeen_agents_add_to_one_lockfile_with_two_runs_one_submit_and_one_approval_each() {
    let cluster = Cluster::small();
    let lockfile = |agents: &[usize]| {
        let package =
            |name: String| format!("[[package]]\nname = \"{name}\"\nversion = \"1.0\"\n\n");
        let added = |at| agents.contains(&at).then(|| package(format!("added-{at}")));
        String::from_iter(
            (0..17).map(|at| added(at).unwrap_or_default() + &package(format!("old-{at}"))),
        )
    };
    let files = [("POLICY", &*policy("merge = ['*.lock']")), ("Cargo.lock", &lockfile(&[]))];
    let (team, agents) = (Team::start(&cluster, &files), Vec::from_iter(0..17));
    let ids = Vec::from_iter(agents.iter().map(|agent| format!("agent-{agent}")));
    for (agent, id) in ids.iter().enumerate() {
        team.prepare(id, &[("Cargo.lock", &lockfile(&[agent])), (id, "1")]);
    }
    team.ada.submit(&ids[0]).ok();
    std::thread::scope(|scope| {
        for id in &ids[1..] {
            let mut submit = cluster.trunkline(&format!("submit {id} --follow"));
            let cluster = &cluster;
            scope.spawn(move || cluster.finish(&mut submit).ok());
        }
        // All candidates exist before any has a result, so they take one round of CI.
        let candidates = Vec::from_iter(ids[1..].iter().map(|id| (id, team.candidate(id))));
        candidates.iter().for_each(|(id, at)| drop(team.ci.check(id, "test", at, true).ok()));
    });
    assert_eq!(cat(&cluster, "head", "Cargo.lock"), lockfile(&agents));
    for draft in ids[1..].iter().map(|id| team.ada.draft(id)) {
        let counts = ["run", "submit_waiting", "voted"].map(|kind| count_events(&draft, kind));
        assert_eq!(counts, [2, 1, 1]);
    }
}

#[test]
fn a_merged_file_that_no_policy_lists_needs_a_new_approval() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "");
    ["a", "e"].iter().for_each(|id| drop(team.prepare(id, &[("app.lock", &edited(id))])));
    team.land_outside(&[("other", "1")]);
    team.enqueue(&["a", "e"]);
    assert_eq!(team.entry_in("e", "blocked")["waits_for"], json!(["a"]));
    team.report("a", true);
    let draft = team.draft_once("e", |draft| count_events(draft, "run") == 2);
    assert_eq!(
        crate::review::needs(&draft),
        ["approval of app.lock from olga", "check of app.lock from ci"]
    );
    team.endorse("e", "d3");
    team.landed("e");
    assert_eq!(cat(&cluster, "head", "app.lock"), edited("ae"));
}

#[test]
fn a_conflicting_entry_waits_outside_until_the_one_ahead_leaves_or_lands() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "merge = ['*.lock']");
    let ids = ["one", "two", "three"];
    ids.iter().for_each(|id| drop(team.prepare(id, &[("app.lock", &LINES.replace('a', id))])));
    team.prepare("bystander", &[("b", "1")]);
    team.land_outside(&[("other", "1")]);
    team.enqueue(&["one", "two", "bystander"]);
    team.entry_in("two", "blocked");
    assert_eq!(team.entry_in("bystander", "testing")["waits_for"], json!(["one"]));
    for id in ["bystander", "one"] {
        team.ada.act(id, "cancel-submit", json!({})).ok();
    }
    team.candidate("two");
    let followed = std::thread::scope(|scope| {
        let submit = scope.spawn(|| cluster.run("submit three --follow --json"));
        team.entry_in("three", "blocked");
        team.report("two", true);
        submit.join().unwrap()
    });
    assert_eq!(followed.error_json(3)["paths"], json!(["app.lock"]));
    assert_eq!(team.ejection("three")["cause"], "conflict");
    team.ada.act("one", "submit", json!({"wait": true})).refused(409, "conflict");
}

#[test]
fn each_merge_starts_from_the_approved_edit() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "merge = ['*.lock']");
    team.prepare("both", &[("app.lock", &edited("ae"))]);
    // The trunk has a part of the edit for a while.
    for on_trunk in ["a", "i"] {
        team.land_outside(&[("app.lock", &edited(on_trunk))]);
        team.ada.act("both", "rebase", json!({})).ok();
    }
    assert_eq!(cat(&cluster, "d3", "app.lock"), edited("aei"));
    assert_eq!(team.ada.own_needs("both"), ["check of app.lock from ci"]);
    // The policy at the land decides, and an author's own merge is a new edit.
    team.land_outside(&[("POLICY", &policy(""))]);
    assert_eq!(team.ada.own_needs("both")[0], "approval of app.lock from olga");
    team.land_outside(&[("POLICY", &policy("merge = ['*']")), ("app.lock", &edited("g"))]);
    team.ada.save("both", &[("app.lock", &edited("aeg"))]);
    assert_eq!(team.ada.own_needs("both")[0], "approval of app.lock from olga");
}

#[test]
fn stacks_that_share_a_lower_draft_land_it_once_although_it_is_merged() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "merge = ['*.lock']");
    let low = team.prepare("low", &[("app.lock", &edited("a"))]);
    team.endorse("left", &team.ada.save_on(&low, "left", &[("left", "1")]));
    team.endorse("right", &team.ada.save_on(&low, "right", &[("app.lock", &edited("ae"))]));
    team.land_outside(&[("app.lock", &edited("i"))]);
    team.enqueue(&["left", "right"]);
    assert_eq!(team.order(""), ["left after []", "right after [left]"]);
    team.olga.save_with("low", &[("a", "1")], json!({"replaces": low})).refused(403, "forbidden");
    assert_eq!(cat(&cluster, &team.candidate("right"), "app.lock"), edited("aei"));
    ["right", "left"].iter().for_each(|id| team.report(id, true));
    assert_eq!(["low", "left", "right"].map(|id| team.landed(id)), [3, 4, 5]);
    assert_eq!(cat(&cluster, "head", "app.lock"), edited("aei"));
}

#[test]
fn an_entry_whose_content_is_purged_leaves_the_queue_and_holds_up_nobody() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "");
    let leak = team.prepare("leak", &[("key", "hunter2")]);
    team.prepare("next", &[("app.lock", &edited("a"))]);
    team.land_outside(&[("other", "1")]);
    team.enqueue(&["leak", "next"]);
    let (own, behind) = (team.candidate("leak"), team.candidate("next"));
    cluster.run(&format!("purge key --at {leak} --reason leak")).ok();
    team.ada.get(&format!("/v1/file/{behind}/key")).refused(410, "purged");
    team.ci.check("leak", "test", &own, true).ok();
    team.candidate_after("next", &behind);
    team.report("next", true);
    assert_eq!(team.landed("next"), 3);
}

#[test]
fn the_purge_of_a_merged_file_cancels_no_submit_behind_it() {
    let cluster = Cluster::small();
    let team = with_lock(&cluster, "merge = ['*.lock']");
    team.prepare("leak", &[("app.lock", &edited("a"))]);
    team.prepare("next", &[("next", "1")]);
    team.land_outside(&[("app.lock", &edited("i"))]);
    team.enqueue(&["leak"]);
    let own = team.candidate("leak");
    cluster.run(&format!("purge app.lock --at {own} --reason leak")).ok();
    team.enqueue(&["next"]);
    let behind = team.candidate("next");
    team.ada.get(&format!("/v1/file/{behind}/app.lock")).refused(410, "purged");
    team.ci.check("leak", "test", &own, true).ok();
    team.candidate_after("next", &behind);
    team.report("next", true);
    assert_eq!(team.landed("next"), 3);
    assert_eq!(cat(&cluster, "head", "app.lock"), edited("i"));
}

#[test]
fn the_servers_rebases_of_a_shared_parent_end_no_waiting_submit() {
    let cluster = Cluster::small();
    let files =
        [("app/POLICY", "queue = true"), ("app/a", LINES), ("doc/POLICY", "owners = ['olga']")];
    let team = Team::start(&cluster, &files);
    let wait = |id| assert_eq!(team.ada.act(id, "submit", json!({"wait": true})).0, 202);
    let shared = team.ada.save("shared", &[("tools/a", "1")]);
    team.ada.save_on(&shared, "code", &[("app/a", &LINES.replace('a', "A"))]);
    let middle = team.ada.save_on(&shared, "middle", &[("tools/b", "1")]);
    let pages = ["one", "two", "three"]
        .map(|id| (id, team.ada.save_on(&middle, id, &[(&format!("doc/{id}"), "1")])));
    pages.iter().for_each(|(id, _)| wait(*id));
    team.land_outside(&[("app/a", &LINES.replace('i', "I"))]);
    wait("code");
    team.landed("code");
    for (id, version) in pages {
        team.land_outside(&[("unrelated", id)]);
        team.olga.vote(id, &version, "approve");
        team.landed(id);
    }
}
