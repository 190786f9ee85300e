//! Reviewing drafts in a browser, and forging the requests that a review sends.

use serde_json::{Value, json};

use super::browser::Browser;
use crate::harness::{Cluster, wait_until};
use crate::review::Person;

const POLICY: &str = "owners = [\"olga\"]\napprovals = 1\n[check.test]\nby = \"ci\"\n";
const RANK: &str = "/// Orders the hits of a query, best first.
pub fn rank(hits: &mut Vec<Hit>, query: &Query) {
    for hit in hits.iter_mut() {
        hit.score = matches(hit, query) * TITLE_WEIGHT;
    }
    hits.sort_by_key(|hit| Reverse(hit.score));
    hits.truncate(100);
}
";
const WORDS: &str =
    "pub fn words(text: &str) -> impl Iterator<Item = &str> {\n    text.split_whitespace()\n}\n";
/// An image of one pixel.
const PNG: &str = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";
const MESSAGE: &str = "Rank recent documents higher\n\nOld pages crowd out new ones. This weighs each hit by its **age**, and lets the caller set `limit`.";

/// A cluster whose folder `search` has an owner and a required check.
struct Team(Cluster);

impl Team {
    fn start() -> Self {
        let cluster = Cluster::small();
        let files =
            [("search/POLICY", POLICY), ("search/rank.rs", RANK), ("search/split.rs", WORDS)];
        cluster.land("Add search", &files);
        Team(cluster)
    }

    fn person(&self, name: &str) -> Person<'_> {
        Person::named(&self.0, name)
    }

    fn draft(&self) -> Value {
        self.0.get("cache-1", "/v1/draft/rank-by-age").json()
    }
}

fn save(author: &Person, base: u64, changes: Value) -> Value {
    let draft = json!({"base": base, "message": MESSAGE, "changes": changes});
    author.send("PUT", "/v1/draft/rank-by-age", &draft).ok()["version"].take()
}

fn ranked_by_age(half_life: &str) -> String {
    let decay = format!("decay(hit.age_days, {half_life})");
    let limited = RANK.replace("&Query)", "&Query, limit: usize)").replace("(100)", "(limit)");
    limited.replace("TITLE_WEIGHT", &decay)
}

fn changes(half_life: &str) -> Value {
    json!([
        {"path": "search/rank.rs", "text": ranked_by_age(half_life)},
        {"path": "search/split.rs", "delete": true},
        {"path": "search/words.rs", "text": WORDS},
    ])
}

