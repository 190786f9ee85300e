//! The merge queue in a browser.

use serde_json::json;

use super::browser::Browser;
use crate::harness::Cluster;
use crate::queue::{Team, policy};
use crate::review::changes;

#[test]
fn an_author_enters_the_queue_and_sees_why_the_draft_waits_and_why_it_was_ejected() {
    let cluster = Cluster::small();
    let team = Team::start(&cluster, &[("POLICY", &policy(""))]);
    team.prepare("first", &[("a", "1")]);
    let second = json!({"base": 1, "message": "<b>Second", "changes": changes(&[("b", "1")])});
    team.ada.send("PUT", "/v1/draft/%3Cb%3Esecond", &second).ok();
    team.endorse("%3Cb%3Esecond", "d2");
    team.land_outside(&[("other", "1")]);
    team.enqueue(&["first"]);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.sign_in(&team.ada.token, "ada");
    browser.open("/review/d2");
    browser.click("button[value=submit]");
    browser.wait_for(".need", "it waits for d1");

    team.candidate("%3Cb%3Esecond");
    browser.click(".need a.details");
    browser.wait_for(".queue .why", "`test` must pass on c2");
    assert_eq!(browser.texts(".queue .subject"), ["Change first", "<b>Second"]);
    browser.screenshot("queue");
    browser.click(".queue li:last-child a.tag");
    browser.wait_for("main a", "other");
    assert!(browser.address().starts_with("/tree/c2"));

    team.report("first", false);
    team.ejection("first");
    browser.open("/review/d1");
    browser.wait_for(".ejected", "failed on c1; pull, fix the draft and submit it again");
}
