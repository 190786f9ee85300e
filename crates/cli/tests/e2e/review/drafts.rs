//! A draft from its first save to its land.

use serde_json::{Value, json};

use super::{NONE, Person, needs};
use crate::harness::{Cluster, wait_until};

const POLICY: &str = "owners = ['olga']\n[check.test]\nby = 'ci'";

/// The first events of the feed.
fn events(cluster: &Cluster, node: &str, count: usize) -> Vec<Value> {
    let mut events = Vec::new();
    // The stream has no end, so each request is cut off, and the next one goes on from there.
    wait_until("the events have come", || {
        let path = format!("/v1/drafts/watch?from={}", events.len() + 1);
        let text = String::from_utf8(cluster.curl(node, &path, &["--max-time", "1"]).body).unwrap();
        let lines = text.lines().filter_map(|line| line.strip_prefix("data: "));
        events.extend(lines.map_while(|line| serde_json::from_str::<Value>(line).ok()));
        events.len() >= count
    });
    events
}

#[test]
fn a_draft_is_saved_tested_approved_and_submitted() {
    let cluster = Cluster::start();
    let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("lib/POLICY", POLICY), ("lib/a", "one")]);
    let lacking = ["approval of lib/a from olga", "check of lib/a from ci"];
    assert_eq!(ada.land("fix", &[("lib/a", "two")]).needs(), lacking);

    assert_eq!(ada.save("fix", &[("lib/a", "two")]), "d1");
    assert_eq!(ada.save("fix", &[("lib/a", "two")]), "d1", "a repeated save makes no version");
    let refusal = ada.submit("fix").refused(409, "policy");
    assert_eq!(needs(&refusal), lacking);
    let message = "the draft cannot land yet:\n\
        - \"lib/a\" needs 1 approval from an owner who is not an author (olga)\n\
        - \"lib/a\" needs ci to report that the check `test` passed";
    assert_eq!(refusal["message"], message);
    assert_eq!([olga.list("reviewer=olga"), olga.list("author=ada&path=lib/")], [["fix"], ["fix"]]);
    assert_eq!(
        [olga.list("reviewer=ci"), olga.list("author=olga"), olga.list("path=li")],
        [NONE; 3]
    );

    // Each of these is refused, and leaves no event.
    ada.check("fix", "test", "d1", true).refused(403, "forbidden");
    ci.check("fix", "test", "1", true).refused(400, "invalid");
    ci.check("fix", "test", "9+d1", true).refused(400, "invalid");
    olga.act("fix", "review", json!({"version": "d2", "vote": "approve"})).refused(400, "invalid");
    olga.act("fix", "review", json!({"vote": "approve"})).refused(400, "invalid");
    olga.act("other", "review", json!({"version": "d1", "vote": "approve"}))
        .refused(404, "not_found");
    olga.act("fix", "abandon", Value::Null).refused(403, "forbidden");
    olga.land("fix", &[]).refused(403, "forbidden");
    Person::named(&cluster, "olga --role read")
        .act("fix", "review", json!({"vote": "block"}))
        .refused(403, "forbidden");

    assert_eq!(needs(&ci.check("fix", "test", "d1", false).ok()), lacking);
    ci.check("fix", "test", "1+d1", true).ok();
    assert_eq!(olga.vote("fix", "d1", "approve"), NONE);
    assert_eq!(olga.submit("fix").ok(), json!({"seq": 2}));
    assert_eq!(ada.submit("fix").ok(), json!({"seq": 2}));
    assert_eq!(cluster.run("cat lib/a").ok(), "two");
    let landed = ada.get("/v1/changeset/2").ok();
    assert_eq!(
        [&landed["author"], &landed["landed_by"], &landed["message"]],
        ["ada", "olga", "Change fix"]
    );
    assert_eq!(
        (&ada.draft("fix")["state"], &ada.draft("fix")["seq"]),
        (&json!("landed"), &json!(2))
    );
    olga.act("fix", "review", json!({"vote": "block"})).refused(409, "landed");
    ada.save_with("fix", &[], json!({})).refused(409, "landed");
    assert_eq!((ada.list(""), ada.list("state=landed")), (vec![], vec!["fix".into()]));

    for node in ["replica-2", "cache-1"] {
        let events = events(&cluster, node, 6);
        let kinds = Vec::from_iter(
            events.iter().map(|it| (it["event"].as_u64().unwrap(), it["kind"].as_str().unwrap())),
        );
        assert_eq!(
            kinds,
            Vec::from_iter((1..).zip(["saved", "run", "checked", "checked", "voted", "landed"]))
        );
        assert_eq!([&events[1]["id"], &events[1]["run"], &events[1]["at"]], ["fix", "test", "d1"]);
    }
}