#[test]
fn a_draft_is_reviewed_revised_rebased_and_submitted_in_a_browser() {
    let team = Team::start();
    let [ada, olga, ci] = ["ada", "olga", "ci"].map(|name| team.person(name));
    assert_eq!(save(&ada, 1, changes("30")), "d1");
    let Some(browser) = Browser::signed_in(&team.0) else { return };
    browser.open("/draft/rank-by-age");
    assert_eq!(browser.address(), "/review/d1");
    browser.wait_for(".note", "Your token can only read");
    assert_eq!(browser.texts("main :is(form.write, [data-line])").len(), 0);

    browser.sign_in(&olga.token, "olga");
    browser.click("header a[href='/drafts']");
    assert_eq!(browser.texts("#waiting .subject"), ["Rank recent documents higher"]);
    browser.screenshot("drafts");
    browser.click("#waiting .subject");
    browser.console();
    assert_eq!(browser.texts(".description strong"), ["age"]);
    assert_eq!(browser.texts(".totals summary"), [" 2 files +3 −3"]);
    assert_eq!(browser.texts(".caption .tag"), ["renamed from search/split.rs"]);
    assert_eq!(browser.texts(".del mark").concat(), "TITLE_WEIGHT100");
    assert_eq!(browser.texts("tr:has(td.del):has(td.add)").len(), 3, "side by side");
    browser.wait_for(".need", "olga");
    browser.wait_for(".need", "test");

    // Text in other forms survives the posting of a comment.
    browser.type_into("#your-review textarea", "Nearly there.");
    browser.click("[data-line='7'][data-old]");
    browser.type_into("form.thread textarea", "Unfinished");
    browser.click("[data-line='4']:not([data-old])");
    browser.click("form.thread [value=comment]");
    browser.wait_for("form.thread output", "the comment is empty");
    browser.type_into("form.thread textarea", "Why `30`? Please give the number a name.");
    browser.click("form.thread [value=comment]");
    browser.wait_for("tr.remarks .comment code", "30");
    let typed = "[...document.querySelectorAll('textarea')].map(it => it.value).filter(Boolean)";
    assert_eq!(browser.eval(typed), json!(["Unfinished", "Nearly there."]));
    browser.click("form.thread [type=reset]");
    browser.click("[value=block]");
    browser.wait_for(".vote.bad", "olga blocks");
    let first = &team.draft()["threads"][0]["comments"][0];
    assert_eq!((&first["path"], &first["line"]), (&json!("search/rank.rs"), &json!(4)));
    let above_thread = "document.querySelector('tr.remarks').previousSibling.textContent";
    assert!(browser.eval(above_thread).as_str().unwrap().contains("decay"));

    browser.sign_in(&ada.token, "ada");
    browser.type_into("tr.remarks .reply textarea", "It is the half-life in days. I will name it.");
    browser.click("tr.remarks .reply [value=comment]");
    browser.wait_for("tr.remarks summary", "2 comments");
    let result =
        |at| json!({"name": "test", "at": at, "passed": true, "link": "https://ci.example/1"});
    ci.send("POST", "/v1/draft/rank-by-age/check", &result("1+d1")).ok();
    browser.sign_in(&olga.token, "olga");
    browser.wait_for(".check.good", "test passed");
    browser.screenshot("review");

    // A page that is out of date can neither approve nor submit what it does not show.
    assert_eq!(save(&ada, 1, changes("HALF_LIFE_DAYS")), "d2");
    browser.click("[value=wait]");
    browser.wait_for(".status output", "d2");
    browser.click("[value=approve]");
    browser.wait_for(".verdict", "This is an old version");
    browser.click(".verdict a");
    browser.wait_for(".need", "olga");
    browser.wait_for(".check", "It does not count for d2");

    browser.click("#against a[href$='against=d1']");
    assert_eq!(browser.texts(".path"), ["search/rank.rs"]);
    assert_eq!(browser.texts(".del mark").concat(), "30");
    assert_eq!(browser.texts(".add mark").concat(), "HALF_LIFE_DAYS");
    browser.click(".totals a[href*=unified]");
    assert_eq!(browser.address(), "/review/d2?against=d1&view=unified");
    assert_eq!(browser.texts("tr:has(td.del):has(td.add)").len(), 0);
    browser.prefer("dark");
    browser.screenshot("between-versions");
    browser.click("tr.remarks [value=resolve]");
    browser.wait_for("tr.remarks .tag", "resolved");
    browser.click("[value=approve]");
    browser.wait_for(".vote.good", "olga approved");
    wait_until("only the check is needed", || browser.texts(".need").len() == 1);

    let extended = format!("use std::cmp::Reverse;\n\n{RANK}");
    let land = json!({
        "change_id": "beside", "base": 1, "message": "Import Reverse", "override": "An urgent fix",
        "changes": [{"path": "search/rank.rs", "text": extended}],
    });
    assert_eq!(team.0.post("cache-1", "/v1/land", &land).json()["seq"], 2);
    browser.sign_in(&ada.token, "ada");
    browser.click("[value=rebase].primary");
    browser.wait_for("h1 .seq", "d3");
    browser.click("[value=wait]");
    browser.wait_for(".verdict", "ada has submitted");
    ci.send("POST", "/v1/draft/rank-by-age/check", &result("2+d3")).ok();
    wait_until("the draft lands by itself", || team.draft()["state"] == "landed");
    browser.open("/change/3");
    browser.wait_for(".add .line", "HALF_LIFE_DAYS");
    browser.click(".tabs a[href='/review/d3']");
    browser.wait_for(".verdict", "Landed as 3");
    let console = browser.console();
    assert!(console.iter().all(|line| line["source"] == "network"), "{console:?}");
}

