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
