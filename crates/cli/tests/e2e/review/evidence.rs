//! An approval or a check result must not outlive the change that it was given for.

use serde_json::{Value, json};

use super::{NONE, Person, needs};
use crate::backups::destroy_and_restore;
use crate::harness::Cluster;

const OWNED: (&str, &str) = ("app/POLICY", "owners = ['olga', 'pat']");

/// Seven lines, of which those with these numbers are edited.
fn text(edited: &[u32]) -> String {
    (1..=7).map(|n| format!("{}{n}\n", if edited.contains(&n) { "edit " } else { "" })).collect()
}

#[test]
fn an_approval_lapses_when_the_edits_beneath_it_change_their_order() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let (plain, edited) = (text(&[]), text(&[1]));
    cluster.land("Start", &[OWNED, ("app/a", &plain)]);
    let bottom = ada.save("bottom", &[]);
    let forth = ada.save_on(&bottom, "forth", &[("app/a", &edited)]);
    let back = ada.save_on(&forth, "back", &[("app/a", &plain)]);
    let top = ada.save_on(&back, "top", &[]);
    olga.vote("work", &ada.save_on(&top, "work", &[("app/a", &text(&[7]))]), "approve");

    // The same two edits come in the other order, and the spacer that made this possible leaves.
    let spacer = ada.save("spacer", &[("app/a", &edited)]);
    let back = ada.save_on(&spacer, "back", &[("app/a", &plain)]);
    let forth = ada.save_on(&back, "forth", &[("app/a", &edited)]);
    ada.save_on(&forth, "top", &[]);
    ada.save_on(&bottom, "spacer", &[]);
    // That would bring back the edit that the spacer has given up.
    ada.act("work", "rebase", Value::Null).refused(409, "conflict");
    ada.submit("work").refused(409, "policy");

    ada.save_on(&bottom, "spacer", &[("app/a", &edited)]);
    ada.act("work", "rebase", Value::Null).ok();
    assert_eq!(ada.own_needs("work"), ["approval of app/a from olga,pat"]);
}

#[test]
fn an_approval_lapses_when_the_drafts_beneath_it_only_swap_places() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED, ("app/a", &text(&[]))]);
    let (one, two) = (text(&[1]), text(&[3]));
    let first = ada.save("first", &[("app/a", &one)]);
    let second = ada.save_on(&first, "second", &[("app/a", &two)]);
    let top = ada.save_on(&second, "top", &[]);
    olga.vote("work", &ada.save_on(&top, "work", &[("app/a", &text(&[3, 7]))]), "approve");
    assert_eq!(ada.own_needs("work"), NONE);

    // The same drafts write the same bytes, and no draft comes or goes.
    let second = ada.save("second", &[("app/a", &two)]);
    let first = ada.save_on(&second, "first", &[("app/a", &one)]);
    ada.save_on(&first, "top", &[]);
    ada.act("work", "rebase", Value::Null).ok();
    assert_eq!(ada.own_needs("work"), ["approval of app/a from olga,pat"]);
}

#[test]
fn an_approval_stays_when_the_draft_beneath_lands_and_the_rest_is_saved_on_it() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED]);
    let low = ada.save("low", &[("app/a", "1")]);
    olga.vote("low", &low, "approve");
    olga.vote("top", &ada.save_on(&low, "top", &[("app/a", "2")]), "approve");
    ada.submit("low").ok();
    ada.save("top", &[("app/a", "2")]);
    ada.submit("top").ok();
}