#[test]
fn a_save_must_fit_its_base_and_replace_the_newest_version() {
    let cluster = Cluster::small();
    let [ada, bob] = ["ada", "bob --path docs"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("a", "one"), ("dir/b", "two")]);
    for files in [[("gone", "-")], [("dir", "-")], [("dir", "file")], [("a/b/c", "beneath a file")]]
    {
        ada.save_with("x", &files, json!({})).refused(400, "invalid");
    }
    ada.save_with("x", &[], json!({"base": 2})).refused(400, "invalid");
    ada.save_with("x", &[], json!({"parent": "d9"})).refused(400, "invalid");
    bob.save_with("x", &[("a", "outside")], json!({})).refused(403, "forbidden");
    ada.get("/v1/draft/x").refused(404, "not_found");

    assert_eq!(ada.save("x", &[("a", "-"), ("a/b", "new"), ("dir", "file"), ("dir/b", "-")]), "d1");
    let second =
        || ada.save_with("x", &[("a", "2")], json!({"replaces": "d1", "retry_id": "r"})).ok();
    assert_eq!([second(), second()], [json!({"version": "d2"}), json!({"version": "d2"})]);
    ada.save_with("x", &[("a", "3")], json!({"replaces": "d1"})).refused(409, "stale");
    assert_eq!(ada.save_with("x", &[("a", "3")], json!({"retry_id": "r"})).ok()["version"], "d3");
    assert_eq!(second()["version"], "d2", "a late retry does not undo a later save");
    ada.act("x", "submit", json!({"version": "d2"})).refused(409, "stale");
    bob.submit("x").refused(403, "forbidden");

    assert_eq!(ada.act("x", "abandon", Value::Null).ok()["state"], "abandoned");
    ada.submit("x").refused(400, "invalid");
    assert_eq!(ada.save("x", &[("a", "3")]), "d4");
    // With no policy, an author may as well land the saved files directly, but no others.
    ada.land("x", &[("a", "4")]).refused(403, "forbidden");
    ada.land("x", &[("a", "3")]).ok();
    assert_eq!(ada.draft("x")["state"], "landed");
}

#[test]
fn comments_form_threads_that_can_be_resolved() {
    let cluster = Cluster::small();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::named(&cluster, name));
    ada.save("a%2Fb%20c", &[("a", "one\n")]);
    let review = |who: &Person<'_>, body| who.act("a%2Fb%20c", "review", body);
    let first = json!({"comments": [{"text": "Why?", "path": "a", "line": 1}], "retry_id": "r"});
    review(&bob, first.clone()).ok();
    let thread = review(&bob, first).ok()["threads"][0]["id"].clone();
    review(&ada, json!({"comments": [{"text": "No such thread", "thread": 1}]}))
        .refused(400, "invalid");
    review(&ada, json!({"comments": [{"text": "No path", "line": 1}]})).refused(400, "invalid");
    let reply = json!({"message": "Thanks", "comments": [{"text": "Because", "thread": thread}], "resolve": [thread]});
    let voted = review(&bob, json!({"vote": "block", "retry_id": "r"})).ok();
    assert_eq!(voted["reviews"][0]["vote"], "block", "another request may reuse a retry id");
    let draft = review(&ada, reply).ok();
    let shown = draft["threads"].as_array().unwrap().iter().map(|thread| {
        let comments = thread["comments"].as_array().unwrap().iter();
        json!([
            thread["resolved"],
            Vec::from_iter(comments.map(|it| [&it["by"], &it["text"], &it["line"]]))
        ])
    });
    let expected = json!([
        [true, [["bob", "Why?", 1], ["ada", "Because", null]]],
        [false, [["ada", "Thanks", null]]]
    ]);
    assert_eq!((&draft["id"], Value::from_iter(shown)), (&json!("a/b c"), expected));
}

