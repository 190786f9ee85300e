//! The public HTTP API, as a program with nothing but curl sees it.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::harness::{Cluster, Running, Sandbox, repository, wait_until};

const NODES: [&str; 2] = ["replica-1", "cache-1"];

fn land(id: &str, base: u64, changes: Value) -> Value {
    json!({"change_id": id, "base": base, "message": "why", "changes": changes})
}

fn write(path: &str) -> Value {
    json!({"path": path, "text": path})
}

#[test]
fn what_lands_reads_back_on_every_node_and_http_version() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --tls");
    let large: Vec<u8> =
        (0..1_500_000_u32).flat_map(|n| n.wrapping_mul(0x9e37_79b9).to_le_bytes()).collect();
    let changes = json!([
        {"path": "a/b c%?#+é", "text": "odd"},
        {"path": "a/empty", "text": ""},
        {"path": "a/link", "text": "../large", "mode": "symlink"},
        {"path": "a/sub/run", "base64": "AP8=", "mode": "exec"},
        {"path_base64": BASE64_STANDARD.encode(b"a/\xff"), "text": "binary name"},
        {"path": "large", "base64": BASE64_STANDARD.encode(&large)},
    ]);
    assert_eq!(cluster.post("cache-1", "/v1/land", &land("a/b é?", 0, changes)).json()["seq"], 1);
    cluster.land_changes("remove", json!([{"path": "a/sub/run", "delete": true}]));

    for (node, version) in
        NODES.into_iter().flat_map(|node| [(node, "--http1.1"), (node, "--http2")])
    {
        let get = |path| cluster.curl(node, path, &[version]);
        assert_eq!(get("/v1/head?min=2&fresh=true").json(), json!({"seq": 2}));
        assert_eq!(get("/v1/file/2/a/b%20c%25%3F%23+%C3%A9").body, b"odd");
        assert_eq!(get("/v1/file/2/a%2F%FF").body, b"binary name");
        assert_eq!(get("/v1/file/2/a/link").body, b"../large");
        assert_eq!(get("/v1/file/1/a/sub/run").body, [0, 255]);
        assert_eq!(
            (get("/v1/file/2/a/empty").status, get("/v1/file/2/a/empty").body),
            (200, vec![])
        );
        assert!(get("/v1/file/2/large").body == large);
        assert_eq!(get("/v1/tree/0/").json(), json!({"entries": [], "next": null}));
        assert_eq!(
            get("/v1/tree/2/").json()["entries"][1],
            json!({"name": "large", "mode": "file", "size": 6_000_000})
        );
        let entries = json!([
            {"name": "b c%?#+é", "mode": "file", "size": 3},
            {"name": "empty", "mode": "file", "size": 0},
            {"name": "link", "mode": "symlink", "size": 8},
            {"name": "sub", "mode": "dir", "size": 0},
            {"name_base64": "/w==", "mode": "file", "size": 11},
        ]);
        assert_eq!(get("/v1/tree/1/a").json()["entries"], entries);
        assert_eq!(get("/v1/change/a%2Fb%20%C3%A9%3F").json(), json!({"seq": 1}));
        let first = get("/v1/changeset/1").json();
        assert_eq!((&first["change_id"], &first["message"]), (&json!("a/b é?"), &json!("why")));
        assert_eq!(first["changes"][3], json!({"path": "a/sub/run", "mode": "exec", "size": 2}));
        assert_eq!(first["changes"][4]["path_base64"], "YS//");
        assert_eq!(
            get("/v1/changeset/2").json()["changes"],
            json!([{"path": "a/sub/run", "delete": true}])
        );
        let status = get("/v1/status").json();
        assert_eq!(status["role"], if node == "cache-1" { "cache" } else { "leader" });
        assert_eq!(status["head"], 2);
    }
}

