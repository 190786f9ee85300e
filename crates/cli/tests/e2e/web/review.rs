//! Reviewing drafts in a browser, and forging the requests that a review sends.

use serde_json::{Value, json};

use super::browser::Browser;
use crate::garbage::set_week;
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

    /// Gives the session's cookie and its write key.
    fn sign_in(&self, token: &str) -> [String; 2] {
        let arguments = ["--request", "POST", "--include", "--oauth2-bearer", token];
        let answer =
            String::from_utf8(self.0.curl("cache-1", "/sign-in", &arguments).body).unwrap();
        let cookie = answer.lines().find_map(|line| line.strip_prefix("set-cookie: ")).unwrap();
        [cookie.split_once(';').unwrap().0, answer.lines().last().unwrap()].map(str::to_owned)
    }

    /// Gives the status of a request that a session sends.
    fn ask(&self, path: &str, cookie: &str, key: &str, more: &[&str]) -> u16 {
        let key = format!("trunkline-write-key: {key}");
        let session = ["--header", "Authorization:", "--cookie", cookie, "--header", &key];
        self.0.curl("cache-1", path, &[&session[..], more].concat()).status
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
    browser.sign_in(&olga.token, "olga");
    browser.wait_for(".vote:not(.good)", "files have changed since");
    browser.screenshot("lapsed");
    browser.click(".vote .details");
    assert_eq!(browser.texts(".add .line").concat(), "use std::cmp::Reverse;");
    browser.screenshot("merged");
    browser.click("[value=approve]");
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
fn the_rebase_button_does_not_pass_off_later_saves_as_its_result() {
    let team = Team::start();
    let [ada, mallory] = ["ada", "mallory"].map(|name| team.person(name));
    let [cookie, key] = team.sign_in(&ada.token);
    let rebase = |version: &str| {
        team.ask(&format!("/act/{version}"), &cookie, &key, &["--data", "action=rebase&retry_id=1"])
    };
    let read = ada.save("work", &[("a", "harmless")]);
    mallory.save("work", &[("a", "evil")]);
    team.0.land("Move on", &[("c", "1")]);
    assert_eq!(rebase(&read), 409);
    assert_eq!(ada.draft("work")["versions"].as_array().unwrap().len(), 2);

    let Some(browser) = Browser::signed_in(&team.0) else { return };
    browser.sign_in(&ada.token, "ada");
    for (id, amender, warning_count) in [("own", &ada, 0), ("foreign", &mallory, 1)] {
        let upper = ada.save_on(&ada.save(id, &[("b", "1")]), &format!("above-{id}"), &[]);
        amender.save(id, &[("b", "2")]);
        browser.open(&format!("/review/{upper}"));
        browser.click("[value=rebase]");
        browser.wait_for(".verdict", "Ready to land");
        assert_eq!(browser.texts("#amended").len(), warning_count);
    }
    browser.screenshot("amended");
}

#[test]
fn a_typed_comment_is_never_dropped_and_a_vote_has_the_name_that_its_page_shows() {
    let team = Team::start();
    let [ada, olga] = ["ada", "olga"].map(|name| team.person(name));
    save(&ada, 1, changes("30"));
    let Some(browser) = Browser::signed_in(&team.0) else { return };
    browser.open("/review/d1");
    browser.sign_in(&olga.token, "olga");
    let may_leave = || browser.eval("dispatchEvent(new Event('beforeunload', {cancelable: true}))");
    browser.click("[data-line='4']:not([data-old])");
    browser.type_into("form.thread textarea", "Name this number.");
    assert_eq!(may_leave(), false);
    browser.click("[value=wait]");
    browser.wait_for(".status output", "A comment has not been sent");
    browser.click("[value=approve]");
    browser.wait_for(".vote.good", "olga approved");
    browser.wait_for("tr.remarks .comment", "Name this number.");
    assert_eq!(may_leave(), true);

    let first_tab = browser.get("/window");
    let second_tab = browser.post("/window/new", json!({}))["handle"].take();
    browser.post("/window", json!({"handle": second_tab}));
    browser.open("/");
    browser.sign_in(&ada.token, "ada");
    browser.post("/window", json!({"handle": first_tab}));
    browser.click("[value=block]");
    browser.wait_for("#your-review output", "you have since signed in as ada");
    assert_eq!(team.draft()["reviews"].as_array().unwrap().len(), 1);
}

#[test]
fn a_vote_needs_the_sessions_cookie_and_its_write_key() {
    let team = Team::start();
    let [ada, olga] = ["ada", "olga"].map(|name| team.person(name));
    let reader = team.person("reader --role read");
    save(&ada, 1, changes("30"));
    let sign_in = |token: &str| team.sign_in(token);
    let ask =
        |path: &str, cookie: &str, key: &str, more: &[&str]| team.ask(path, cookie, key, more);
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

#[test]
fn a_page_shows_or_warns_of_all_that_a_change_tries_to_hide() {
    let team = Team::start();
    let (long, endless) = ("word ".repeat(300), "word ".repeat(10_000));
    team.0.land("Begin", &[("long", &long), ("endless", &endless), ("run.js", "run();\n")]);
    let changes = json!([
        {"path": "endless", "text": format!("{endless}hidden")},
        {"path": "long", "text": format!("{long}hidden")},
        {"path": "note.js", "text": "// A note\u{2028}hidden();\n"},
        {"path": "run.js", "text": "/* \0 */ hidden();\n"},
    ]);
    save(&team.person("ada"), 2, changes);
    let page = |path| String::from_utf8(team.0.get("cache-1", path).body).unwrap();
    let all = page("/review/d1");
    assert_eq!(all.matches("changed line is cut off").count(), 1, "{all}");
    assert!(all.contains(r"A note\u{2028}") && all.contains(r"\u{0}"), "{all}");
    let own = page("/review/d1/long");
    assert!(own.contains("hidden") && !own.contains("cut off"), "{own}");
    assert!(page("/review/d1/endless").contains("changed line is cut off"));
}

#[test]
fn each_file_of_a_large_draft_is_on_exactly_one_page() {
    let team = Team::start();
    let ada = team.person("ada");
    // The server stores a file list in pages too. Long paths make those pages end sooner.
    let path = |n: usize| format!("{}/{n:04}", "folder/".repeat(40) + "end");
    let draft = |numbers: &mut dyn Iterator<Item = usize>, edited: usize| {
        let text = |n| if n % edited == 0 { "edited" } else { "" };
        Value::from_iter(numbers.map(|n| json!({"path": path(n), "text": text(n)})))
    };
    save(&ada, 1, draft(&mut (0..4300), usize::MAX));
    save(&ada, 1, draft(&mut (50..4400), 40));
    let shown = |first_page: &str| {
        let (mut numbers, mut next) = (Vec::<usize>::new(), Some(first_page.to_owned()));
        while let Some(address) = next {
            let page = String::from_utf8(team.0.get("cache-1", &address).body).unwrap();
            let cards = page.split(r#"class="path""#).skip(1);
            numbers.extend(
                cards.map(|it| it.split_once("end/").unwrap().1[..4].parse::<usize>().unwrap()),
            );
            let link = page.split_once(r#"rel="next" href=""#);
            next = link.map(|it| it.1.split_once('"').unwrap().0.replace("&amp;", "&"));
        }
        numbers
    };
    assert_eq!(shown("/review/d2"), Vec::from_iter(50..4400));
    let differing = (0..4400).filter(|n| !(50..4300).contains(n) || n % 40 == 0);
    assert_eq!(shown("/review/d2?against=d1"), Vec::from_iter(differing));
    let last = team.0.get("cache-1", &format!("/review/d2/{}", path(4399)));
    assert_eq!(last.status, 200);
}

#[test]
fn a_stack_is_reviewed_in_a_narrow_window() {
    let team = Team::start();
    let [ada, olga, bob] = ["ada", "olga", "bob"].map(|name| team.person(name));
    let lower = ada.save("lower", &[("search/new.rs", "lower\n")]);
    let upper = json!({"parent": lower, "base": 1, "message": MESSAGE, "changes": changes("30")});
    ada.send("PUT", "/v1/draft/rank-by-age", &upper).ok();
    ada.vote("rank-by-age", "d2", "approve");
    bob.vote("rank-by-age", "d2", "block");
    let Some(browser) = Browser::signed_in(&team.0) else { return };
    let phone = json!({"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": false});
    let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": phone});
    browser.post("/goog/cdp/execute", command);
    let fits = "document.documentElement.scrollWidth <= innerWidth";
    browser.sign_in(&olga.token, "olga");
    browser.open("/drafts");
    browser.screenshot("narrow-drafts");
    assert_eq!(browser.eval(fits), true);
    assert_eq!(browser.eval("document.querySelector('#waiting .subject').clientWidth > 200"), true);
    browser.open("/review/d2");
    browser.screenshot("narrow-review");
    assert_eq!(browser.eval(fits), true);
    assert_eq!(browser.texts(".vote.good, .vote.bad").len(), 0, "neither vote counts");
    browser.wait_for(".need", "in d1");

    // A file that the reader has folded away stays so after a vote.
    browser.eval("document.getElementById('file-0').open = false");
    browser.click("[value=approve]");
    browser.wait_for(".vote.good", "olga approved");
    assert_eq!(browser.texts("details.card:not([open]) .path"), ["search/rank.rs"]);

    let control_enter = "\u{e009}\u{e007}";
    browser.type_into("#your-review textarea", &format!("Sent by keys{control_enter}"));
    browser.wait_for(".comment", "Sent by keys");

    let land = json!({"override": "An urgent fix"});
    let admin = Person::admin(&team.0);
    admin.land_with("beside", &[("search/rank.rs", "rewritten\n")], land.clone()).ok();
    browser.click("[value=rebase]");
    browser.wait_for(".status output", "search/rank.rs");

    admin.act("lower", "submit", land).ok();
    browser.open("/review/d2");
    browser.wait_for(".stack", "landed as 3");
    browser.click(".stack a");
    browser.wait_for(".verdict", "Landed as 3");
    assert_eq!(browser.texts("main :is(form.write, [data-line])").len(), 0, "its review is closed");
}

#[test]
fn a_review_shows_each_new_line_or_warns_that_it_does_not() {
    let team = Team::start();
    let files = [("tool", "ELF\0"), ("build.sh", "make\n"), ("free/util.py", "unseen\n")];
    team.0.land("Begin", &files);
    let ada = team.person("ada");
    let review = |id: &str, files: &[(&str, &str)]| {
        let version = ada.save(id, files);
        let page = team.0.get("cache-1", &format!("/review/{version}")).body;
        let diff = team.0.shell(&format!("trunkline draft diff {version} 2>&1")).ok();
        [String::from_utf8(page).unwrap(), diff]
    };
    for shown in review("plain", &[("build.sh", "make all\n")]) {
        assert!(!shown.contains("not shown"), "{shown}");
    }
    for (path, text) in [("tool", "concealed\n"), ("build.sh", "concealed\n#\0\n")] {
        for shown in review(path, &[(path, text)]) {
            assert!(shown.contains("concealed"), "{shown}");
        }
    }
    let added = review("added", &[("new.sh", "concealed\n#\0\n")]);
    let moved = review("moved", &[("free/util.py", "-"), ("search/util.py", "unseen\n")]);
    for shown in added.into_iter().chain(moved) {
        assert!(shown.contains("are not shown"), "{shown}");
    }
}

#[test]
fn a_parent_that_was_replaced_is_not_said_to_have_landed() {
    let team = Team::start();
    let ada = team.person("ada");
    ada.save_on(&ada.save("lower", &[("a", "first")]), "upper", &[("b", "1")]);
    ada.save("lower", &[("a", "second")]);
    ada.submit("lower").ok();
    let page = String::from_utf8(team.0.get("cache-1", "/review/d2").body).unwrap();
    assert!(page.contains("replaced by d3, which landed as 2"), "{page}");
}

#[test]
fn the_review_of_an_expired_draft_is_still_shown() {
    let team = Team::start();
    let version = team.person("ada").save("old", &[("a", "never landed")]);
    team.person("bob").act("old", "review", json!({"message": "This breaks the parser"})).ok();
    set_week(&team.0, 1);
    wait_until("the page tells that the files have expired, and shows the review", || {
        let page = team.0.get("cache-1", &format!("/review/{version}")).body;
        let page = String::from_utf8(page).unwrap();
        page.contains("more than five weeks ago") && page.contains("This breaks the parser")
    });
}

#[test]
fn the_second_click_of_a_double_click_does_nothing() {
    let team = Team::start();
    let ada = team.person("ada");
    save(&ada, 1, changes("30"));
    let Some(browser) = Browser::signed_in(&team.0) else { return };
    browser.open("/review/d1");
    browser.sign_in(&ada.token, "ada");
    for (pointer, button, opposite) in [("mouse", "wait", "cancel"), ("touch", "cancel", "wait")] {
        browser.eval(
            "window.sent = 0, window.count ??= addEventListener('submit', () => sent++) ?? 1",
        );
        browser.click_twice(&format!("[value={button}]"), pointer);
        browser.wait_for(&format!("[value={opposite}]"), "");
        assert_eq!(browser.eval("sent"), 1, "with a {pointer}");
        assert_eq!(team.draft()["waiting"].is_null(), button == "cancel");
    }
}
