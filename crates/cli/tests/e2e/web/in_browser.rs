//! What a person sees.

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::browser::Browser;
use crate::harness::{Cluster, wait_until};

const NOTHING: [Value; 0] = [];

#[test]
fn links_lead_from_the_timeline_to_diffs_files_blame_and_history() {
    let cluster = Cluster::small();
    let first = "fn main() {\n    // Greets.\n    say(\"hello\");\n}\n";
    let second = first.replace("hello", "goodbye");
    cluster.land("Greet", &[("src/old.rs", first), ("notes", "unrelated\n")]);
    cluster.land("Take leave\n\nIt is late.", &[("src/old.rs", &second)]);
    cluster.run("checkout work").ok();
    cluster.shell("cd work && mv src/old.rs src/main.rs && trunkline land -m Rename").ok();
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    assert_eq!(browser.address(), "/");
    browser.wait_for(".subject", "Rename");
    assert_eq!(browser.texts(".subject"), ["Rename", "Take leave", "Greet"]);
    browser.console();

    browser.open("/change/2");
    assert_eq!(browser.texts(".message"), ["It is late."]);
    assert_eq!(browser.texts(".del .line"), ["    say(\"hello\");"]);
    assert_eq!(browser.texts(".add .line"), ["    say(\"goodbye\");"]);
    browser.click(".path");
    assert_eq!(browser.address(), "/tree/2/src/old.rs");
    assert_eq!(browser.texts(".line"), Vec::from_iter(second.lines()));
    assert_eq!(browser.texts(".line .k"), ["fn"]);
    assert_eq!(browser.texts(".line .s"), ["\"goodbye\""]);
    browser.enter(".at [name=at]", "1");
    browser.wait_for(".line", "hello");
    assert_eq!(browser.address(), "/tree/1/src/old.rs");

    browser.click("header a[href^='/tree']");
    assert_eq!(browser.address(), "/tree/3");
    assert_eq!(browser.texts(".entries a"), ["src", "notes"]);
    browser.click(".entries a");
    browser.click(".entries a");
    browser.click(".tabs a[href^='/blame']");
    assert_eq!(browser.texts(".writer"), ["1Greetadmin", "", "2Take leaveadmin", "1Greetadmin"]);
    browser.click(".tabs a[href^='/log']");
    assert_eq!(browser.texts(".subject"), ["Rename"]);
    browser.click("[rel=next]");
    assert_eq!(browser.texts(".subject"), ["Take leave", "Greet"]);

    let shade = |scheme| {
        browser.prefer(scheme);
        browser.eval("+getComputedStyle(document.body).backgroundColor.match(/\\d+/)[0]").as_u64()
    };
    assert!(shade("light") > Some(200) && shade("dark").unwrap() < 50);
    assert_eq!(browser.console(), NOTHING);
}

#[test]
fn the_timeline_and_the_plots_are_live_until_the_token_is_revoked() {
    let cluster = Cluster::with("--tls");
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.eval("window.sameDocument = true");
    cluster.land("While you watch", &[("a", "1")]);
    browser.wait_for(".fresh .subject", "While you watch");

    cluster.stop("cache-1", Signal::KILL);
    browser.wait_for("#pulse", "Reconnecting");
    cluster.restart();
    cluster.land("After the crash", &[("a", "2")]);
    browser.wait_for(".subject", "After the crash");
    assert_eq!(browser.texts(".lands .seq"), ["2", "1"]);
    assert_eq!(browser.eval("window.sameDocument"), true);

    browser.open("/cluster");
    cluster.under_load(|_| {
        for (plot, name) in [(1, "land rate"), (2, "latency"), (4, "hit rate")] {
            wait_until(&format!("the {name} is above 0"), || {
                let values = browser.texts(&format!("figure:nth-child({plot}) .legend b"));
                values.iter().any(|value| value.parse().is_ok_and(|value: f64| value > 0.0))
            });
        }
    });
    assert_eq!(browser.texts("figure:nth-child(3) path").len(), 7, "each node's lag");
    // A line of one point has no height, so it must be drawn on as the load ends.
    wait_until("the land rate's line has a shape", || {
        browser.eval("document.querySelector('path').getBBox().height > 0") == true
    });
    browser.wait_for(".state", "leader");
    browser.eval("getSelection().selectAllChildren(document.querySelector('.nodes'))");
    browser.wait_for("#pulse", "Paused");
    // A selection elsewhere does not stop the page.
    browser.eval("getSelection().selectAllChildren(document.querySelector('.brand'))");
    cluster.stop("cache-2", Signal::KILL);
    browser.wait_for(".nodes tr:has(.down)", "cache-2");

    cluster.run("token revoke web --no-wait").ok();
    browser.wait_for("#problem", "revoked");
    browser.enter("#sign-in input", "tl1.forged");
    browser.wait_for("#problem", "malformed");
    browser.enter("#sign-in input", &cluster.manifest().token);
    browser.wait_for(".who", "admin");
    assert_eq!(browser.eval("document.cookie"), "");
    assert_eq!(browser.get("/cookie")[0]["secure"], true);
    browser.click(".who button");
    browser.wait_for("h1", "Sign in");
}