#[test]
fn long_listings_and_changesets_are_whole() {
    let cluster = Cluster::small();
    let paths: Vec<_> = (0..10_000).map(|number| format!("many/{number:05}")).collect();
    let changes = paths.iter().map(|path| json!({"path": path, "text": "same"})).collect();
    cluster.land_changes("many", changes);
    let texts = |list: &Value, field: &str| -> Vec<String> {
        list.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap().into()).collect()
    };
    for node in NODES {
        assert!(texts(&cluster.get(node, "/v1/changeset/1").json()["changes"], "path") == paths);
        let (mut listed, mut query, mut pages) = (Vec::new(), Some(String::new()), 0);
        while let Some(after) = query {
            let page = cluster.get(node, &format!("/v1/tree/1/many/{after}")).json();
            listed
                .extend(texts(&page["entries"], "name").iter().map(|name| format!("many/{name}")));
            query = page["next"].as_str().map(|next| format!("?after={next}"));
            pages += 1;
        }
        assert!(listed == paths && pages > 1);
    }
}

#[test]
fn verdicts_say_what_stands_in_the_way() {
    let cluster = Cluster::small();
    let post = |body| cluster.post("cache-1", "/v1/land", &body);
    assert_eq!(post(land("one", 0, json!([write("a/b"), write("c")]))).json()["seq"], 1);
    assert_eq!(post(land("one", 99, json!([write("c"), write("a/b")]))).json()["seq"], 1);

    let conflict = post(land("two", 0, json!([write("a"), write("c/d"), write("free")])));
    let body = conflict.json();
    assert_eq!(
        (conflict.status, &body["error"], &body["retryable"]),
        (409, &json!("conflict"), &json!(false))
    );
    assert_eq!(body["paths"], json!(["a", "c/d"]));
    let reused = post(land("one", 1, json!([write("other")]))).json();
    assert_eq!((&reused["error"], &reused["seq"]), (&json!("change_id_reused"), &json!(1)));
    assert_eq!(post(land("two", 0, json!([]))).json()["seq"], 2);
}