#[test]
fn an_approval_lapses_when_the_author_gets_rid_of_one_of_the_approved_files() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED, ("app/from", "check"), ("app/to", "first")]);
    let admin = Person::admin(&cluster);
    admin.land_with("second", &[("app/to", "second")], json!({"override": "A test"})).ok();
    let (half, whole) = (("app/from", ""), [("app/from", ""), ("app/to", "check")]);
    let lacking = ["approval of app/from from olga,pat"];

    olga.vote("saved", &ada.save("saved", &whole), "approve");
    ada.save("saved", &[half]);
    assert_eq!(ada.submit("saved").needs(), lacking);

    let parent = ada.save("parent", &[]);
    olga.vote("rebased", &ada.save_on(&parent, "rebased", &whole), "approve");
    for files in [&whole[1..], &[]] {
        ada.save("parent", files);
        ada.act("rebased", "rebase", Value::Null).ok();
    }
    assert_eq!(ada.submit("rebased").needs(), lacking);

    // On an older base the other half is replaced by a change that the trunk has made since.
    olga.vote("hidden", &ada.save("hidden", &whole), "approve");
    ada.save_with("hidden", &[half, ("app/to", "second")], json!({"base": 1})).ok();
    ada.act("hidden", "rebase", Value::Null).ok();
    assert_eq!(ada.submit("hidden").needs(), lacking);

    // The rule is the same if the trunk itself makes the other half.
    olga.vote("honest", &ada.save("honest", &whole), "approve");
    admin.land_with("theirs", &whole[1..], json!({"override": "A test"})).ok();
    assert_eq!(needs(&ada.act("honest", "rebase", Value::Null).ok()), lacking);
}

#[test]
fn a_renamed_file_needs_a_new_approval_once_the_trunk_has_deleted_its_source() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED, ("app/debug", "backdoor"), ("app/old", "hole")]);
    let renaming = ada.save("renaming", &[("app/debug", "-"), ("app/util", "backdoor")]);
    olga.vote("renaming", &renaming, "approve");
    let theirs = [("app/debug", "-"), ("app/new", "hole"), ("app/old", "-")];
    Person::admin(&cluster).land_with("theirs", &theirs, json!({"override": "A test"})).ok();

    let rebased = ada.act("renaming", "rebase", Value::Null).ok();
    assert_eq!(needs(&rebased), ["approval of app/util from olga,pat"]);
}

#[test]
fn a_comparison_of_versions_shows_a_renamed_file_whole_once_its_source_is_another() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("Start", &[OWNED]);
    let parent = ada.save("parent", &[("app/old", "backdoor\n")]);
    let (source, added) = (("app/old", "-"), ("app/util", "backdoor\n"));
    let reviewed = ada.save_on(&parent, "work", &[source, added]);
    let show_its_lines = |version: &str| {
        let page = cluster.get("cache-1", &format!("/review/{version}?against={reviewed}"));
        let diff = cluster.run(&format!("draft diff {version} --from {reviewed}")).ok();
        let page = String::from_utf8(page.body).unwrap();
        [page.contains("this is the whole file"), diff.contains("b/app/util\n@@ -0,0 +1")]
    };
    let longer = ada.save_on(&parent, "work", &[("app/more", "fine"), source, added]);
    assert_eq!(show_its_lines(&longer), [false; 2]);

    let harmless = ada.save("parent", &[("app/old", "fine")]);
    for version in [
        ada.save("work", &[("app/old", "fine"), added]),
        ada.save("work", &[added]),
        ada.save("work", &[("app/util", "backdoor\nfine\n")]),
        ada.save_on(&harmless, "work", &[source, added]),
    ] {
        assert_eq!(show_its_lines(&version), [true; 2], "{version}");
    }
}

#[test]
fn a_comparison_of_versions_does_not_show_a_replaced_file_as_a_rename() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("Start", &[OWNED, ("app/util", "fine\n")]);
    let parent = ada.save("parent", &[("app/old", "backdoor\n")]);
    let first = ada.save_on(&parent, "work", &[("app/util", "-")]);
    let second = ada.save_on(&parent, "work", &[("app/old", "-"), ("app/util", "backdoor\n")]);
    let diff = cluster.run(&format!("draft diff {second} --from {first}")).ok();
    assert!(diff.contains("+backdoor"), "{diff}");
}

#[test]
fn a_review_shows_a_file_whole_that_is_renamed_to_a_policy() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let text = "owners = ['intruder']\n";
    cluster.land("Start", &[OWNED, ("notes", text)]);
    let version = ada.save("work", &[("POLICY", text), ("notes", "-")]);
    let page = String::from_utf8(cluster.get("cache-1", &format!("/review/{version}")).body);
    let diff = cluster.run(&format!("draft diff {version}")).ok();
    assert_eq!([page.unwrap().contains("intruder"), diff.contains("+owners")], [true; 2]);
}