#[test]
fn hostile_content_is_shown_and_never_run() {
    let cluster = Cluster::small();
    let name = r#""'><img src=x onerror=window.owned=1>?#%2e\ &amp;.html"#;
    let page =
        "</title></td></pre><script>window.owned=1</script><img src=x onerror=window.owned=1>";
    let path = format!("{name}/{name}");
    let changes = json!([
        {"path": path, "text": page},
        {"path": "evil.js", "text": "window.owned=1"},
        {"path": "evil.svg", "text": "<svg xmlns='http://www.w3.org/2000/svg' onload='window.owned=1'/>"},
        {"path": "link", "mode": "symlink", "text": "javascript:window.owned=1"},
        {"path_base64": BASE64_STANDARD.encode(b"z\xff\n\xe2\x80\xae"), "text": "found\u{202e}"},
    ]);
    cluster.land_changes(&format!("{page}\n\n{page}"), changes);
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    browser.wait_for(".subject", page);
    browser.console();
    let is_harmless = |shows: &str| {
        assert!(browser.texts("main")[0].contains(shows), "{} lacks {shows}", browser.address());
        assert_eq!(browser.eval("window.owned"), Value::Null);
        assert_eq!(browser.texts("main :is(script, img, svg, [href^=javascript])").len(), 0);
        assert_eq!(browser.console(), NOTHING, "not even the policy was needed");
    };
    is_harmless(page);
    browser.open("/change/1");
    is_harmless(&path);
    browser.open("/tree/1");
    for shows in [name, page] {
        browser.click(".entries a");
        is_harmless(shows);
    }
    for tab in ["blame", "log"] {
        browser.click(&format!(".tabs a[href^='/{tab}']"));
        is_harmless(page);
    }
    browser.open("/tree/1");
    browser.click(".entries li:last-child a");
    is_harmless(r"z\xff\n\u{202e}");
    is_harmless(r"found\u{202e}");

    // Had escaping failed, neither an injected script nor a file of the repository would run.
    browser.eval("document.body.insertAdjacentHTML('beforeend', '<img src=/icon.svg onload=window.owned=1>')");
    browser.eval("document.body.append(Object.assign(document.createElement('script'), {src: '/raw/1/evil.js'}))");
    let mut console = String::new();
    wait_until("the browser has refused both", || {
        console += &json!(browser.console()).to_string();
        console.contains("inline event handler") && console.contains("Refused to execute script")
    });
    browser.open("/raw/1/evil.svg");
    assert!(browser.address().starts_with("/tree/"), "a raw file is saved, not opened");
    assert_eq!(browser.eval("window.owned"), Value::Null);
    browser.open("/tree/1/%3Cimg%20src=x%3E");
    assert!(browser.texts("#problem")[0].contains("<img src=x>"));
}

#[test]
fn a_huge_folder_a_huge_change_and_huge_files_come_a_page_at_a_time() {
    let cluster = Cluster::small();
    let write = |number: u32, text| json!({"path": format!("big/{number:06}"), "text": text});
    for half in [0..50_000, 50_000..100_000] {
        cluster.land_changes("Fill", half.map(|number| write(number, "old\n")).collect());
    }
    cluster.land_changes("Edit", (0..50_000).map(|number| write(2 * number, "new\n")).collect());
    cluster.run("checkout work files").ok();
    cluster.write(
        "work/files/long.rs",
        String::from_iter((1..=900_000).map(|n| format!("f({n});\n"))),
    );
    cluster.write("work/files/wide.js", "[(".repeat(1 << 20));
    cluster.write("work/files/zeros", vec![0; 3 << 20]);
    cluster.run_in("work", "land -m Huge").ok();
    let Some(browser) = Browser::signed_in(&cluster) else { return };
    let names = |prefix: &str, numbers: std::ops::Range<u32>, step| {
        Vec::from_iter(numbers.step_by(step).map(|number| format!("{prefix}{number:06}")))
    };

    browser.open("/tree/3/big");
    assert_eq!(browser.texts(".entries a"), names("", 0..500, 1));
    browser.click("[rel=next]");
    assert_eq!(browser.texts(".entries a"), names("", 500..1000, 1));
    browser.enter("[name=after]", "099900");
    browser.wait_for(".entries a", "099999");
    assert_eq!(browser.texts(".entries a, [rel=next]"), names("", 99_901..100_000, 1));

    browser.open("/change/3");
    browser.wait_for(".facts", "50,000 files");
    assert_eq!(browser.texts(".path"), names("big/", 0..200, 2));
    assert_eq!(browser.texts(".line"), ["old", "new"].repeat(100));
    browser.click("[rel=next]");
    assert_eq!(browser.texts(".path"), names("big/", 200..400, 2));
    browser.enter("[name=after]", "big/099900");
    browser.wait_for(".path", "099998");
    assert_eq!(browser.texts(".path, [rel=next]"), names("big/", 99_902..100_000, 2));

    browser.open("/change/4");
    assert_eq!(
        browser.texts(".note:not(.warning)"),
        ["Too large to compare here.", "A binary file."]
    );
    browser.wait_for(".warning", "trunkline diff --from 3 --to 4");
    browser.open("/tree/4/files/long.rs?from=300001");
    browser.wait_for(".caption", "Only the first 4.0 MiB");
    let lines = (300_001..=302_000).map(|n| format!("f({n});"));
    assert_eq!(browser.texts(".line"), Vec::from_iter(lines));
    browser.open("/tree/4/files/wide.js");
    assert!(browser.texts(".line")[0].ends_with("[( … 2.0 MiB more"));
    browser.open("/tree/4/files/zeros");
    assert_eq!(browser.texts(".empty, .line"), ["This is a binary file."]);
}