#[test]
fn markdown_and_images_are_rendered_and_hostile_ones_never_run() {
    let team = Team::start();
    let hostile = "<script>window.owned=1</script>\n\n[click](javascript:window.owned=1) ![](http://127.0.0.1:9/spy.png)";
    let svg = "<svg xmlns='http://www.w3.org/2000/svg' width='9' height='9' onload='top.owned=1'/>";
    let readme = format!("# Guide\n\n![A dot](dot.png) ![A square](square.svg)\n\n{hostile}");
    let changes = json!([
        {"path": "guide/README.md", "text": readme},
        {"path": "guide/dot.png", "base64": PNG},
        {"path": "guide/script.png", "text": "rm -rf /"},
        {"path": "guide/square.svg", "text": svg},
    ]);
    let ada = team.person("ada");
    save(&ada, 1, changes);
    let Some(browser) = Browser::signed_in(&team.0) else { return };
    let shows_images = |widths: Value| {
        let loaded = "[...document.querySelectorAll('main img')].map(it => (it.scrollIntoView(), it.naturalWidth))";
        wait_until("the images are shown", || browser.eval(loaded) == widths);
        assert_eq!(browser.texts("main :is(script, [href^=javascript])").len(), 0);
        assert_eq!(browser.eval("window.owned"), Value::Null);
    };
    browser.sign_in(&ada.token, "ada");
    browser.console();
    browser.open("/review/d1");
    browser.wait_for(".add .line", "rm -rf /");
    browser.type_into("#your-review textarea", hostile);
    browser.click("#your-review [value=comment]");
    browser.wait_for(".comment", "<script>");
    shows_images(json!([1]));
    browser.click(".caption a:not(.path)[href$='README.md']");
    assert_eq!(browser.texts(".prose h1"), ["Guide"]);
    shows_images(json!([1, 9]));
    browser.click(".document .caption a");
    browser.wait_for(".line", "# Guide");
    browser.open("/tree/d1/guide");
    shows_images(json!([1, 9]));
    browser.open("/image/d1/guide/square.svg");
    assert_eq!(browser.address(), "/tree/d1/guide", "an image is saved, not opened");
    assert_eq!(browser.console(), [] as [Value; 0]);

    browser.open("/review/d1");
    browser.click("[value=submit]");
    browser.wait_for(".verdict", "Landed as 2");
}

#[test]
fn the_difference_between_versions_shows_that_a_save_undoes_another_land() {
    let team = Team::start();
    let (ada, changes) = (team.person("ada"), json!([{"path": "notes", "text": "one\nmine\n"}]));
    team.0.land("Begin", &[("notes", "one\n")]);
    save(&ada, 2, changes.clone());
    team.0.land("Add a line", &[("notes", "theirs\none\n")]);
    save(&ada, 3, changes);
    let page = String::from_utf8(team.0.get("cache-1", "/review/d2?against=d1").body).unwrap();
    assert!(page.contains("theirs") && page.contains("the whole change"), "{page}");
}

#[test]
fn a_vote_needs_the_sessions_cookie_and_its_write_key() {
    let team = Team::start();
    let [ada, olga] = ["ada", "olga"].map(|name| team.person(name));
    let reader = team.person("reader --role read");
    save(&ada, 1, changes("30"));
    let sign_in = |token: &str| {
        let arguments = ["--request", "POST", "--include", "--oauth2-bearer", token];
        let answer =
            String::from_utf8(team.0.curl("cache-1", "/sign-in", &arguments).body).unwrap();
        let cookie = answer.lines().find_map(|line| line.strip_prefix("set-cookie: ")).unwrap();
        [cookie.split_once(';').unwrap().0, answer.lines().last().unwrap()].map(str::to_owned)
    };
    let ask = |path: &str, cookie: &str, key: &str, more: &[&str]| {
        let key = format!("trunkline-write-key: {key}");
        let session = ["--header", "Authorization:", "--cookie", cookie, "--header", &key];
        team.0.curl("cache-1", path, &[&session[..], more].concat()).status
    };
    let approve = ["--data", "action=approve&retry_id=1"];
    let ([cookie, key], [_, adas_key]) = (sign_in(&olga.token), sign_in(&ada.token));
    for wrong_key in ["", "null", &adas_key, cookie.split_once('=').unwrap().1] {
        assert_eq!(ask("/act/d1", &cookie, wrong_key, &approve), 401, "{wrong_key}");
    }
    assert_eq!(ask("/act/d1", "a=b", &key, &approve), 401);
    assert_eq!(ask("/act/d1?action=approve&retry_id=1", &cookie, &key, &[]), 405);
    assert_eq!(ask("/sign-in", &cookie, &key, &["--request", "POST"]), 401);
    assert_eq!(ask("/v1/draft/rank-by-age/abandon", &cookie, &key, &["--json", "{}"]), 401);
    let [readers_cookie, readers_key] = sign_in(&reader.token);
    assert_eq!(ask("/act/d1", &readers_cookie, &readers_key, &approve), 403);
    assert_eq!(team.draft()["reviews"], json!([]));

    let comment = ["--data", "action=approve&text=Good&retry_id=2"];
    assert_eq!([(); 2].map(|()| ask("/act/d1", &cookie, &key, &comment)), [200; 2]);
    assert_eq!(team.draft()["reviews"][0]["by"], "olga");
    assert_eq!(team.draft()["threads"].as_array().unwrap().len(), 1, "a repeat has no effect");
    team.0.run("token revoke olga").ok();
    wait_until("the session ends", || ask("/act/d1", &cookie, &key, &approve) == 401);
}