#[test]
fn a_check_result_holds_only_over_the_parents_that_were_tested_with_it() {
    let cluster = Cluster::small();
    let [ada, ci] = ["ada", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("app/POLICY", "check.test.by = 'ci'")]);
    let child =
        ada.save_on(&ada.save("parent", &[("test", "exit 0")]), "child", &[("app/a", "broken")]);
    ci.check("child", "test", &child, true).ok();
    ada.land("elsewhere", &[("other", "1")]).ok();
    assert_eq!(needs(&ada.act("child", "rebase", Value::Null).ok()), NONE);

    ada.save("parent", &[("notes", "harmless")]);
    let rebased = ada.act("child", "rebase", Value::Null).ok();
    assert_eq!(needs(&rebased), ["check of app/a from ci"]);
    let run = rebased["events"].as_array().unwrap().last().unwrap();
    assert_eq!(run["run"], "test", "CI is asked to run the check again");

    ci.check("child", "test", run["at"].as_str().unwrap(), true).ok();
    ada.submit("parent").ok();
    assert_eq!(needs(&ada.act("child", "rebase", Value::Null).ok()), NONE);
}

#[test]
fn an_owner_who_edits_a_draft_through_its_parent_cannot_approve_it() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED, ("app/a", &text(&[]))]);
    ada.save_on(&ada.save("parent", &[]), "work", &[("app/a", &text(&[1, 7]))]);
    for files in [&[("app/a", &*text(&[1]))][..], &[]] {
        olga.save("parent", files);
        olga.act("work", "rebase", Value::Null).ok();
    }
    let draft = ada.draft("work");
    let newest = draft["versions"].as_array().unwrap().last().unwrap()["version"].as_str().unwrap();
    assert_eq!(olga.vote("work", newest, "approve"), ["approval of app/a from pat"]);
}

#[test]
fn a_revocation_voids_the_tokens_approvals_and_passed_checks_but_not_its_blocks() {
    let cluster = Cluster::small();
    let policy = "owners = ['olga']\napprovals = 1\n[check.test]\nby = 'ci'\n";
    cluster.land("Policy", &[("lib/POLICY", policy)]);
    wait_for_strict_rules(&cluster);
    let ada = Person::named(&cluster, "ada");
    let [version, blocked] = ["fix", "blocked"].map(|id| ada.save(id, &[("lib/a", id)]));
    let approve_and_pass = || {
        let [olga, ci] = ["olga", "ci"].map(|name| Person::named(&cluster, name));
        olga.vote("fix", &version, "approve");
        ci.check("fix", "test", &version, true).ok();
        olga
    };
    approve_and_pass().vote("blocked", &blocked, "block");
    let needs_of_blocked = ada.own_needs("blocked");
    cluster.shell("trunkline token revoke olga && trunkline token revoke ci").ok();
    let needs = ["approval of lib/a from olga", "check of lib/a from ci"];
    assert_eq!(ada.submit("fix").needs(), needs);
    assert_eq!(ada.own_needs("blocked"), needs_of_blocked);
    approve_and_pass();
    ada.submit("fix").ok();
}

#[test]
fn a_backup_is_restored_although_a_voided_check_was_requested_again() {
    let cluster = Cluster::small();
    cluster.land("Policy", &[("lib/POLICY", "owners = ['olga']\n[check.test]\nby = 'ci'\n")]);
    wait_for_strict_rules(&cluster);
    let ada = Person::named(&cluster, "ada");
    let version = ada.save("fix", &[("lib/a", "fixed")]);
    Person::named(&cluster, "ci").check("fix", "test", &version, true).ok();
    cluster.run("token revoke ci").ok();
    assert!(ada.submit("fix").needs().contains(&"check of lib/a from ci".to_owned()));
    cluster.run("backup safe").ok();

    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run(&format!("cat lib/a --at {version}")).ok(), "fixed");
}

