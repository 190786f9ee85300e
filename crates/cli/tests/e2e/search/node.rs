//! The HTTP call, the page, the errors, and adding and removing search nodes.

use futures::StreamExt;
use rustix::process::Signal;
use serde_json::{Value, json};
use trunkline_client::{Client, Config};
use trunkline_model::ObjectKind;
use trunkline_protocol::ObjectRequester;

use super::wait_until_indexed;
use crate::harness::Cluster;

#[test]
fn the_pages_of_a_search_join_up_on_any_node_while_the_head_moves() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --tls");
    cluster.land(
        "Add",
        &[("a", "hit 1\nmiss\nmiss\nmiss\nhit 2\nhit 3\n"), ("b/c", "hit 4\r\n"), ("d", "hit 5")],
    );
    let hit = json!({"path": "b/c", "line": 1, "text": "hit 4\r"});
    let answer = cluster.get("cache-1", "/v1/grep/head?pattern=HIT&ignore_case=true&path=b");
    assert_eq!(answer.json(), json!({"hits": [hit], "next": null}));
    assert_eq!(cluster.run("grep --json 'hit 4'").json(), hit);

    let mut nodes = ["cache-1", "replica-1", "git-1", "search-1"].into_iter().cycle();
    for options in ["context=1", "files_only=true"] {
        let address = format!("/v1/grep/head?pattern=hit&{options}");
        let whole = cluster.get("cache-1", &address).json();
        let (mut hits, mut next) = (Vec::new(), json!(""));
        while let Some(after) = next.as_str() {
            let page = cluster
                .get(nodes.next().unwrap(), &format!("{address}&limit=2&after={after}"))
                .json();
            assert!(page["hits"].as_array().unwrap().len() <= 2);
            hits.extend(page["hits"].as_array().unwrap().clone());
            next = page["next"].clone();
            cluster.land("Meanwhile", &[(&format!("z/{options}/{}", hits.len()), "hit")]);
        }
        assert!(hits.len() > 4);
        assert_eq!(Value::from(hits), whole["hits"]);
    }
}

#[test]
fn a_failure_never_looks_like_a_search_without_matches() {
    let cluster = Cluster::small();
    cluster.land("Add", &[("a", "text\n")]);
    insta::assert_snapshot!(cluster.run("grep --json absent"), @"[exit 1]");
    insta::assert_snapshot!(cluster.run("grep text typo"), @r#"
    [stderr]
    Error: there is no file or folder "typo"
    [exit 2]
    "#);
    for wrong in ["'('", r"'(\w{100}){100}'", "text -g '{a'", "text --at d7"] {
        assert_eq!(cluster.run(&format!("grep {wrong}")).code(), 2, "{wrong}");
    }
    for (query, status) in
        [("", 400), ("pattern=(", 400), ("pattern=a&after=x", 400), ("pattern=a&path=typo", 404)]
    {
        assert_eq!(
            cluster.get("cache-1", &format!("/v1/grep/1?{query}")).status,
            status,
            "{query}"
        );
    }
    for node in ["cache-1", "search-1"] {
        assert_eq!(
            cluster.curl(node, "/v1/grep/1?pattern=t", &["--header", "Authorization:"]).status,
            401
        );
    }
    cluster.stop("search-1", Signal::KILL);
    assert_eq!(cluster.get("cache-1", "/v1/grep/1?pattern=t").status, 503);
}

#[test]
fn search_nodes_come_and_go_without_a_restart_of_any_other_node() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --search-nodes 0");
    cluster.land("Add", &[("a", "text\n")]);
    let others = cluster.manifest().nodes;
    assert!(cluster.run("grep text").to_string().contains("cluster add-search-node"));
    for (name, port) in [("search-1", 20), ("search-2", 21)] {
        cluster
            .run(&format!(
                "cluster add-search-node {name} --port {} --dir cluster",
                cluster.port(port)
            ))
            .ok();
    }
    assert_eq!(cluster.run("cluster status --json").json()["nodes"][4]["role"], "search");
    cluster.stop("search-1", Signal::KILL);
    (0..5).for_each(|_| assert_eq!(cluster.run("grep text").ok(), "a:text\n"));
    cluster.run("cluster remove-search-node search-1 --dir cluster").ok();
    assert_eq!(cluster.run("grep text").ok(), "a:text\n");
    assert_eq!((cluster.manifest().nodes, cluster.manifest().search_nodes.len()), (others, 1));
}

