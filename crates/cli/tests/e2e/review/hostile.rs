//! What a hostile token tries in order to land unreviewed files, or to spoil other people's drafts.

use serde_json::json;

use super::evidence::wait_for_strict_rules;
use super::{NONE, Person};
use crate::harness::Cluster;

#[test]
fn an_administrator_does_not_land_a_strangers_policy_by_submitting_it() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    let [mallory, olga] = ["mallory", "olga"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    olga.vote("typo", &mallory.save("typo", &[("a", "1")]), "approve");
    // This version arrives just before the administrator submits the draft that Olga has approved.
    let version = mallory.save("typo", &[("a", "1"), ("POLICY", "direct = ['mallory']")]);
    assert_eq!(admin.submit("typo").needs(), ["approval of POLICY from olga"]);
    assert_eq!(admin.act("typo", "submit", json!({"wait": true, "version": version})).0, 202);
    admin.act("typo", "cancel-submit", json!({})).ok();

    admin.vote("typo", &version, "approve");
    let version = mallory.save("typo", &[("a", "1"), ("POLICY", "owners = ['mallory']")]);
    assert_eq!(admin.submit("typo").needs(), ["approval of POLICY from olga"]);
    admin.vote("typo", &version, "approve");
    admin.act("typo", "submit", json!({"version": version})).ok();

    admin.save("own", &[("POLICY", "owners = ['olga']")]);
    admin.submit("own").ok();
}

#[test]
fn a_draft_that_is_too_full_for_a_block_does_not_land() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("lib/POLICY", "owners = ['olga', 'pat']")]);
    let [mallory, friend, olga, pat] =
        ["mallory", "friend", "olga", "pat"].map(|name| Person::named(&cluster, name));
    mallory.land("mine", &[("mine/POLICY", "owners = ['friend']\napprovals = 0")]).ok();
    let version = mallory.save("x", &[("lib/a", "1"), ("mine/a", "1")]);
    assert_eq!(pat.vote("x", &version, "approve"), NONE);
    // An owner of any one file may fill the whole history.
    let comments = json!({"comments": vec![json!({"text": "x".repeat(64_000)}); 3]});
    while friend.act("x", "review", comments.clone()).0 == 200 {}
    olga.act("x", "review", json!({"vote": "block"})).refused(413, "too_large");
    mallory.submit("x").refused(413, "too_large");
    Person::admin(&cluster).act("x", "submit", json!({"override": "It is fine"})).ok();
}

#[test]
fn a_token_with_paths_cannot_take_over_a_draft_of_other_paths() {
    let cluster = Cluster::small();
    let [ada, mallory] =
        ["ada", "mallory --path sandbox"].map(|name| Person::named(&cluster, name));
    ada.save("work", &[("lib/a", "1")]);
    // As an author, Mallory could abandon the draft.
    mallory.save_with("work", &[("sandbox/a", "1")], json!({})).refused(403, "forbidden");
    mallory.save_with("work", &[], json!({})).refused(403, "forbidden");
    ada.save("shared", &[("sandbox/a", "1")]);
    mallory.save("shared", &[("sandbox/a", "2")]);
}

#[test]
fn an_agent_cannot_create_a_token_that_hides_its_person() {
    let cluster = Cluster::small();
    Person::named(&cluster, "olga");
    let agent = Person::named(&cluster, "agent --role admin --path lib --for olga");
    let create = format!(
        "TRUNKLINE_TOKEN={} trunkline token create --name other --role land --path lib 2>&1 || true",
        agent.token
    );
    let output = cluster.shell(&create).ok();
    assert!(output.contains("agent of olga"), "{output}");
}

#[test]
fn submit_in_a_working_copy_lands_no_version_that_somebody_else_has_put_in() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1\n")]);
    cluster.shell("trunkline checkout w; cd w; echo 2 > a; trunkline draft save -m Mine").ok();
    let mallory = Person::named(&cluster, "mallory");
    mallory.save(&mallory.list("")[0], &[("b", "evil")]);
    let output = cluster.shell("cd w; trunkline submit --override Hurry 2>&1 || echo exit $?").ok();
    assert!(output.contains("mallory") && output.ends_with("exit 3\n"), "{output}");
    assert_eq!(mallory.head(), 1);

    // If Mallory lands that version, the commit is still the only home of the work.
    mallory.submit(&mallory.list("")[0]).ok();
    assert_eq!(cluster.run_in("w", "pull").code(), 3);
    assert_eq!(cluster.read("w/a"), "2\n");
    cluster.shell("cd w; trunkline resolve a; trunkline land").ok();
    assert_eq!(cluster.run("cat a").ok(), "2\n");
}