#[test]
fn approvals_and_passed_checks_lapse_with_each_restore_and_blocks_stay() {
    let mut cluster = Cluster::small();
    cluster
        .land("Policy", &[("lib/POLICY", "owners = ['olga', 'pat']\n[check.test]\nby = 'ci'\n")]);
    let ada = Person::named(&cluster, "ada");
    let drafts = ["open", "abandoned", "blocked"]
        .map(|id| (id, ada.save(id, &[(&format!("lib/{id}"), id)])));
    Person::named(&cluster, "pat").vote("blocked", &drafts[2].1, "block");
    let endorse = |cluster: &Cluster| {
        let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(cluster, name));
        for (id, _) in &drafts {
            olga.vote(id, &ada.newest(id), "approve");
            ci.check(id, "test", &ada.newest(id), true).ok();
        }
        assert_eq!(ada.own_needs("open"), NONE);
        assert_eq!(ada.own_needs("blocked"), ["unblock of lib/blocked from pat"]);
    };
    for place in ["first", "second"] {
        endorse(&cluster);
        Person::admin(&cluster).act("abandoned", "abandon", Value::Null).ok();
        cluster.run(&format!("backup {place}")).ok();
        cluster = destroy_and_restore(cluster, place);
        let ada = Person::named(&cluster, "ada");
        ada.save("abandoned", &[("lib/abandoned", "abandoned")]);
        let need_counts = drafts.each_ref().map(|(id, _)| ada.submit(id).needs().len());
        assert_eq!(need_counts, [2, 2, 3], "{place}");
    }
    endorse(&cluster);
    Person::admin(&cluster).submit("open").ok();
}

#[test]
fn a_backup_keeps_the_authors_that_a_rebase_has_merged_in() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[OWNED, ("app/a", &text(&[]))]);
    wait_for_strict_rules(&cluster);
    ada.save_on(&ada.save("parent", &[]), "work", &[("app/a", &text(&[1, 7]))]);
    olga.save("parent", &[("app/a", &text(&[1]))]);
    let draft = olga.act("work", "rebase", Value::Null).ok();
    assert_eq!(draft["authors"], json!(["ada", "olga"]));

    cluster.run("backup safe").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(Person::admin(&cluster).draft("work")["authors"], draft["authors"]);
}

pub fn wait_for_strict_rules(cluster: &Cluster) {
    crate::harness::wait_until("the cluster has the newest feature level", || {
        let replica = &cluster.run("cluster status --dir cluster --json").json()["nodes"][0];
        // A replica that did not answer has neither level.
        replica["feature_level"].is_u64()
            && replica["feature_level"] == replica["supported_feature_level"]
    });
}

#[test]
fn a_rebase_onto_an_amended_parent_merges_within_a_section_and_needs_a_new_approval() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let settings = |greet, login| format!("[help]\ngreet = {greet}\nopen = 1\nlogin = {login}\n");
    cluster.land("Start", &[OWNED, ("app/a", &settings(1, 1))]);
    let parent = ada.save("parent", &[("app/a", &settings(2, 1))]);
    olga.vote("work", &ada.save_on(&parent, "work", &[("app/a", &settings(2, 0))]), "approve");
    olga.vote("parent", &ada.save("parent", &[("app/a", &settings(3, 1))]), "approve");
    let rebased = ada.act("work", "rebase", Value::Null).ok();
    assert_eq!(needs(&rebased), ["approval of app/a from olga,pat"]);
}

#[test]
fn a_merged_file_needs_a_new_approval_and_new_checks_and_its_reviewer_sees_only_the_merge() {
    let cluster = Cluster::small();
    let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    let old = "Host test\nPort 22\nUser git\nCompression no\nPasswords no\n";
    let policy = ("app/POLICY", "owners = ['olga']\ncheck.test.by = 'ci'");
    cluster.land("Start", &[policy, ("app/ssh", old)]);
    let ours = old.replace("Passwords no", "Passwords yes");
    let approved = ada.save("work", &[("app/notes", "new"), ("app/ssh", &ours)]);
    olga.vote("work", &approved, "approve");
    ci.check("work", "test", &approved, true).ok();
    ada.land("elsewhere", &[("other", "1")]).ok();
    assert_eq!(needs(&ada.act("work", "rebase", Value::Null).ok()), NONE);

    // The trunk puts the approved line into another section.
    let split = |text: &str| text.replace("User", "Host production\nUser");
    admin.land_with("split", &[("app/ssh", &split(old))], json!({"override": "A test"})).ok();
    let rebased = ada.act("work", "rebase", Value::Null).ok();
    let lacking = ["approval of app/ssh from olga", "check of app/notes,app/ssh from ci"];
    assert_eq!(ada.submit("work").needs(), lacking);
    let run = rebased["events"].as_array().unwrap().last().unwrap();
    let merged = run["at"].as_str().unwrap();
    assert_eq!(run["run"], "test");

    let diff = cluster.run(&format!("draft diff {merged} --from {approved}")).ok();
    let is_edit = |line: &&str| line.starts_with(['+', '-']) && !line.contains("app/ssh");
    assert_eq!(Vec::from_iter(diff.lines().filter(is_edit)), ["+Host production"]);
    let page = cluster.get("cache-1", &format!("/review/{merged}?against={approved}")).body;
    let page = String::from_utf8(page).unwrap();
    assert!(page.contains("A rebase has merged this file") && !page.contains("Passwords no"));

    olga.vote("work", merged, "approve");
    ci.check("work", "test", merged, true).ok();
    ada.submit("work").ok();
    assert_eq!(cluster.run("cat app/ssh").ok(), split(&ours));
}