#[test]
fn an_approval_lapses_with_its_files_whether_a_save_or_a_rebase_changes_them() {
    let cluster = Cluster::small();
    let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(&cluster, name));
    let admin = Person::admin(&cluster);
    cluster.land("Start", &[("POLICY", POLICY), ("a", "1\n2\n3\n4\n5\n"), ("b", "b")]);
    let (mine, theirs) = ("one\n2\n3\n4\n5\n", "1\n2\n3\n4\nfive\n");
    for id in ["merged", "resaved"] {
        let version = ada.save(id, &[("a", mine), (id, "first")]);
        olga.vote(id, &version, "approve");
        ci.check(id, "test", &version, true).ok();
    }
    admin.land_with("theirs", &[("a", theirs)], json!({"override": "A test"})).ok();
    assert_eq!(ada.submit("merged").refused(409, "conflict")["paths"], json!(["a"]));
    assert_eq!(needs(&ada.draft("merged")), ["rebase of a from "]);

    // The same bytes on a newer base would undo the land in between.
    ada.save("resaved", &[("a", mine), ("resaved", "first")]);
    assert_eq!(
        ada.submit("resaved").needs(),
        ["approval of a from olga", "check of a,resaved from ci"]
    );
    ada.save("resaved", &[("resaved", "second")]);
    assert_eq!(olga.vote("resaved", "d3", "approve")[0], "approval of resaved from olga");

    // An owner who asks for the rebase does not become an author.
    let rebased = olga.act("merged", "rebase", Value::Null).ok();
    assert_eq!(rebased["authors"], json!(["ada"]));
    assert_eq!(needs(&rebased), ["approval of a from olga", "check of a,merged from ci"]);
    olga.vote("merged", "d5", "approve");
    ci.check("merged", "test", "d5", true).ok();
    ada.submit("merged").ok();
    assert_eq!(cluster.run("cat a").ok(), "one\n2\n3\n4\nfive\n");

    ada.save_with("clash", &[("a", "uno\n2\n3\n4\n5\n"), ("b", "-")], json!({"base": 1})).ok();
    assert_eq!(
        ada.act("clash", "rebase", Value::Null).refused(409, "conflict")["paths"],
        json!(["a"])
    );
    assert_eq!(ada.draft("clash")["versions"].as_array().unwrap().len(), 1);
}

#[test]
fn a_landed_parent_does_not_hide_a_new_file_in_a_folder_that_the_draft_replaces() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("Start", &[("calm/a", "1"), ("calm/b", "1"), ("busy/a", "1"), ("busy/b", "1")]);
    let parent = ada.save("parent", &[("busy/a", "-"), ("calm/a", "-")]);
    ada.save_on(&parent, "calm", &[("calm", "file"), ("calm/b", "-")]);
    ada.save_on(&parent, "busy", &[("busy", "file"), ("busy/b", "-")]);
    ada.land("other", &[("busy/new", "1")]).ok();
    ada.submit("parent").ok();
    assert_eq!(needs(&ada.draft("busy")), ["rebase of busy from "]);
    assert_eq!(ada.submit("busy").refused(409, "conflict")["paths"], json!(["busy"]));
    ada.submit("calm").ok();
}

#[test]
fn a_stack_lands_whole_and_follows_its_parents() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']"), ("a", "1\n2\n3\n4\n5\n")]);
    ada.save("low", &[("a", "one\n2\n3\n4\n5\n")]);
    ada.save_with("mid", &[("a", "one\n2\n3\n4\nfive\n")], json!({"parent": "d1"})).ok();
    ada.save_with("top", &[("a", "-"), ("b", "new")], json!({"parent": "d2"})).ok();
    ada.save_with("low", &[], json!({"parent": "d3"})).refused(400, "invalid");
    assert_eq!(olga.vote("mid", "d2", "approve"), ["approval of a from olga"]);
    assert_eq!(ada.submit("mid").refused(409, "policy")["needs"][0]["id"], "low");

    ada.save("low", &[("a", "uno\n2\n3\n4\n5\n")]);
    olga.vote("low", "d4", "approve");
    assert_eq!(ada.submit("mid").needs(), ["rebase of  from "]);
    // The author has changed the same file beneath it, so this merge needs another look.
    assert_eq!(needs(&ada.act("mid", "rebase", Value::Null).ok()), ["approval of a from olga"]);
    olga.vote("mid", "d5", "approve");
    ada.save_with("top", &[("a", "-"), ("b", "new")], json!({"parent": "d5"})).ok();
    assert_eq!(ada.submit("mid").ok()["seq"], 3);
    assert_eq!(
        (cluster.run("cat a").ok(), &ada.draft("low")["seq"]),
        ("uno\n2\n3\n4\nfive\n".into(), &json!(2))
    );

    // The lands of its own parents are no conflict for the rest of the stack.
    assert_eq!(olga.vote("top", "d6", "approve"), NONE);
    assert_eq!(ada.submit("top").ok()["seq"], 4);
}

