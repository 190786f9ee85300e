//! Links lead to what they name, and pages say what has happened.

use rustix::process::Signal;
use serde_json::json;

use super::browser::Browser;
use crate::harness::{Cluster, wait_until};
use crate::review::{Person, changes};

fn expect_in_view(browser: &Browser, selector: &str) {
    browser.wait_for(selector, "");
    let corner = format!("document.querySelector('{selector}').getBoundingClientRect()");
    let is_in_view =
        format!("{corner}.y >= 0 && {corner}.y < innerHeight && {corner}.x < innerWidth / 2");
    wait_until(&format!("{selector} is in view"), || browser.eval(&is_in_view) == true);
}

#[test]
fn a_link_to_a_line_a_heading_or_a_diff_shows_it() {
    let cluster = Cluster::small();
    let guide = format!("[Down](#the-end)\n\n{}## The *end*\n", "Text\n\n".repeat(200));
    cluster.land("Add", &[("guide.md", &guide), ("long", &"line\n".repeat(3000))]);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.click(".who button");
    browser.wait_for("h1", "Sign in");
    browser.open("/tree/1/long#L1500");
    browser.enter("#sign-in input", &cluster.manifest().token);
    expect_in_view(&browser, "#L1500");
    browser.open("/tree/head/long#L2500");
    expect_in_view(&browser, "#L2500");
    browser.post("/window/rect", json!({"width": 500, "height": 800}));
    browser.click(".tabs [href^='/blame']");
    expect_in_view(&browser, "#L2500 .writer ~ .line");
    browser.click(".writer a");
    assert_eq!(browser.address(), "/change/1/long");
    browser.open("/log/1/long");
    browser.click("a.subject");
    assert_eq!(browser.address(), "/change/1/long");

    browser.open("/tree/head/guide.md?view=source");
    assert_eq!(browser.address(), "/tree/1/guide.md?view=source");
    for (fragment, target) in [("#the-end", ".prose h2"), ("#L300", "#L300")] {
        browser.open(&format!("/tree/head/guide.md{fragment}"));
        expect_in_view(&browser, target);
    }
    browser.enter(".at [name=at]", "no such");
    browser.wait_for("#problem", "is not a revision");
    browser.open("/nowhere");
    browser.wait_for("header nav", "Timeline");
}

#[test]
fn a_review_shows_its_stack_keeps_comments_on_their_lines_and_offers_what_can_work() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("POLICY", "owners = ['olga']")]);
    let ada = Person::named(&cluster, "ada");
    let save = |text: &str| {
        let changes = changes(&[("changed", text), ("kept", "1\n")]);
        ada.send("PUT", "/v1/draft/lower", &json!({"base": 1, "message": text, "changes": changes}))
            .ok()
    };
    save("First");
    ada.save_on("d1", "upper", &[("other", "1\n")]);
    let comments = ["changed", "kept"]
        .map(|path| json!({"text": format!("On {path}"), "path": path, "line": 1}));
    ada.act("lower", "review", json!({"comments": comments})).ok();
    ada.act("lower", "submit", json!({"wait": true}));
    save("Second");
    let token = cluster.run("token create --name pat --role land").ok();
    ada.act("lower", "request-review", json!({"reviewers": ["pat"]})).ok();
    ada.act("lower", "check", json!({"name": "lint", "at": "d3", "running": true})).ok();

    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.sign_in(token.trim(), "pat");
    browser.open("/drafts");
    assert_eq!(browser.texts("#waiting .subject"), ["Second"]);
    browser.open("/drafts?state=open");
    assert_eq!(browser.texts("a.tag"), ["on top of d1"]);
    browser.open("/review/d3");
    assert_eq!(browser.texts("#above .seq"), ["d2"]);
    assert_eq!(browser.texts("tr .thread .prose p"), ["On kept"]);
    assert_eq!(
        browser.texts(".status :is(.running, .requested)"),
        ["The check lint is running at d3", "pat has been asked for a review"]
    );
    assert_eq!(browser.texts(".status button"), ["Submit when ready", "Rebase"]);
    assert!(
        browser.texts(".event").iter().any(|text| text.starts_with("The waiting submit ended"))
    );
    browser.open("/review/d3?against=d1");
    assert_eq!(browser.texts("#earlier-message p"), ["First"]);
}

#[test]
fn the_cluster_page_tells_of_an_outage_that_began_before_it_was_opened() {
    let cluster = Cluster::with("--caches 1");
    ["replica-2", "replica-3"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    wait_until("the page tells of the outage", || {
        let page = String::from_utf8(cluster.get("cache-1", "/cluster").body).unwrap();
        ["lands have stopped", "1 of 3", "<b>replica-2</b>", "git-1"]
            .iter()
            .all(|words| page.contains(words))
    });
}