#[test]
fn nobody_ends_a_draft_by_landing_other_files_under_its_id() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    ada.save("fix", &[("a", "fixed")]);
    mallory.save("fix", &[("a", "fixed"), ("b", "1")]);
    mallory.land("fix", &[]).refused(403, "forbidden");
    assert_eq!(ada.draft("fix")["state"], "open");
}

#[test]
fn a_submit_does_not_report_the_land_of_another_version_as_its_own() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    let own = ada.save("fix", &[("app/a", "fixed")]);
    let other = mallory.save("fix", &[("notes", "other")]);
    ada.land("elsewhere", &[("b", "1")]).ok();
    mallory.act("fix", "rebase", json!({})).ok();
    mallory.submit("fix").ok();
    ada.act("fix", "submit", json!({"version": own})).refused(409, "stale");
    assert_eq!(ada.act("fix", "submit", json!({"version": other})).ok()["seq"], 3);
}

#[test]
fn the_author_of_a_land_is_whoever_saved_the_version_that_lands() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    ada.save("typo", &[("a", "1")]);
    mallory.save("typo", &[("build.sh", "evil")]);
    ada.land("elsewhere", &[("b", "1")]).ok();
    ada.act("typo", "rebase", json!({})).ok();
    ada.act("typo", "submit", json!({"version": "d3"})).ok();
    assert_eq!(ada.get("/v1/changeset/2").ok()["author"], "mallory");
}

#[test]
fn one_token_cannot_nest_policies_without_end_or_use_up_the_room_for_them() {
    let cluster = Cluster::small();
    let [ada, mallory] = ["ada", "mallory --path team"].map(|name| Person::named(&cluster, name));
    cluster.land("First", &[("other/POLICY", "")]);
    let chain = Vec::from_iter((0..33).map(|depth| format!("team{}/POLICY", "/a".repeat(depth))));
    let chain = Vec::from_iter(chain.iter().map(|path| (path.as_str(), "")));
    mallory.land("chain", &chain).refused(413, "too_large");
    mallory.land("chain", &chain[1..]).ok();
    mallory.land("above", &chain[..1]).refused(413, "too_large");

    let text = "#".repeat(250_000);
    let fill = |round: usize| {
        let paths = [0, 1, 2].map(|n| format!("team/{round}-{n}/POLICY"));
        mallory.land(&format!("fill {round}"), &paths.each_ref().map(|it| (it.as_str(), &*text))).0
    };
    assert_eq!((0..24).map(fill).find(|status| *status != 200), Some(413));
    ada.land("first", &[("search/POLICY", &text)]).ok();
}

#[test]
fn a_submit_does_not_report_a_land_that_left_out_the_drafts_beneath() {
    let cluster = Cluster::small();
    let [ada, olga, mallory] = ["ada", "olga", "mallory"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    let fix = ada.save("fix", &[("app/a", "fixed")]);
    let notes = ada.save_on(&fix, "notes", &[("notes", "The hole is closed.")]);
    mallory.land("notes", &[("notes", "The hole is closed.")]).ok();
    ada.act("notes", "submit", json!({"version": notes})).refused(409, "stale");
    ada.submit("notes").refused(409, "stale");

    olga.vote("fix", &fix, "approve");
    ada.act("fix", "rebase", json!({})).ok();
    ada.submit("fix").ok();
    assert_eq!(ada.submit("notes").ok()["seq"], 2);
}

#[test]
fn a_submit_does_not_undo_the_land_of_a_draft_in_the_middle_of_its_stack() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let middle = ada.save_on(&ada.save("low", &[("a", "first")]), "middle", &[("a", "second")]);
    ada.save_on(&middle, "top", &[("b", "1")]);
    ada.land("middle", &[("a", "second")]).ok();
    ada.submit("top").refused(409, "conflict");
    assert_eq!(cluster.run("cat a").ok(), "second");
}