#[test]
fn a_parent_cannot_be_used_to_drop_a_hunk_from_an_approved_draft() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']"), ("a", "1\n2\n3\n4\n5\n6\n7\n")]);
    ada.save("low", &[]);
    let approved = [("a", "guard\n2\n3\n4\n5\n6\nfeature\n"), ("b", "new")];
    ada.save_with("top", &approved, json!({"parent": "d1"})).ok();
    assert_eq!(olga.vote("top", "d2", "approve"), NONE);
    for parent in [&[("a", "guard\n2\n3\n4\n5\n6\n7\n")][..], &[]] {
        ada.save("low", parent);
        ada.act("top", "rebase", Value::Null).ok();
    }
    assert_eq!(ada.submit("top").needs(), ["approval of a from olga"]);
}

#[test]
fn a_draft_of_many_files_is_saved_in_several_entries_and_submitted() {
    let cluster = Cluster::small();
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    let paths =
        Vec::from_iter((0..9000).map(|n| format!("a-folder-with-a-long-name/{}/file-{n}", n % 50)));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), "the same")));
    assert_eq!(ada.land("sweep", &files).refused(409, "policy")["needs"][0]["path_count"], 9000);
    let version = ada.save("sweep", &files);
    assert_eq!(olga.vote("sweep", &version, "approve"), NONE);
    ada.submit("sweep").ok();
    assert_eq!(ada.get("/v1/changeset/2").ok()["changes"].as_array().unwrap().len(), 9000);
}

#[test]
fn a_land_is_stale_if_a_path_that_it_asserts_unchanged_was_touched() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    cluster.land("Start", &[("lib/a", "1"), ("lib/b", "1"), ("docs/c", "1")]);
    cluster.land("Theirs", &[("lib/a", "2"), ("new", "2")]);
    let land = |unchanged: Value| {
        ada.land_with("mine", &[("x", "1")], json!({"base": 1, "unchanged": unchanged}))
    };
    let refusal =
        land(json!(["new", "lib/", "lib/a", "lib/b", "docs", "absent/d"])).refused(409, "stale");
    assert_eq!(refusal["paths"], json!(["lib", "lib/a", "new"]));
    land(Value::from_iter((0..1001).map(|n| n.to_string()))).refused(413, "too_large");
    assert_eq!(land(json!(["lib/b", "docs", "absent/d"])).ok()["seq"], 3);
    assert_eq!(land(json!(["lib/a"])).ok()["seq"], 3, "a retry gets its number");
}

#[test]
fn land_saves_an_amended_commit_first_so_that_the_review_shows_what_landed() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "old\n")]);
    let script = "trunkline checkout w; cd w; echo reviewed > a; trunkline draft save -m Mine
        echo other > a; trunkline commit --amend; trunkline land";
    cluster.shell(script).ok();
    let admin = Person::admin(&cluster);
    let draft = admin.draft(&admin.list("state=landed")[0]);
    assert_eq!(draft["events"].as_array().unwrap().last().unwrap()["version"], "d2");
    assert_eq!(cluster.run("cat a --at d2").ok(), "other\n");
}

#[test]
fn a_move_of_a_large_folder_is_saved() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let paths = |top| Vec::from_iter((0..25_000).map(|n| format!("app/{top}/{}/{n}", n / 100)));
    let (old, new) = (paths("old"), paths("old/new"));
    ada.land("start", &Vec::from_iter(old.iter().map(|path| (path.as_str(), "")))).ok();
    let deleted = old.iter().map(|path| (path.as_str(), "-"));
    ada.save("move", &Vec::from_iter(deleted.chain(new.iter().map(|path| (path.as_str(), "")))));
}

