//! Logs, blames, diffs and recursive listings over HTTP, with Git's answers as the expected results.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::harness::Cluster;

const NODES: [&str; 2] = ["replica-1", "cache-1"];

/// Four commits, with a rename, a change of mode, a file that becomes a link, a name and a text that
/// are not UTF-8, and more files than fit on a page.
fn cluster_with_history() -> Cluster {
    let cluster = Cluster::small();
    let script = r#"
        git init -qb main source && cd source && mkdir src many
        save() { git add -A; git -c user.name=A -c user.email=a@example.com commit -qm "$1"; }
        seq 30 > src/a; echo b > src/b; printf 'no end' > link; save one
        sed -i s/15/fifteen/ src/a; for n in $(seq 1200); do echo $n > many/$n; done; save two
        mv src/a src/c; echo 31 >> src/c; chmod +x src/b; echo $'caf\xe9' > src/$'caf\xe9'; save three
        rm link many/1*; ln -s src link; sed -i 2d src/c; save four
        cd .. && trunkline import git source"#;
    cluster.shell(script).ok();
    cluster
}

/// The items of all pages.
fn all_pages(cluster: &Cluster, node: &str, route: &str, key: &str) -> Vec<Value> {
    let (mut items, mut next) = (Vec::new(), Some(String::new()));
    while let Some(after) = next {
        let joint = if route.contains('?') { '&' } else { '?' };
        let page = cluster.get(node, &format!("{route}{joint}after={after}")).json();
        items.extend_from_slice(page[key].as_array().unwrap_or_else(|| panic!("{route}: {page}")));
        next = page["next"].as_str().map(str::to_owned);
    }
    items
}

/// A field that is text, or base64 under another name.
fn bytes_of(item: &Value, field: &str) -> Vec<u8> {
    match item[field].as_str() {
        Some(text) => text.into(),
        None => BASE64_STANDARD.decode(item[format!("{field}_base64")].as_str().unwrap()).unwrap(),
    }
}

#[test]
fn logs_and_blames_follow_renames_over_all_pages() {
    let cluster = cluster_with_history();
    for node in NODES {
        let log = |route: &str| {
            let lands = all_pages(&cluster, node, &format!("/v1/log/{route}"), "lands");
            Vec::from_iter(lands.iter().map(|land| land["seq"].as_u64().unwrap()))
        };
        assert_eq!(log("head"), [4, 3, 2, 1]);
        assert_eq!(log("3/?limit=2"), [3, 2, 1]);
        assert_eq!(log("head/src/c"), [4, 3, 2, 1]);
        assert_eq!(log("head/src/c?limit=1&since=1"), [4, 3, 2]);
        assert_eq!(log("head/many/"), [4, 2]);
        assert!(
            log("head/nothing").is_empty() && log("0/").is_empty() && log("2?since=3").is_empty()
        );

        let blame = cluster.get(node, "/v1/blame/head/src/c").json();
        let ranges = [(1, 13, 1), (14, 1, 2), (15, 15, 1), (30, 1, 3)];
        let ranges =
            ranges.map(|(line, count, seq)| json!({"line": line, "count": count, "seq": seq}));
        assert_eq!(blame["ranges"], json!(ranges));
        assert_eq!(blame["lands"], cluster.run("blame src/c --json").json()["lands"]);

        let refused = [
            ("blame/head/src", 404),
            ("blame/d1/src/c", 400),
            ("log/head?limit=0", 400),
            ("log/head?after=AA", 400),
            ("log/9", 503),
            ("diff/1/ne..ver", 400),
            ("diff/1/never", 404),
            ("diff/1/9", 503),
            ("tree/head/src/c?recursive=true", 404),
        ];
        for (route, status) in refused {
            assert_eq!(cluster.get(node, &format!("/v1/{route}")).status, status, "{route}");
        }
    }
}

#[test]
fn a_diff_in_either_direction_turns_one_tree_into_the_other() {
    let cluster = cluster_with_history();
    let tree =
        |seq: u64| cluster.shell(&format!("git -C source rev-parse @~{}^{{tree}}", 4 - seq)).ok();
    cluster.shell("git init -q copy").ok();
    for (at, (from, to)) in [(0, 3), (3, 4), (4, 1), (1, 2)].into_iter().enumerate() {
        let changes =
            all_pages(&cluster, NODES[at % 2], &format!("/v1/diff/{from}/{to}"), "changes");
        cluster.write("patch", Vec::from_iter(changes.iter().flat_map(|it| bytes_of(it, "patch"))));
        let applied = cluster.shell("cd copy && git apply --index ../patch && git write-tree").ok();
        assert_eq!(applied, tree(to), "from {from} to {to}");
    }
    let listed = cluster.get("cache-1", "/v1/diff/2/head/src/b?patch=false").json();
    let change = json!({"path": "src/b", "kind": "modified", "mode": "exec", "size": 2});
    assert_eq!(listed, json!({"from": "2", "to": "4", "changes": [change], "next": null}));
    assert_eq!(cluster.get("cache-1", "/v1/diff/head/head").json()["changes"], json!([]));
}