#[test]
fn bad_lands_are_refused_and_change_nothing() {
    let cluster = Cluster::small();
    cluster.land("start", &[("folder/file", "text")]);
    let (long_name, long_path) = ("n".repeat(256), ["deep"; 820].join("/"));
    let paths = [
        "",
        "/a",
        "a/",
        "a//b",
        ".",
        "a/../b",
        "a/.git/b",
        "a/.GIT/b",
        ".trunkline",
        "a\0",
        &long_name,
        &long_path,
    ];
    let changes = [
        json!([write("a"), write("a")]),
        json!([write("a"), write("a/b")]),
        json!([write("folder")]),
        json!([write("folder/file/beneath")]),
        json!([{"path": "absent", "delete": true}]),
        json!([{"path": "folder", "delete": true}]),
        json!([{"path": "a"}]),
        json!([{"text": "a"}]),
        json!([{"path": "a", "text": "a", "base64": "YQ=="}]),
        json!([{"path": "folder/file", "text": "a", "delete": true}]),
        json!([{"path": "a", "base64": "*"}]),
        json!([{"path": "a", "text": "a", "mode": "dir"}]),
        json!([{"path": "a", "text": "a", "mod": "exec"}]),
        json!([{"path": "a", "text": "", "mode": "symlink"}]),
        json!([{"path": "a", "text": "b\0", "mode": "symlink"}]),
        json!([{"path": ".gitmodules", "text": "b", "mode": "symlink"}]),
        json!([{"path": "folder/file", "delete": true, "mode": "exec"}]),
        json!({}),
    ];
    let lands = (paths.map(|path| json!([write(path)])).into_iter().chain(changes))
        .map(|changes| land("id", 1, changes))
        .chain([
            land("", 1, json!([])),
            land(&"x".repeat(129), 1, json!([])),
            land("id", 2, json!([])),
        ])
        .chain([
            json!({"change_id": "id", "changes": []}),
            json!({"change_id": "id", "base": 1, "changes": [], "dry_run": true}),
            json!({"change_id": "id", "base": 1, "changes": [], "author": "mallory"}),
            json!({"change_id": "id", "base": 1, "changes": [], "message": "a\0b"}),
            json!({"change_id": "id", "base": -1, "changes": []}),
        ]);
    let others =
        [String::new(), r#"{"change_id": "id", "base": 1, "chan"#.into(), "[".repeat(100_000)];
    for body in lands.map(|land| land.to_string()).chain(others) {
        cluster.write("body", &body);
        for node in NODES {
            let answer = cluster.curl(node, "/v1/land", &["--json", "@body"]);
            assert_eq!(
                (answer.status, &answer.json()["error"]),
                (400, &json!("invalid")),
                "{body}"
            );
        }
    }

    let dry_run = cluster.post("cache-1", "/v1/land?dry_run=true", &land("id", 1, json!([])));
    assert_eq!(dry_run.status, 400);

    let padded = |bytes: usize| {
        let text = land("id", 1, json!([])).to_string();
        text.clone() + &" ".repeat(bytes - text.len())
    };
    cluster.write("body", padded((16 << 20) + 1));
    for how in
        [&["-HExpect:"][..], &["-HTransfer-Encoding: chunked"], &["--http2-prior-knowledge"], &[]]
    {
        let answer = cluster.curl("cache-1", "/v1/land", &[&["--json", "@body"], how].concat());
        assert_eq!((answer.status, &answer.json()["error"]), (413, &json!("too_large")), "{how:?}");
    }
    cluster.write("body", padded(16 << 20));
    assert_eq!(cluster.curl("cache-1", "/v1/land", &["--json", "@body"]).json(), json!({"seq": 2}));
}

#[test]
fn bad_reads_get_errors_in_the_one_form() {
    let cluster = Cluster::small();
    cluster.land("start", &[("folder/file", "text")]);
    let invalid = "head?min=x head?fresh=2 file/x~/a file/1/a/../b file/1/%00 tree/-1/ tree/1/?after=* \
                   changeset/x~ change/%FF watch?from=x head?frsh=true change/a?min=1 tree/1/?next=a";
    let absent = "file/1/ file/1/folder file/1/folder/file/ file/0/folder/file tree/1/folder/file \
                  tree/1/absent changeset/0 change/absent nothing file/x/a changeset/x";
    let unseen = "head?min=2 file/2/folder/file tree/2/ changeset/18446744073709551615";
    let check = |node: &str, path: &str, status: u16, code: &str| {
        let answer = cluster.curl(node, &format!("/v1/{path}"), &["--include"]);
        let text = String::from_utf8(answer.body).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        let body: Value = serde_json::from_str(body).unwrap();
        assert_eq!((answer.status, &body["error"]), (status, &json!(code)), "{node} {path}");
        assert!(body["message"].is_string() && head.contains("x-request-id: "));
        assert_eq!(body["retryable"], status == 503);
        assert_eq!(head.contains("retry-after: "), status == 503);
    };
    let groups = [
        (invalid, 400, "invalid"),
        (absent, 404, "not_found"),
        (unseen, 503, "unavailable"),
        ("land", 405, "invalid"),
    ];
    std::thread::scope(|scope| {
        for (paths, status, code) in groups {
            for (path, node) in paths.split(' ').flat_map(|path| NODES.map(|node| (path, node))) {
                scope.spawn(move || check(node, path, status, code));
            }
        }
    });
}

/// The numbers that a watch hears, and a last line once it ends.
pub fn watch(cluster: &Cluster, node: &str, token: &str, from: u64) -> Running {
    let script = r#"curl -sN --noproxy '*' --oauth2-bearer "$0" "$1" | grep --line-buffered -o '^data: {"seq":[0-9]*'; echo ended"#;
    let url = format!("{}/v1/watch?from={from}", cluster.node(node).url);
    Running::start(cluster.command("sh").args(["-c", script, token, &url]))
}

#[test]
fn a_watch_gives_each_number_once_also_across_an_election() {
    let cluster = Cluster::start();
    let (leader, manifest) = (cluster.leader(), cluster.manifest());
    let land = || cluster.land("nothing", &[]);
    let _ = [land(), land(), land()];
    let others = manifest.nodes.iter().filter(|node| node.name != leader);
    let watches: Vec<_> =
        others.map(|node| watch(&cluster, &node.name, &manifest.token, 2)).collect();
    let all_hear = |seq: u64| {
        watches
            .iter()
            .for_each(|watch| assert_eq!(watch.next_line(), format!(r#"data: {{"seq":{seq}"#)));
    };
    [2, 3, land()].into_iter().for_each(all_hear);
    cluster.stop(&leader, rustix::process::Signal::KILL);
    [land(), land()].into_iter().for_each(all_hear);
}

#[test]
fn the_open_routes_need_no_token_and_reveal_no_path() {
    let cluster = Cluster::small();
    cluster.land("hush", &[("secret-path", "text")]);
    for node in NODES {
        wait_until("it reads", || cluster.get(node, "/v1/file/1/secret-path").status == 200);
        cluster.get(node, "/secret-route");
        let [health, metrics, api] = ["/healthz", "/metrics", "/openapi.json"]
            .map(|path| cluster.curl(node, path, &["-HAuthorization:"]));
        assert_eq!([health.status, metrics.status, api.status], [200; 3]);
        let metrics = String::from_utf8(metrics.body).unwrap();
        assert!(metrics.contains("\nprocess_cpu_seconds_total ") && !metrics.contains("secret"));
        assert!(
            metrics
                .contains(r#"trunkline_http_requests_total{route="/v1/file/{revision}/{*path}""#)
        );
        assert!(api.json()["paths"]["/v1/land"]["post"]["responses"]["503"].is_object());
    }
}

#[test]
fn the_example_in_the_docs_works() {
    let page = std::fs::read_to_string(repository().join("docs/reference/http-api.md")).unwrap();
    let script = page.split("```").find_map(|block| block.strip_prefix("sh\n")).unwrap();
    let script = format!("export NO_PROXY='*'\n{script}");
    assert_eq!(Cluster::small().shell(&script).ok(), "hello\n");
}

#[test]
fn a_request_keeps_its_id_in_the_logs_of_each_tier() {
    let mut sandbox = Sandbox::new();
    sandbox.set_variable("TRUNKLINE_LOG", "warn,trunkline=debug");
    let cluster = Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1");
    let body = land("followed", 0, json!([{"path": "a", "text": "1"}])).to_string();
    let arguments = ["--json", &body, "--header", "x-request-id: 00000000c0ffee00"];
    assert_eq!(cluster.curl("cache-1", "/v1/land", &arguments).status, 200);
    for node in NODES {
        // A node may log a request only after it has answered.
        crate::harness::wait_until(&format!("{node} names the request in a line of JSON"), || {
            let log = cluster.read(&format!("cluster/{node}/node.log"));
            let line = log.lines().find(|line| line.contains("00000000c0ffee00"));
            line.is_some_and(|line| serde_json::from_str::<Value>(line).is_ok())
        });
    }
}

#[test]
fn bodies_that_the_schema_forbids_are_refused() {
    let cluster = Cluster::small();
    let admin = crate::review::Person::admin(&cluster);
    let version = admin.save("x", &[("a", "1")]);
    let with_mode = json!([{"path": "m", "text": "", "mode": {"exec": null}}]);
    for (path, body) in [
        ("/v1/land", json!(["array", 0, "message", [], [], null])),
        ("/v1/land", land("n", 0, json!([["n", null, "", null, false, null]]))),
        ("/v1/land", land("m", 0, with_mode)),
        ("/v1/draft/x/review", json!({"version": version, "vote": {"approve": null}})),
        ("/v1/draft/x/review", json!({"comments": [["t", null, null, false, null]]})),
        ("/v1/draft/x/check", json!(["test", version, true, null, null])),
        ("/v1/draft/x/rebase", json!([null])),
        ("/v1/draft/x/abandon", json!([null])),
    ] {
        admin.send("POST", path, &body).refused(400, "invalid");
    }
    let schemas = &cluster.get("cache-1", "/openapi.json").json()["components"]["schemas"];
    assert_eq!(schemas["Land"]["properties"]["base"]["format"], "u-int64");
    assert_eq!(schemas["NewComment"]["properties"]["line"]["format"], "u-int32");
}