#[test]
fn a_requested_review_waits_until_its_vote_and_a_running_check_until_its_result() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "[check.test]\nby = 'ci'")]);
    let (ci, _) = (Person::named(&cluster, "ci"), Person::named(&cluster, "pat"));
    cluster.shell("trunkline checkout work; cd work; echo 1 > a; trunkline commit -m Fix").ok();
    assert!(
        cluster.run_in("work", "draft save --reviewer Pat").to_string().contains(r#"write "pat""#)
    );
    for _ in 0..2 {
        cluster.run_in("work", "draft save --reviewer pat").ok();
    }
    let id = ci.list("reviewer=pat").remove(0);
    let start =
        json!({"name": "test", "at": "d1", "running": true, "link": "https://ci.example/1"});
    Person::admin(&cluster).act(&id, "check", start.clone()).refused(403, "forbidden");
    ci.act(&id, "check", start).ok();
    cluster.run("check d1 lint --at d1 --running").ok();
    ci.act(&id, "request-review", json!({"reviewers": ["sam"]})).refused(403, "forbidden");
    ci.submit(&id).needs();

    cluster.run("backup saved").ok();
    let cluster = crate::backups::destroy_and_restore(cluster, "saved");
    let [ci, pat] = ["ci", "pat"].map(|name| Person::named(&cluster, name));
    let shown = cluster.run("draft show d1").ok();
    assert!(shown.contains("Asked for a review:\n  pat\n"), "{shown}");
    assert!(shown.contains("test is running at d1: https://ci.example/1"), "{shown}");
    assert_eq!(pat.draft(&id)["events"].to_string().matches("review_requested").count(), 1);
    ci.check(&id, "test", "1+d1", true).ok();
    pat.vote(&id, "d1", "approve");
    let draft = pat.draft(&id);
    assert_eq!(draft["running_checks"], json!([{"name": "lint", "at": "d1"}]));
    assert!(draft["requested_reviewers"].is_null());
    pat.save_with(&id, &[("a", "2")], json!({"replaces": "d1"})).ok();
    assert!(pat.draft(&id)["running_checks"].is_null());
}

#[test]
fn a_version_over_a_number_leaves_out_the_parents_that_had_landed_by_then() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    ada.land("start", &[("api", "old"), ("main", "old")]).ok();
    let low = ada.save("low", &[("api", "new"), ("added", "new")]);
    let middle = ada.save_on(&low, "middle", &[("lib", "new")]);
    let top = ada.save_on(&middle, "top", &[("main", "new")]);
    let sequel = ada.save_on(&low, "sequel", &[("api", "newer")]);
    let cat = |seq: u64, path: &str| cluster.run(&format!("cat --at {seq}+{top} {path}")).stdout();
    ada.land("unrelated", &[("other", "1")]).ok();
    assert_eq!(cat(2, "api"), "new");

    ada.submit("low").ok();
    ada.land("backout", &[("api", "old"), ("added", "-")]).ok();
    ada.land("edit", &[("api", "edited")]).ok();
    assert_eq!([2, 3, 4, 5].map(|seq| cat(seq, "api")), ["new", "new", "old", "edited"]);
    assert_eq!([cat(5, "lib"), cat(5, "main")], ["new", "new"]);
    ada.get(&format!("/v1/file/4+{top}/added")).refused(404, "not_found");
    ada.get(&format!("/v1/file/4+{sequel}/api")).refused(409, "conflict");

    assert_eq!(ada.submit("top").ok()["seq"], 7);
    assert_eq!(cluster.run(&format!("diff --from 5+{top} --to 7")).stdout(), "");
}

#[test]
fn a_cache_without_replicas_lays_a_stacked_version_over_another_number_that_it_holds() {
    let cluster = Cluster::small();
    let ada = Person::named(&cluster, "ada");
    let read =
        |at: &str, path: &str| cluster.get("cache-1", &format!("/v1/file/{at}/{path}")).status;
    ada.land("start", &[("a", "1")]).ok();
    let top = ada.save_on(&ada.save("low", &[("low", "")]), "top", &[("top", "")]);
    ada.land("b", &[("b", "1")]).ok();
    ada.land("c", &[("c", "1")]).ok();
    assert_eq!([read(&format!("2+{top}"), "low"), read("3", "a")], [200; 2]);
    cluster.stop("replica-1", rustix::process::Signal::KILL);
    assert_eq!(read(&format!("3+{top}"), "low"), 200);
}
