//! The web view: in a browser, and here with curl for what a browser would not try.

pub mod browser;
mod in_browser;
mod links;
mod queue;
mod review;
mod unusual_states;

use serde_json::json;
use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, Mode, RepoPath, Seq, pack_content};
use trunkline_protocol::NewChangeset;

use crate::harness::Cluster;

#[test]
fn the_cookie_reads_pages_and_can_do_nothing_else() {
    let cluster = Cluster::small();
    cluster.land("Add", &[("a", "secret text")]);
    let token = cluster.manifest().token;
    for node in ["cache-1", "replica-1"] {
        let head = cluster.curl(node, "/sign-in", &["--request", "POST", "--include"]).body;
        let head = String::from_utf8(head).unwrap();
        let set = head.lines().find_map(|line| line.strip_prefix("set-cookie: ")).unwrap();
        assert!(set.ends_with("HttpOnly; SameSite=Lax") && !set.contains(&token), "{set}");
        assert!(head.contains("referrer-policy: no-referrer"));
        let cookie = set.split_once(';').unwrap().0;
        let ask = |path, cookie: &str, more: &[&str]| {
            let arguments = ["--header", "Authorization:", "--cookie", cookie];
            cluster.curl(node, path, &[&arguments[..], more].concat())
        };

        let forged = format!("{}={token}", cookie.split_once('=').unwrap().0);
        let pages = [
            "/",
            "/log/1",
            "/change/1",
            "/tree/1/a",
            "/blame/1/a",
            "/raw/1/a",
            "/cluster",
            "/drafts",
        ];
        for page in pages.into_iter().chain(["/live/cluster", "/live/timeline"]) {
            assert_eq!(ask(page, cookie, &[]).status, 200, "{page}");
            for wrong in ["a=b", &forged, &cookie[..cookie.len() - 4]] {
                assert_eq!(ask(page, wrong, &[]).status, 401, "{page}");
            }
        }
        assert_eq!(ask("/raw/1/a", cookie, &[]).body, b"secret text");
        for (page, status) in [("/tree/2", 404), ("/change/0", 404), ("/go?to=//evil/0", 400)] {
            assert_eq!(ask(page, cookie, &[]).status, status, "{page}");
        }

        let changes = json!([{"path": "b", "text": ""}]);
        let land = json!({"change_id": "x", "base": 1, "message": "", "changes": changes});
        let (land, sealed) = (land.to_string(), cookie.split_once('=').unwrap().1);
        assert_eq!(ask("/v1/land", cookie, &["--json", &land]).status, 401);
        assert_eq!(ask("/v1/head", cookie, &[]).status, 401);
        assert_eq!(ask("/sign-in", cookie, &["--request", "POST"]).status, 401);
        let as_token = ["--json", &land, "--oauth2-bearer", sealed];
        assert_eq!(cluster.curl(node, "/v1/land", &as_token).status, 401);
    }

    let welcome = cluster.run("up --detach --dir cluster").ok();
    let printed = welcome.split_once("#token=").unwrap().1.lines().next().unwrap();
    let land = ["--json", "{}", "--oauth2-bearer", printed];
    assert_eq!(cluster.curl("cache-1", "/v1/land", &land).status, 403);
}

#[test]
fn a_folders_history_goes_on_under_another_name_only_where_it_was_renamed() {
    let cluster = Cluster::small();
    cluster.land("Begin", &[("old/a", "a"), ("misc/m", "m"), ("misc/n", "n")]);
    cluster.run("checkout work").ok();
    let moves = "mv old new; trunkline land -m Rename; mv misc/m new; trunkline land -m Gather";
    cluster.shell(&format!("cd work; {moves}")).ok();
    let page = String::from_utf8(cluster.get("cache-1", "/log/3/new").body).unwrap();
    assert!(["Gather", "Rename", "Older, as old"].iter().all(|it| page.contains(it)), "{page}");
}

#[test]
fn a_rename_onto_an_existing_file_shows_what_it_replaced() {
    let cluster = Cluster::small();
    cluster.land("Begin", &[("decoy", "planted"), ("victim", "original")]);
    let path = |name: &str| RepoPath::new(name).unwrap();
    let written = Change::write(path("victim"), pack_content(b"planted", Mode::File).0);
    let renamed = Change { copied_from: Some(path("decoy")), ..written };
    let changeset = NewChangeset {
        change_id: ChangeId::new("hidden").unwrap(),
        message: String::new(),
        authorship: None,
        changes: Changes::new(vec![Change::delete(path("decoy")), renamed]).unwrap(),
        git_commit: None,
    };
    let manifest = cluster.manifest();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
        client.stage().land(Seq(1), vec![changeset]).await.unwrap();
    });
    for page in ["/change/2", "/change/2/victim"] {
        let page = String::from_utf8(cluster.get("cache-1", page).body).unwrap();
        assert!(page.contains("original") && !page.contains("The same contents."), "{page}");
    }
}
