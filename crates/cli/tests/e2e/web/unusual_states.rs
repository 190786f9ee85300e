//! What pages say about purged files, release branches, dead nodes and other people's submits.

use rustix::process::Signal;
use serde_json::json;

use super::browser::Browser;
use crate::harness::{Cluster, wait_until};
use crate::queue::{Team, policy};
use crate::review::Person;

fn page(cluster: &Cluster, address: &str, arguments: &[&str]) -> String {
    String::from_utf8(cluster.curl("cache-1", address, arguments).body).unwrap()
}

#[track_caller]
fn expect_pages(cluster: &Cluster, expected: &[(&str, u16, &str)]) {
    for (address, status, words) in expected {
        let answer = cluster.curl("cache-1", address, &["--location"]);
        let text = String::from_utf8(answer.body).unwrap();
        assert!(answer.status == *status && text.contains(words), "{address}: {text}");
    }
}

#[test]
fn every_page_explains_a_purged_file_and_shows_the_rest() {
    let cluster = Cluster::small();
    cluster
        .land("Leak", &[("README.md", "secret"), ("a.svg", "secret"), ("guide.md", "![A](a.svg)")]);
    let admin = Person::admin(&cluster);
    admin.land("move", &[("README.md", "-"), ("moved", "secret")]).ok();
    admin.land("clean", &[("a.svg", "-"), ("moved", "clean")]).ok();
    cluster.purge("moved", 2);
    cluster.wait_until_erased();
    let expected = [
        ("/tree/1", 200, "guide.md"),
        ("/tree/2", 200, ">purged<"),
        ("/tree/2/moved", 410, "/log/2/moved"),
        ("/blame/2/moved", 410, "/log/2/moved"),
        ("/image/1/a.svg", 200, "has purged this image"),
        ("/raw/1/a.svg", 410, "purged"),
        ("/change/2", 200, "which an administrator has purged"),
        ("/change/3", 200, "not counting 2 files"),
    ];
    expect_pages(&cluster, &expected);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.open("/tree/1/guide.md");
    wait_until("the note is shown", || {
        browser.eval("document.querySelector('main img').naturalWidth") == 340
    });
}

#[test]
fn the_pages_of_a_branch_name_it_and_the_clusters_page_shows_a_dead_search_node() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1")]);
    cluster
        .shell("trunkline branch create maintenance; trunkline tag create v1 --at maintenance")
        .ok();
    let on_branch = json!({"branch": "maintenance", "base": 0});
    let admin = Person::admin(&cluster);
    admin.save_with("fix", &[("a", "2")], on_branch.clone()).ok();
    admin.land_with("other", &[("a", "3")], on_branch).ok();
    let refusal = admin.act("fix", "rebase", json!({})).refused(409, "conflict");
    assert!(refusal.to_string().contains("with its branch"), "{refusal}");
    cluster.stop("search-1", Signal::KILL);
    let expected = [
        ("/tree/d1", 200, "maintenance at d1"),
        ("/tree/v1", 200, r#"value="maintenance@0" size="15""#),
        ("/change/v1", 200, "History of maintenance"),
        ("/cluster", 200, "<b>search-1</b>"),
    ];
    expect_pages(&cluster, &expected);
}

#[test]
fn a_queued_draft_has_only_the_buttons_that_its_reader_may_press() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("POLICY", &policy(""))]);
    team.prepare("queued", &[("a", "1")]);
    team.prepare("open", &[("b", "1")]);
    team.land_outside(&[("other", "1")]);
    team.enqueue(&["queued"]);
    let offers = |reader: &Person<'_>, address| {
        let text = page(&cluster, address, &["--oauth2-bearer", &reader.token]);
        [r#"value="cancel""#, r#"value="rebase""#, "can cancel the waiting submit"]
            .map(|it| text.contains(it))
    };
    let [colleague, limited] =
        ["eve", "dora --path docs"].map(|name| Person::named(&cluster, name));
    assert_eq!(offers(&team.ada, "/review/d1"), [true; 3]);
    assert_eq!(offers(&colleague, "/review/d1"), [false; 3]);
    assert_eq!(offers(&colleague, "/review/d2"), [false, true, false]);
    assert_eq!(offers(&limited, "/review/d2"), [false; 3]);
}

#[test]
fn a_lower_draft_says_that_it_is_in_the_queue_and_entries_link_to_what_they_wait_for() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("app/POLICY", &policy(""))]);
    let mut top = team.prepare("lowest", &[("app/a", "")]);
    for id in ["middle", "top"] {
        top = team.ada.save_on(&top, id, &[(&format!("app/{id}"), "")]);
        team.endorse(id, &top);
    }
    team.prepare("later", &[("app/b", "")]);
    team.land_outside(&[("app/c", "")]);
    team.enqueue(&["top", "later"]);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.open("/review/d1");
    browser.sign_in(&team.ada.token, "ada");
    browser
        .wait_for(".verdict", "ada has submitted d3 on top of this draft. They are in the queue");
    assert_eq!(browser.texts(".status button"), ["Cancel the submit"]);
    assert_eq!(browser.texts("[value=withdraw]"), [""; 0]);
    browser.screenshot("lower-draft");
    browser.open("/queue");
    assert_eq!(browser.texts(".why a[href='/review/d3']"), ["d3"]);
    browser.screenshot("waits-for");
}

#[test]
fn pages_of_a_branch_print_revisions_that_commands_accept_and_a_tag_has_a_page() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "1"), ("gone", "1")]);
    cluster.run("branch create release/1.0").ok();
    let (admin, long_line) = (Person::admin(&cluster), "x".repeat(3 << 20));
    let on_branch = |base| json!({"branch": "release/1.0", "base": base});
    admin.save_with("fix", &[("a", &long_line), ("gone", "-")], on_branch(0)).ok();
    admin.submit("fix").ok();
    admin.save_with("late", &[("b", "")], on_branch(1)).ok();
    cluster.shell("trunkline tag create v/1 --at release/1.0 -m 'First\n\nWith a fix'").ok();
    cluster.run("branch close release/1.0").ok();
    let expected = [
        ("/review/d1", 200, ">release/1.0@1</a>."),
        ("/change/release%2F1.0@1", 200, "--from release/1.0@0 --to release/1.0@1"),
        ("/drafts?state=landed", 200, "landed as release/1.0@1"),
        ("/tags", 200, "/tag/v%2F1"),
        ("/tag/v%2F1", 200, "First\n\nWith a fix"),
        ("/tag/release%2F1.0", 404, "there is no tag"),
        ("/drafts?state=open&awaiting=1", 200, r#"name="awaiting""#),
        ("/search/1?pattern=1&glob=*.rs+*.md", 200, "*.{rs,md}"),
    ];
    expect_pages(&cluster, &expected);
    assert!(!page(&cluster, "/review/d2", &[]).contains("Submit when ready"));
    assert!(!page(&cluster, "/log/release%2F1.0@1/gone", &[]).contains(">Folder<"));
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    for (address, name) in [("/tag/v%2F1", "tag"), ("/log/release%2F1.0@1", "branch-history")] {
        browser.open(address);
        browser.screenshot(name);
    }
}
