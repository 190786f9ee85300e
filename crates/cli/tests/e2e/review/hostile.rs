//! What a hostile token tries in order to land unreviewed files, or to spoil other people's drafts.

use serde_json::json;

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
    assert_eq!(admin.act("typo", "submit", json!({"wait": true})).0, 202);
    admin.act("typo", "cancel-submit", json!({})).ok();

    admin.vote("typo", &version, "approve");
    let version = mallory.save("typo", &[("a", "1"), ("POLICY", "owners = ['mallory']")]);
    assert_eq!(admin.submit("typo").needs(), ["approval of POLICY from olga"]);
    admin.vote("typo", &version, "approve");
    admin.submit("typo").ok();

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
    // As an author, Mallory could abandon the draft, or end it by landing other files under its id.
    mallory.save_with("work", &[("sandbox/a", "1")], json!({})).refused(403, "forbidden");
    mallory.save_with("work", &[], json!({})).refused(403, "forbidden");
    ada.save("shared", &[("sandbox/a", "1")]);
    mallory.save("shared", &[("sandbox/a", "2")]);
}

#[test]
fn an_agent_cannot_create_a_token_that_hides_its_person() {
    let cluster = Cluster::small();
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
    assert_eq!(cluster.shell("cd w; trunkline pull >/dev/null 2>&1; cat a").ok(), "2\n");
}