#[test]
fn matched_text_stays_text_on_the_page_and_on_a_terminal() {
    let cluster = Cluster::small();
    let many = "<script>\u{1b}[2J\u{202e} hit\n".repeat(201);
    cluster.land("Add", &[("<img>", &many), ("long", &format!("{} hit", "é".repeat(5000)))]);
    wait_until_indexed(&cluster);
    let page = |address: &str| {
        String::from_utf8(cluster.curl("cache-1", address, &["--location"]).body).unwrap()
    };
    assert!(page("/").contains(r#"action="/search/head""#));
    let first = page("/search/head?pattern=hit|%22%3E%3Cimg%3E");
    assert!(first.contains(r"&lt;script&gt;\u{1b}[2J\u{202e} <mark>hit</mark>"), "{first}");
    assert!(!first.contains("<img>") && first.contains("not complete"));
    let next = first.split_once(r#"rel="next" href=""#).unwrap().1.split('"').next().unwrap();
    let second = page(&next.replace("&amp;", "&"));
    assert!(second.contains("#L201") && !second.contains("#L200"), "{second}");
    assert!(
        second.contains("…éé")
            && second.contains("é <mark>hit</mark>")
            && !second.contains("not complete")
    );
    assert!(page("/search/1?pattern=(").contains("unclosed group"));

    let coloured = cluster.run("grep --color always script").ok();
    assert!(coloured.contains(r"\u{1b}[2J\u{202e}") && !coloured.contains("\u{1b}[2J"));
}

#[test]
fn a_regional_cache_does_not_keep_what_a_large_index_is_built_from() {
    let cluster = Cluster::small();
    let land = "trunkline checkout work; cd work
        for file in {1..40}; do head -c 100k /dev/urandom > $file; truncate -s 1M $file; done
        trunkline land -m Add";
    cluster.shell(land).ok();
    cluster.wipe("cache-1");
    cluster.restart();
    wait_until_indexed(&cluster);
    assert!(cluster.metric("cache-1", "trunkline_cache_prewarm_bytes_total") > 4_000_000);
    assert!(cluster.metric("cache-1", "trunkline_cache_memory_bytes") < 100_000);
    let reads =
        || cluster.metric("cache-1", r#"trunkline_cache_upstream_objects_total{kind="content"}"#);
    let reads_before = reads();
    (0..2).for_each(|_| drop(cluster.run("cat 1").ok()));
    assert_eq!(reads(), reads_before + 1);
}

#[test]
fn lands_that_the_trunk_has_lost_are_not_found() {
    let mut cluster = Cluster::with("--caches 1 --git-gateways 0");
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("a", "hit kept")]));
    cluster.land("Lost", &[("a", "hit lost"), ("b", "hit lost")]);
    wait_until_indexed(&cluster);
    cluster.stop("search-1", Signal::TERM);
    cluster.lose_all_but_the_survivor();
    assert_eq!(cluster.land("Other", &[("c", "hit new")]), 2);
    cluster.restart();
    assert_eq!(cluster.run("grep hit").ok(), "a:hit kept\nc:hit new\n");
}

#[test]
fn a_purged_file_is_named_whatever_the_pattern_and_the_index() {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("app/key", "secret\n"), ("lib/a", "text\n")]);
    wait_until_indexed(&cluster);
    crate::review::Person::admin(&cluster).save("copy", &[("app/key", "-"), ("copy", "secret\n")]);
    cluster.land("Clean", &[("app/key", "none\n")]);
    cluster.purge("app/key", 1);
    cluster.wait_until_erased();
    let purged =
        |query| cluster.get("cache-1", &format!("/v1/grep/{query}")).json()["purged"].take();
    for query in ["1?pattern=secret", "1?pattern=other"] {
        assert_eq!(purged(query), json!([{"path": "app/key"}]));
    }
    assert_eq!(purged("d1?pattern=x"), json!([{"path": "copy"}]));
    for query in ["2?pattern=secret", "1?pattern=secret&path=lib", "1?pattern=secret&glob=a"] {
        assert_eq!(purged(query), Value::Null);
    }
    assert!(cluster.run("grep secret --at 1").to_string().contains("app/key was not searched"));
    let page = String::from_utf8(cluster.get("cache-1", "/search/1?pattern=secret").body).unwrap();
    assert!(page.contains("app/key"), "{page}");
}

