//! What the README, `docs/` and `deploy/` tell people to do, done.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use clap_markdown::MarkdownOptions;
use pulldown_cmark::{Event, Parser, Tag, TagEnd};

use crate::harness::{Cluster, Sandbox, needs, repository};

fn read(path: &str) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

#[test]
fn the_reference_is_current() {
    let title = "The command line".to_owned();
    let options = MarkdownOptions::new().title(title).show_footer(false);
    let generated = clap_markdown::help_markdown_custom::<trunkline::Cli>(&options);
    let generated = format!("<!-- Generated from the help; see CONTRIBUTING.md. -->\n{generated}");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        fs::write(repository().join("docs/reference/commands.md"), &generated).unwrap();
    }
    assert!(
        read("docs/reference/commands.md") == generated,
        "docs/reference/commands.md is stale; run this with UPDATE_DOCS=1"
    );
}

/// The binary under test takes the place of the one that `scripts/start` would build and install.
#[test]
fn the_steps_of_the_readme_work() {
    let readme = read("README.md");
    let blocks = readme.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let [start, test, steps, git_steps] = blocks.collect::<Vec<_>>()[..] else {
        panic!("four blocks")
    };
    assert_eq!([start, test], ["scripts/start\n", "scripts/test\n"]);
    assert!(read("scripts/start").ends_with("trunkline\" up --detach \"$@\"\n"));

    let sandbox = Sandbox::new();
    sandbox.write("source/docs/guide.md", "A guide\n");
    sandbox.write("source/README.md", &readme);
    let commit = "git init -q; git add .; git -c user.name=A -c user.email=a@b commit -qm First";
    let identity = "export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=a no_proxy='*'";
    let up = format!("trunkline up --detach --port {}", sandbox.port(0));
    let script =
        format!("export TMPDIR=$PWD; cd source; {commit}\n{identity}\n{up}\n{steps}{git_steps}");
    let output = sandbox.shell(&format!("{script} mv $demo/work ../work")).ok();
    assert!(output.contains("  First\nHello, trunk.\n"), "{output}");
    assert!(output.ends_with("Stopped 7 of 7 nodes.\n"), "{output}");
    assert!(output.contains("Hello from Git.\n"), "{output}");
    assert_eq!(sandbox.read("work/docs/guide.md"), "A guide\n");
    assert!(!sandbox.path("work/README.md").exists());

    // The example has left the default cluster empty, for the reader's own repository.
    let own = "git init -q own; cd own; touch file";
    let imported =
        sandbox.shell(&format!("{own}; {commit}; trunkline import git .; trunkline down"));
    assert!(imported.ok().starts_with("Imported 1 commit. The head is 1."));
}

/// The Markdown files at or below `path`.
fn pages(path: PathBuf) -> Vec<PathBuf> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|entry| pages(entry.unwrap().path())).collect()
    } else {
        Vec::from_iter(path.extension().is_some_and(|it| it == "md").then_some(path))
    }
}

/// The anchors that GitHub gives to a page's headings.
fn anchors(page: &Path) -> HashSet<String> {
    let (mut anchors, mut title) = (HashSet::new(), String::new());
    for event in Parser::new(&fs::read_to_string(page).unwrap()) {
        match event {
            Event::Start(Tag::Heading { .. }) => title.clear(),
            Event::Text(text) | Event::Code(text) => title += &text,
            Event::End(TagEnd::Heading(_)) => {
                let mut name = title.to_lowercase().replace(' ', "-");
                name.retain(|c| c.is_alphanumeric() || "-_".contains(c));
                // A repeated heading gets a number.
                let numbered = (1..).map(|n| format!("{name}-{n}"));
                let mut candidates = std::iter::once(name.clone()).chain(numbered);
                anchors.insert(candidates.find(|it| !anchors.contains(it)).unwrap());
            }
            _ => {}
        }
    }
    anchors
}

#[test]
fn links_lead_somewhere() {
    let top = fs::read_dir(repository()).unwrap().map(|entry| entry.unwrap().path());
    let folders = ["docs", "journal", "reports"].map(|name| repository().join(name));
    let (mut checked, mut broken) = (0, Vec::new());
    for page in top.filter(|path| path.is_file()).chain(folders).flat_map(pages) {
        for event in Parser::new(&fs::read_to_string(&page).unwrap()) {
            let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
            else {
                continue;
            };
            if dest_url.contains("://") {
                continue;
            }
            let (file, anchor) = dest_url.split_once('#').unwrap_or((&dest_url, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            checked += 1;
            if !target.exists() || !(anchor.is_empty() || anchors(&target).contains(anchor)) {
                broken.push(format!("{} links to {dest_url}", page.display()));
            }
        }
    }
    assert!(checked > 100, "the pages were not understood");
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}

#[test]
fn promtool_accepts_the_metrics_and_the_alerts_fire() {
    if !needs::programs(&["promtool"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.wait_until_stored(cluster.land("First", &[("a", "one")]));
    cluster.run("checkout work").ok();
    for node in ["replica-1", "cache-1"] {
        cluster.write("metrics", cluster.get(node, "/metrics").body);
        cluster.shell("grep -q ^trunkline_ metrics; promtool check metrics <metrics").ok();
    }
    for (node, disk) in [("replica-1", "data"), ("replica-1", "store"), ("cache-1", "data")] {
        let bytes =
            |kind| cluster.metric(node, &format!("trunkline_disk_{kind}_bytes{{disk=\"{disk}\"}}"));
        crate::harness::wait_until("the disk is measured", || bytes("free") > 0);
        assert!(bytes("free") <= bytes("size"));
    }
    let checks = "promtool check config prometheus.yml; promtool test rules alerts.test.yml";
    cluster.shell(&format!("cd '{}/deploy'; {checks}", repository().display())).ok();

    let (alerts, known) = (read("deploy/alerts.yml"), read("crates/server/http/src/metrics.txt"));
    let words = alerts.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    for name in words.filter(|word| word.starts_with("trunkline_")) {
        assert!(known.contains(&format!("{} ", name.trim_end_matches("_bucket"))), "{name}");
    }
}

#[test]
fn the_limits_page_lists_every_setting_with_its_default() {
    let page = std::fs::read_to_string(repository().join("docs/reference/limits.md")).unwrap();
    let documented = |heading: &str| -> toml::Table {
        let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
        let row = |line: &str| {
            let (name, rest) = line.strip_prefix("| `")?.split_once("` | ")?;
            let mut words = rest.split(" | ").next()?.split(' ');
            let number: i64 = words.next()?.parse().ok()?;
            let shift = words.next().map_or(0, |unit| if unit == "GiB" { 30 } else { 20 });
            Some((name.to_owned(), (number << shift).into()))
        };
        section.lines().filter_map(row).collect()
    };
    let admission = toml::Table::try_from(trunkline_admission::Limits::default()).unwrap();
    assert_eq!(documented("Settings for every node"), admission);
    let replica = toml::Table::try_from(trunkline_replica::Limits::default()).unwrap();
    assert_eq!(documented("Settings for replicas"), replica);
}