#[test]
fn a_diff_compares_drafts_and_pages_long_texts() {
    let (cluster, long) = (Cluster::small(), "a line\n".repeat(280_000));
    cluster.land("Long", &[("a", &long), ("b", &long), ("c", &long), ("d", "1\n")]);
    cluster.land("Too long", &[("e", &long.repeat(2))]);
    let first_page = cluster.get("cache-1", "/v1/diff/0/2").json();
    assert_eq!(first_page["changes"].as_array().unwrap().len(), 3);
    let changes = all_pages(&cluster, "cache-1", "/v1/diff/0/2", "changes");
    assert!(
        changes.len() == 5
            && bytes_of(&changes[4], "patch")
                .ends_with(b"\nBinary files /dev/null and b/e differ\n")
    );

    cluster
        .shell("trunkline checkout w d && cd w && echo 2 > d && trunkline draft save -m Two")
        .ok();
    let changes = all_pages(&cluster, "cache-1", "/v1/diff/head/d1", "changes");
    assert!(changes.len() == 1 && bytes_of(&changes[0], "patch").ends_with(b"-1\n+2\n"));
}

#[test]
fn a_recursive_listing_has_every_file_once() {
    let cluster = cluster_with_history();
    for (node, folder) in NODES.into_iter().zip(["", "src"]) {
        let route = format!("/v1/tree/3/{folder}?recursive=true");
        let entries = all_pages(&cluster, node, &route, "entries");
        let mut names = Vec::from_iter(entries.iter().map(|entry| bytes_of(entry, "name")));
        names.sort();
        let listed = cluster.shell(&format!("git -C source ls-tree -rz --name-only @~:{folder}"));
        let expected =
            listed.output.stdout.split(|byte| *byte == 0).filter(|name| !name.is_empty());
        assert_eq!(names, Vec::from_iter(expected));
        assert_eq!(
            json!(entries),
            cluster.run(&format!("ls -R :/{folder} --at 3 --json")).json()["entries"]
        );
    }
}

#[test]
fn git_refuses_a_patch_that_lacks_the_lines_of_a_large_or_binary_file() {
    let (cluster, large) = (Cluster::small(), "a line\n".repeat(400_000));
    cluster.land("Start", &[("large", &large), ("binary", "\0one")]);
    cluster.shell("trunkline checkout copy --at 1; rm copy/.git; git -C copy init -q").ok();
    let longer = format!("{large}more\n");
    for (path, text) in [("new", &*large), ("large", &longer), ("binary", "\0two")] {
        let seq = cluster.land("Change", &[(path, text)]);
        let changes =
            all_pages(&cluster, "cache-1", &format!("/v1/diff/{}/{seq}", seq - 1), "changes");
        // Beside a text file's patch, Git skips whatever it does not understand.
        let text_patch = b"diff --git a/t b/t\nnew file mode 100644\n--- /dev/null\n+++ b/t\n@@ -0,0 +1 @@\n+t\n";
        cluster.write("patch", [&bytes_of(&changes[0], "patch")[..], text_patch].concat());
        let said = cluster.shell("cd copy; git apply --check ../patch 2>&1 || true").ok();
        assert!(said.contains("cannot apply binary patch"), "{path}: {said}");
    }
}

#[test]
fn the_log_of_a_new_folder_follows_another_folder_only_if_that_is_gone() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("src/main", "1"), ("src/util", "2")]);
    cluster.land("Edit", &[("src/main", "3")]);
    let script = "trunkline checkout work; cd work
        mkdir lib; mv src/util lib; trunkline land -m Split; mv src app; trunkline land -m Rename";
    cluster.shell(script).ok();
    for (folder, expected) in [("lib", &[3][..]), ("lib/util", &[3, 1]), ("app", &[4, 3, 2, 1])] {
        let lands = all_pages(&cluster, "cache-1", &format!("/v1/log/4/{folder}"), "lands");
        assert_eq!(Vec::from_iter(lands.iter().map(|it| it["seq"].as_u64().unwrap())), expected);
    }
}

#[test]
fn the_command_spells_out_characters_that_reorder_text() {
    let cluster = Cluster::small();
    cluster.land("Limit \u{202e}100\u{200f} - 1", &[]);
    assert!(cluster.run("show 1").ok().contains(r"Limit \u{202e}100\u{200f} - 1"));
}