#[test]
fn a_long_line_is_charged_to_the_caller_and_a_long_file_is_not() {
    let cluster = Cluster::small();
    cluster.land("Line", &[("line", &"word ".repeat(400_000))]);
    cluster.land("Rows", &[("rows", &"word\n".repeat(400_000))]);
    let config = "cluster/search-1/node.toml";
    cluster.write(config, cluster.read(config) + "\n[admission]\nread_memory_bytes = 4000000\n");
    cluster.stop("search-1", Signal::KILL);
    cluster.restart();
    let reader = crate::review::Person::named(&cluster, "reader --role read");
    let search =
        |path| reader.get(&format!("/v1/grep/2?pattern=word&limit=1&path={path}&files_only=true"));
    assert_eq!(search("rows").ok()["hits"], json!([{"path": "rows"}]));
    assert_eq!(search("line").1["error"], "too_large");
    // An administrator's request may take its whole share instead.
    assert_eq!(cluster.run("grep -l word").ok(), "line\nrows\n");
}

#[test]
fn a_folder_is_missing_once_the_working_copy_has_deleted_all_of_it() {
    let cluster = Cluster::small();
    cluster.land("Add", &[("app/src/a", "hit"), ("lib/held/b", "hit"), ("lib/other/c", "hit")]);
    cluster.shell("trunkline checkout work app lib/held; rm -r work/app work/lib").ok();
    let grep = |folder| cluster.shell(&format!("cd work; trunkline grep -l hit {folder}"));
    for command in ["status", "commit -m Delete"] {
        cluster.shell(&format!("cd work; trunkline {command}")).ok();
        assert_eq!(["app", "app/src", "lib/held"].map(|folder| grep(folder).code()), [2; 3]);
        assert_eq!(grep("lib").ok(), "lib/other/c\n");
    }
}

#[test]
fn a_large_search_without_an_index_ends_while_the_cache_holds_back_fetches_of_low_priority() {
    let cluster = Cluster::small();
    let land = "trunkline checkout work; cd work; mkdir text
        head -c 36M /dev/urandom | base64 | split -b 200k - text/; trunkline land -m Add";
    cluster.shell(land).ok();
    // No index can be built while a file is in the place of its folder.
    cluster.write("cluster/search-1/data/search-index", "");
    let files = cluster.path("work/text").read_dir().unwrap().flatten();
    let ids =
        Vec::from_iter(files.map(|it| ObjectKind::Blob.id_of(&std::fs::read(it.path()).unwrap())));
    let (token, runtime) =
        (cluster.read("cluster/search-1/token"), tokio::runtime::Runtime::new().unwrap());
    // These unread responses take all turns that the search node has at low priority.
    let _unread = [(); 4].map(|()| {
        let client = Client::new(Config::new(&cluster.node("cache-1").url, token.trim())).unwrap();
        let mut batches = client.objects(ids.clone(), ObjectRequester::Prewarm);
        runtime.block_on(batches.next()).unwrap().unwrap();
        batches
    });
    assert_eq!(cluster.run("grep -l A").ok().lines().count(), ids.len());
}
