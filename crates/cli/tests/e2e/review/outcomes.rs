//! Commands and lists must say what has really become of a draft.

use serde_json::{Value, json};

use super::Person;
use crate::harness::{Cluster, wait_until};

const POLICY: (&str, &str) = ("app/POLICY", "owners = ['olga', 'pat']\ncheck.test.by = 'ci'");

#[test]
fn a_followed_submit_exits_with_code_3_at_a_conflict_or_a_newer_version() {
    let cluster = Cluster::small();
    let [ada, admin] = [Person::named(&cluster, "ada"), Person::admin(&cluster)];
    cluster.land("Start", &[POLICY]);
    for (id, code) in [("app/touched", "conflict"), ("app/saved", "stale")] {
        let version = ada.save(code, &[(id, "ours")]);
        std::thread::scope(|scope| {
            let follower =
                scope.spawn(|| cluster.run(&format!("submit {version} --follow --json")));
            wait_until("the submit waits", || !ada.draft(code)["waiting"].is_null());
            match code {
                "conflict" => {
                    admin.land_with("theirs", &[(id, "theirs")], json!({"override": "A test"}))
                }
                _ => ada.save_with(code, &[(id, "newer")], json!({})),
            }
            .ok();
            assert_eq!(follower.join().unwrap().error_json(3)["error"], code);
        });
    }
}

#[test]
fn show_names_the_approvals_the_checks_and_the_reason_for_an_override() {
    let cluster = Cluster::small();
    let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[POLICY]);
    let version = ada.save("work", &[("app/a", "1")]);
    olga.vote("work", &version, "approve");
    ci.check("work", "test", &version, true).ok();
    ada.submit("work").ok();
    Person::admin(&cluster)
        .land_with("urgent", &[("app/a", "2")], json!({"override": "Outage"}))
        .ok();

    let reviewed = cluster.run("show 2").ok();
    assert!(
        reviewed.contains("Approved:  by olga, in d1\nCheck:     test passed at d1, says ci\n")
    );
    let reviewed = cluster.run("show 2 --json").json();
    assert_eq!([&reviewed["approvals"][0]["by"], &reviewed["checks"][0]["by"]], ["olga", "ci"]);
    assert!(cluster.run("show 3").ok().contains("Override:  Outage"));
    assert_eq!(cluster.run("show 3 --json").json()["override"], "Outage");
}

#[test]
fn a_list_tells_all_that_keeps_a_draft_from_landing_and_counts_only_approvals_that_hold() {
    let cluster = Cluster::small();
    let [ada, olga, sam, ci] =
        ["ada", "olga", "sam", "ci"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[POLICY]);
    ada.save("touched", &[("free", "ours")]);
    cluster.land("Theirs", &[("free", "theirs")]);
    ada.save_on(&ada.save("closed", &[]), "orphan", &[]);
    ada.act("closed", "abandon", Value::Null).ok();
    ada.save_on(&ada.save("unapproved", &[("app/b", "1")]), "above", &[]);
    ada.act("unapproved", "submit", json!({"wait": true}));
    ada.act("unapproved", "cancel-submit", Value::Null).ok();
    ada.act("above", "submit", json!({"wait": true}));
    olga.vote("failing", &ada.save("failing", &[("app/a", "1")]), "approve");
    let failing = ada.save("failing", &[("app/a", "2")]);
    sam.vote("failing", &failing, "approve");
    ci.check("failing", "test", &failing, false).ok();

    let list = cluster.run("draft list").ok();
    for (id, status) in [
        ("touched", "needs a rebase"),
        ("orphan", "needs a new save"),
        ("above", "needs approval, checks; submit waiting"),
        ("unapproved", "needs approval, checks; submit cancelled"),
        ("failing", "needs approval, checks; a check failed"),
    ] {
        assert!(list.lines().any(|row| row.ends_with(id) && row.contains(status)), "{id}: {list}");
    }
    let page = |path: &str| String::from_utf8(cluster.get("cache-1", path).body).unwrap();
    let lists = page("/drafts?state=open");
    for tag in [
        "needs a rebase",
        "needs a new save",
        "submit waiting",
        "submit cancelled",
        "a check failed",
    ] {
        assert!(lists.contains(tag), "{tag}");
    }
    let review = page(&format!("/review/{failing}"));
    assert!(!lists.contains("tag added") && !review.contains("vote good"));
    assert!(review.contains("files have changed since") && review.contains("only an owner"));
    olga.vote("failing", &failing, "approve");
    assert!(page("/drafts?state=open").contains("1 approval"));
}

#[test]
fn a_blocked_draft_waits_for_its_author_and_after_the_next_save_for_its_blocker() {
    let cluster = Cluster::small();
    let [ada, olga, pat] = ["ada", "olga", "pat"].map(|name| Person::named(&cluster, name));
    cluster.land("Start", &[POLICY]);
    let awaits_olga =
        || olga.get("/v1/drafts?reviewer=olga").ok()["drafts"][0]["awaits_reviewer"] == true;
    let first = ada.save("work", &[("app/a", "1")]);
    assert!(awaits_olga());
    olga.vote("work", &first, "block");
    assert!(!awaits_olga());
    let second = ada.save("work", &[("app/a", "2")]);
    pat.vote("work", &second, "approve");
    assert!(awaits_olga());

    // More drafts than the page lists come before it, and need nothing of Olga any more.
    for number in 0..101 {
        let id = format!("newer-{number}");
        olga.vote(&id, &ada.save(&id, &[("app/b", "1")]), "approve");
    }
    let page = cluster.curl("cache-1", "/drafts", &["--oauth2-bearer", &olga.token]).body;
    let page = String::from_utf8(page).unwrap();
    assert!(page.split_once("Reviewed by you").unwrap().0.contains("Change work"));
}