#[test]
fn a_rebase_keeps_the_drafts_beneath_a_parent_that_has_landed_directly() {
    let cluster = Cluster::small();
    let [ada, olga, mallory] = ["ada", "olga", "mallory"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", "owners = ['olga']")]);
    let fix = ada.save("fix", &[("app/a", "fixed")]);
    ada.save_on(&ada.save_on(&fix, "notes", &[("notes", "1")]), "top", &[("b", "1")]);
    mallory.land("notes", &[("notes", "1")]).ok();
    mallory.act("top", "rebase", json!({})).ok();
    assert_eq!(ada.submit("top").needs(), ["approval of app/a from olga"]);

    olga.vote("fix", &fix, "approve");
    ada.submit("top").ok();
    assert_eq!(cluster.run("cat app/a").ok(), "fixed");
}

#[test]
fn a_submit_does_not_undo_a_parent_that_has_landed_after_the_draft_above_it() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let middle = ada.save_on(&ada.save("low", &[("a", "first")]), "middle", &[("a", "second")]);
    ada.save_on(&middle, "top", &[("a", "second, and more")]);
    ada.land("middle", &[("a", "second")]).ok();
    ada.land("low", &[("a", "first")]).ok();
    ada.submit("top").refused(409, "conflict");
}

/// The limits on a draft's history need the newest level.
#[test]
fn the_first_token_of_a_new_cluster_raises_it_to_the_newest_feature_level() {
    let cluster = Cluster::small();
    Person::named(&cluster, "ada").save("first", &[("a", "1")]);
    let status = cluster.run("cluster status --json").json();
    assert_eq!(status["feature_level"], status["nodes"][0]["supported_feature_level"]);
}

#[test]
fn a_rebase_does_not_bring_back_what_a_parent_that_landed_directly_has_removed() {
    let cluster = Cluster::small();
    let (ada, body) = (Person::named(&cluster, "ada"), "1\n2\n3\n4\n5\n");
    cluster.land("Start", &[("a", body)]);
    let low = ada.save("low", &[("a", &format!("debug\n{body}"))]);
    let cleaned = [("a", &*format!("{body}end\n"))];
    let notes = ada.save_on(&ada.save_on(&low, "middle", &cleaned), "notes", &[("notes", "1")]);
    ada.save_on(&notes, "top", &[("b", "1")]);
    ada.land("middle", &cleaned).ok();
    ada.land("notes", &[("notes", "1")]).ok();
    let refusal = ada.act("top", "rebase", json!({})).refused(409, "conflict");
    assert_eq!(refusal["paths"], json!(["a"]));
}

#[test]
fn strangers_who_make_each_other_owners_leave_room_for_the_creator_and_a_reviewer() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("lib/POLICY", "approvals = 1")]);
    wait_for_strict_rules(&cluster);
    let [ada, bob, mallory, friend] =
        ["ada", "bob", "mallory", "friend"].map(|name| Person::named(&cluster, name));
    mallory.land("mine", &[("mine/POLICY", "owners = ['friend']\napprovals = 0")]).ok();
    ada.save("x", &[("lib/a", "1")]);
    mallory.save("x", &[("mine/a", "1")]);
    let comments = json!({"comments": vec![json!({"text": "x".repeat(64_000)}); 3]});
    while friend.act("x", "review", comments.clone()).0 == 200 {}
    friend.act("x", "review", json!({"vote": "block"})).refused(413, "too_large");
    mallory.submit("x").refused(413, "too_large");

    bob.vote("x", &ada.save("x", &[("lib/a", "2")]), "approve");
    mallory.save_with("x", &[("mine/a", "2")], json!({})).refused(413, "too_large");
    ada.submit("x").ok();
}

#[test]
fn a_token_without_paths_cannot_use_up_the_room_for_policies_through_many_top_folders() {
    let cluster = Cluster::small();
    wait_for_strict_rules(&cluster);
    let [ada, mallory] = ["ada", "mallory"].map(|name| Person::named(&cluster, name));
    cluster.land("First", &[("other/POLICY", "")]);
    let text = "#".repeat(250_000);
    let fill = |round: usize| {
        let paths = [0, 1, 2].map(|n| format!("team-{round}-{n}/POLICY"));
        mallory.land(&format!("fill {round}"), &paths.each_ref().map(|it| (it.as_str(), &*text))).0
    };
    assert_eq!((0..24).map(fill).find(|status| *status != 200), Some(413));
    ada.land("first", &[("search/POLICY", &text)]).ok();
    mallory.land("shrink", &[("team-0-0/POLICY", "")]).ok();
}