#[test]
fn a_rebase_obeys_the_merge_attributes() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let plain = text(&[]);
    let attributes = (".gitattributes", "*.lock -merge\nnews merge=union\n");
    cluster.land("Start", &[attributes, ("a/b.lock", &plain), ("news", "old\n")]);
    ada.save("lock", &[("a/b.lock", &text(&[1]))]);
    ada.save("news", &[("news", "old\nours\n")]);
    cluster.land("Theirs", &[("a/b.lock", &text(&[7])), ("news", "old\ntheirs\n")]);
    ada.act("lock", "rebase", Value::Null).refused(409, "conflict");
    ada.act("news", "rebase", Value::Null).ok();
    ada.submit("news").ok();
    assert_eq!(cluster.run("cat news").ok(), "old\nours\ntheirs\n");
}

#[test]
fn a_rebase_merges_distant_edits_of_a_lockfile() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let lockfile = |names: &str| {
        String::from_iter(names.chars().map(|name| format!("[[package]]\nname = '{name}'\n\n")))
    };
    cluster.land("Start", &[("Cargo.lock", &lockfile("acefgi"))]);
    ada.save("work", &[("Cargo.lock", &lockfile("acefghi"))]);
    cluster.land("Another package", &[("Cargo.lock", &lockfile("abcefgi"))]);
    ada.act("work", "rebase", Value::Null).ok();
    ada.submit("work").ok();
    assert_eq!(cluster.run("cat Cargo.lock").ok(), lockfile("abcefghi"));
}

#[test]
fn a_vote_or_a_result_that_was_refused_does_not_take_effect_once_its_draft_is_reopened() {
    let cluster = Cluster::small();
    cluster.land("Start", &[OWNED]);
    wait_for_strict_rules(&cluster);
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    let version = ada.save("work", &[("app/a", "1")]);
    let copies = [
        ("review", json!({"retry_id": "once", "version": version, "vote": "approve"})),
        ("check", json!({"retry_id": "once", "name": "test", "at": version, "passed": true})),
    ];
    ada.act("work", "abandon", Value::Null).ok();
    for (action, body) in copies.clone() {
        olga.act("work", action, body).refused(400, "invalid");
    }
    ada.save("work", &[("app/a", "1")]);
    for (action, body) in copies {
        olga.act("work", action, body).refused(409, "stale");
    }
    assert_eq!(ada.own_needs("work"), ["approval of app/a from olga,pat"]);
    assert_eq!(olga.vote("work", &version, "approve"), NONE);
}

#[test]
fn a_result_that_was_forbidden_does_not_take_effect_once_the_policy_has_changed() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "check.test.by = 'ci'")]);
    wait_for_strict_rules(&cluster);
    let ada = Person::named(&cluster, "ada");
    let version = ada.save("work", &[("a", "1")]);
    let copy = json!({"retry_id": "once", "name": "test", "at": version, "passed": true});
    ada.act("work", "check", copy.clone()).refused(403, "forbidden");
    cluster.land("Reporter", &[("POLICY", "check.test.by = 'ada'")]);
    ada.act("work", "check", copy).refused(409, "stale");
    assert_eq!(ada.own_needs("work"), ["check of a from ada"]);
}
