//! Nobody gets in who does not belong, on any node.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::json;
use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, FileEntry, Mode, Seq, Timestamp, pack_content};
use trunkline_protocol::{Authorship, ErrorCode, LandRequest, NewChangeset, PackedObject};

use crate::harness::{Cluster, Sandbox, needs, note, wait_until};
use crate::http_api::watch;

const NODES: [&str; 2] = ["replica-1", "cache-1"];

fn create_token(cluster: &Cluster, flags: &str) -> String {
    cluster.run(&format!("token create --json {flags}")).json()["token"].as_str().unwrap().into()
}

fn read_status(cluster: &Cluster, node: &str, token: &str) -> u16 {
    cluster.curl(node, "/v1/tree/0/", &["--oauth2-bearer", token]).status
}

/// Lands one file on trunk 0.
fn land_status(cluster: &Cluster, node: &str, token: &str, path: &str) -> u16 {
    let changes = json!([{"path": path, "text": ""}]);
    let body = json!({"change_id": path, "base": 0, "changes": changes});
    cluster.curl(node, "/v1/land", &["--oauth2-bearer", token, "--json", &body.to_string()]).status
}

#[test]
fn every_route_refuses_a_missing_forged_foreign_or_expired_token() {
    let (cluster, other) = (Cluster::small(), Cluster::small());
    let brief = create_token(&cluster, "--name brief --role admin --expires-in 1s");
    let (admin, reader) =
        (cluster.manifest().token, create_token(&cluster, "--name r --role read"));
    let forged =
        format!("{}.{}", admin.rsplit_once('.').unwrap().0, reader.rsplit_once('.').unwrap().1);
    wait_until("the token expires", || read_status(&cluster, "cache-1", &brief) == 401);

    let reads = "head file/0/a tree/0/ changeset/1 change/a watch status".split(' ');
    let calls = "status head view manifest objects feed log revisions blame changes find-change \
                 upload land admin";
    let routes = (reads.map(|route| ("GET", format!("/v1/{route}"))))
        .chain(calls.split(' ').map(|call| ("POST", format!("/rpc/{call}"))))
        .chain([("POST", "/v1/land".into())]);
    let bearers = ["nonsense", &forged, &brief, &other.manifest().token]
        .map(|token| format!(" Bearer {token}"));
    for (method, route) in routes {
        for (value, node) in bearers.iter().chain([&String::new()]).zip(NODES.iter().cycle()) {
            let answer =
                cluster.curl(node, &route, &["-X", method, &format!("-HAuthorization:{value}")]);
            assert_eq!((answer.status, &answer.json()["error"]), (401, &json!("unauthenticated")));
        }
    }
    let logs = cluster.shell("cat cluster/*/node.log").ok();
    assert!(logs.contains("listening") && !logs.contains("tl1."));
}

#[test]
fn roles_and_paths_bind_and_the_token_names_the_author() {
    let cluster = Cluster::small();
    let reader = create_token(&cluster, "--name reader --role read");
    let ada = create_token(&cluster, "--name ada --role land --path src --path docs/");
    for node in NODES {
        assert_eq!([&reader, &ada].map(|token| read_status(&cluster, node, token)), [200; 2]);
        assert_eq!(land_status(&cluster, node, &reader, "src/a"), 403);
        for (path, status) in [("src/a", 200), ("docs/a", 200), ("src2/a", 403), ("a", 403)] {
            assert_eq!(land_status(&cluster, node, &ada, path), status, "{path}");
        }
    }
    assert_eq!(cluster.get("cache-1", "/v1/changeset/1").json()["author"], "ada");
    for command in ["create --name eve --role admin", "revoke reader"] {
        let refusal = cluster.run(&format!("token {command} --json --token {ada}")).error_json(1);
        assert_eq!(refusal["error"], "forbidden");
    }
}

#[test]
fn revoking_binds_lands_at_once_then_reads_and_open_watches() {
    let cluster = Cluster::start();
    let nodes: Vec<_> = cluster.manifest().nodes.into_iter().map(|node| node.name).collect();
    let token = create_token(&cluster, "--name ada --role land");
    cluster.land("first", &[]);
    let watches: Vec<_> = nodes.iter().map(|node| watch(&cluster, node, &token, 1)).collect();
    watches.iter().for_each(|watch| assert!(watch.next_line().starts_with("data")));

    cluster.run("token revoke ada").ok();
    nodes.iter().for_each(|node| assert_eq!(land_status(&cluster, node, &token, "a"), 401));
    watches.iter().for_each(|watch| assert_eq!(watch.next_line(), "ended"));
    let successor = create_token(&cluster, "--name ada --role land");
    for node in &nodes {
        assert_eq!(
            [&token, &successor].map(|token| read_status(&cluster, node, token)),
            [401, 200]
        );
    }
}

/// It prints how long that took, counted from the start of the command.
#[test]
fn under_load_revoking_ends_reads_and_watches_on_every_node() {
    let cluster = &Cluster::with("--regions 2");
    let nodes: Vec<_> = cluster.manifest().nodes.into_iter().map(|node| node.name).collect();
    cluster.under_load(|load| {
        for round in 1..=5 {
            let (token, (seq, files)) =
                (&create_token(cluster, "--name ada --role read"), load.files());
            let (path, text) = files.first_key_value().unwrap();
            let read = |node: &str| {
                let answer = cluster.curl(
                    node,
                    &format!("/v1/file/{seq}/{path}"),
                    &["--oauth2-bearer", token],
                );
                assert!(
                    [401, 503].contains(&answer.status) || answer.body == text.as_bytes(),
                    "{answer:?}"
                );
                answer.status
            };
            let may_read = |node: &str| read(node) != 401;
            assert!(nodes.iter().all(|node| may_read(node)));
            let watches: Vec<_> =
                nodes.iter().map(|node| watch(cluster, node, token, seq.0)).collect();
            watches.iter().for_each(|watch| assert!(watch.next_line().starts_with("data")));
            let began = Instant::now();
            // Each check judges a request or a land that began after the promised time. So a slow
            // client or a slow answer cannot make it fail.
            let (deadline, last_in_time) = (OnceLock::new(), OnceLock::new());
            std::thread::scope(|scope| {
                let (deadline, last_in_time) = (&deadline, &last_in_time);
                for (node, watch) in nodes.iter().zip(watches) {
                    let say = move |what| {
                        note(format!(
                            "round {round} {node} {what} {} ms",
                            began.elapsed().as_millis()
                        ))
                    };
                    scope.spawn(move || {
                        wait_until("reads are refused", || {
                            let is_late = deadline.get().is_some_and(|it| Instant::now() > *it);
                            let status = read(node);
                            assert!(!is_late || status != 200, "{node} serves a late read");
                            status == 401
                        });
                        say("read");
                    });
                    scope.spawn(move || {
                        let lines = std::iter::repeat_with(|| watch.next_line());
                        for (next, line) in (seq.0 + 1..).zip(lines.take_while(|it| it != "ended"))
                        {
                            assert_eq!(line, format!("data: {{\"seq\":{next}"));
                            if deadline.get().is_some_and(|it| Instant::now() > *it) {
                                let head =
                                    || cluster.run("head --json").json()["seq"].as_u64().unwrap();
                                assert!(
                                    next <= *last_in_time.get_or_init(head),
                                    "the watch at {node} shows a late land"
                                );
                            }
                        }
                        say("watch");
                    });
                }
                cluster.run("token revoke ada").ok();
                deadline.get_or_init(|| Instant::now() + Duration::from_secs(5));
            });
            load.wait_for_progress();
            assert!(!nodes.iter().any(|node| may_read(node)));
        }
    });
}

#[tokio::test]
async fn a_writer_cannot_pass_off_false_contents_or_authors() {
    let cluster = Cluster::small();
    let token = create_token(&cluster, "--name ada --role land");
    let client = Client::new(Config::new(&cluster.manifest().url, &token)).unwrap();
    let land = |file: FileEntry, objects: Vec<PackedObject>, authorship| {
        let changes = Changes::new(vec![Change::write("a".parse().unwrap(), file)]).unwrap();
        let change_id = ChangeId::new("id").unwrap();
        let stack = vec![NewChangeset {
            change_id,
            message: String::new(),
            authorship,
            changes,
            git_commit: None,
        }];
        client.land(LandRequest {
            base: Seq::ZERO,
            base_id: None,
            stack,
            objects,
            ..Default::default()
        })
    };
    let (file, mut objects) = pack_content(b"the real thing", Mode::File);
    let real = PackedObject::from(objects.remove(0));
    let zeros = pack_content(&[0; 1 << 20], Mode::File).1[0].packed().clone();
    let (header, megabyte) = (&real.packed[..5], &zeros[5..]);
    let bomb = [&[1, 255, 255, 255, 255], &megabyte.repeat(4095)[..]].concat();
    for packed in [zeros.to_vec(), bomb, [header, megabyte].concat(), header.to_vec(), Vec::new()] {
        let fake = vec![PackedObject { id: real.id, packed: packed.into() }];
        assert_eq!(client.upload(fake.clone()).await.unwrap_err().code, ErrorCode::Invalid);
        assert_eq!(land(file, fake, None).await.unwrap_err().code, ErrorCode::Invalid);
    }
    assert_eq!(land(file, Vec::new(), None).await.unwrap_err().code, ErrorCode::Invalid);
    let wrong_size = land(FileEntry { size: 3, ..file }, vec![real.clone()], None);
    assert_eq!(wrong_size.await.unwrap_err().code, ErrorCode::Invalid);
    let someone =
        Some(Authorship { author: "grace".into(), time: Timestamp(0), merged_commits: None });
    assert_eq!(
        land(file, vec![real.clone()], someone).await.unwrap_err().code,
        ErrorCode::Forbidden
    );

    client.upload(vec![real]).await.unwrap();
    assert_eq!(land(file, Vec::new(), None).await, Ok(Seq(1)));
    let read: Vec<_> = client.read_file(file).try_collect().await.unwrap();
    assert_eq!(read.concat(), b"the real thing");
}

/// A reader that heard "revoked" would give up, and a writer would take it for a verdict.
#[test]
fn a_cache_whose_own_token_is_revoked_does_not_blame_its_callers() {
    let cluster = Cluster::small();
    let land = json!({"change_id": "first", "base": 0, "changes": []});
    assert_eq!(cluster.post("cache-1", "/v1/land", &land).status, 200);
    cluster.run("token revoke cache:cache-1").ok();
    assert_eq!(cluster.get("cache-1", "/v1/head?fresh=true").status, 503);
    wait_until("the cache stops serving", || cluster.get("cache-1", "/healthz").status == 503);
    assert_eq!(cluster.get("cache-1", "/v1/change/unknown").status, 503);
    assert_eq!(cluster.post("cache-1", "/v1/land", &land).status, 503);
}

#[test]
fn a_node_whose_own_token_is_revoked_serves_no_reader_that_is_revoked_later() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 1");
    let reader = create_token(&cluster, "--name leaver --role read");
    let revoke = |name: &str| {
        cluster.run(&format!("token revoke {name} --url {}", cluster.node("replica-1").url)).ok()
    };
    let tokens = cluster.manifest().nodes.into_iter().rev().filter(|node| node.role != "replica");
    for node in tokens {
        wait_until("the node serves", || read_status(&cluster, &node.name, &reader) == 200);
        revoke(&format!("{}:{}", node.role, node.name));
        wait_until("the node stops serving", || read_status(&cluster, &node.name, &reader) == 503);
        assert_eq!(cluster.get(&node.name, "/healthz").status, 503);
    }
    revoke("leaver");
    assert_eq!(read_status(&cluster, "cache-1", &reader), 503);
}

#[test]
fn nodes_without_a_majority_learn_of_a_revocation_from_the_blob_store_and_serve_other_tokens() {
    let cluster = Cluster::with("--regions 2 --caches 1");
    let [thief, ada] =
        ["thief", "ada"].map(|name| create_token(&cluster, &format!("--name {name} --role read")));
    let trunk = cluster.run("token print --json").json()["trunk"].as_str().unwrap().to_owned();
    let nodes = [vec!["replica-1".into()], cluster.names("cache")].concat();
    nodes.iter().for_each(|node| assert_eq!(read_status(&cluster, node, &thief), 200));
    cluster.stop("replica-2", Signal::KILL);
    cluster.stop("replica-3", Signal::KILL);
    // This is all that the other nodes would see of a revocation by a majority out of their reach.
    cluster.write("copy", "thief");
    let folder = format!("cluster/blobs/revocations/{trunk}");
    cluster.shell(&format!("mkdir -p {folder} && mv copy {folder}/1000")).ok();
    for node in &nodes {
        wait_until("the token is refused", || read_status(&cluster, node, &thief) == 401);
        wait_until("another token is served", || read_status(&cluster, node, &ada) == 200);
    }
}

#[test]
fn a_revocation_returns_only_once_every_node_refuses_the_token() {
    let cluster = Cluster::with("--caches 2");
    cluster.signal("cache-2", Signal::STOP);
    let first = format!("token revoke nobody --no-wait --url {}", cluster.node("replica-1").url);
    assert!(
        cluster.run(&first).to_string().contains("cache:cache-2"),
        "a new cache counts at once"
    );
    cluster.signal("cache-2", Signal::CONT);
    let [ada, bob] =
        ["ada", "bob"].map(|name| create_token(&cluster, &format!("--name {name} --role read")));
    let nodes = [cluster.names("replica"), cluster.names("cache")].concat();
    cluster.run("token revoke ada").ok();
    nodes.iter().for_each(|node| assert_eq!(read_status(&cluster, node, &ada), 401, "{node}"));

    let revoke = format!("token revoke bob --url {}", cluster.node("replica-1").url);
    let is_named =
        || cluster.run(&format!("{revoke} --no-wait")).to_string().contains("cache:cache-2");
    wait_until("the cache has confirmed", || !is_named());
    cluster.signal("cache-2", Signal::STOP);
    assert!(is_named());
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| cluster.shell(&format!("trunkline {revoke} 2>note")).ok());
        wait_until("the command waits", || {
            std::fs::read_to_string(cluster.path("note")).is_ok_and(|note| note.contains("cache-2"))
        });
        assert!(is_named() && !waiting.is_finished());
        cluster.signal("cache-2", Signal::CONT);
    });
    assert_eq!(read_status(&cluster, "cache-2", &bob), 401);
}

#[test]
fn a_revocation_that_a_node_has_not_confirmed_exits_with_75_and_names_the_node() {
    let cluster = Cluster::with("--replicas 1 --caches 2");
    cluster.stop("cache-2", Signal::KILL);
    let revoke = |whom: &str| {
        cluster.run(&format!("token revoke {whom} --json --url {}", cluster.node("replica-1").url))
    };
    let (_, serial) = cluster.created_token("--name bob --role read");
    std::thread::scope(|scope| {
        for whom in ["ada".into(), format!("--serial {serial}")] {
            scope.spawn(move || {
                assert_eq!(revoke(&whom).error_json(75)["unconfirmed"], json!(["cache:cache-2"]))
            });
        }
    });
    revoke("cache:cache-2").ok();
    revoke("ada").ok();
}

#[test]
fn a_revocation_outlasts_a_restart_of_everything_and_the_loss_of_every_disk() {
    let cluster = Cluster::with("--caches 1");
    let nodes = [cluster.names("replica"), cluster.names("cache")].concat();
    let token = create_token(&cluster, "--name ada --role land");
    cluster.run("token revoke ada").ok();
    let expect_refusal = |node: &str| {
        wait_until("the node is ready", || cluster.get(node, "/healthz").status == 200);
        let statuses =
            [read_status(&cluster, node, &token), land_status(&cluster, node, &token, "a")];
        assert_eq!(statuses, [401; 2], "{node}");
    };
    nodes.iter().for_each(|node| cluster.stop(node, Signal::KILL));
    cluster.restart();
    nodes.iter().for_each(|node| expect_refusal(node));
    for node in &nodes {
        cluster.wipe(node);
        cluster.restart();
        expect_refusal(node);
    }
}

#[test]
fn another_user_of_the_machine_gets_nothing_from_a_node_cache() {
    if !needs::root() || !needs::programs(&["setpriv"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Add", &[("secret", "the formula")]);
    cluster.shell("chmod 755 . && trunkline checkout job && trunkline release job").ok();
    let as_nobody = |script: &str| {
        let mut command = cluster.command("setpriv");
        command.args(["--reuid=65534", "--regid=65534", "--clear-groups", "sh", "-c", script]);
        cluster.finish(&mut command).stdout()
    };
    assert_eq!(as_nobody("ls -d cache"), "cache\n");
    assert_eq!(as_nobody("find cache ! -type d -readable -size +0"), "");

    // Nor through a socket that was opened up. To its owner it says that this is no request.
    cluster.shell("chmod a+rwx cache cache/node cache/node/socket").ok();
    let knock = "curl -s -m 30 --http0.9 --unix-socket cache/node/socket http://node/ | wc -c";
    assert_ne!(cluster.finish(cluster.command("sh").args(["-c", knock])).ok(), "0\n");
    assert_eq!(as_nobody(&format!("test -w cache/node/socket && {knock}")), "0\n");
}

#[test]
fn another_user_of_the_machine_reads_no_data_folder_blob_store_or_backup() {
    if !needs::root() || !needs::programs(&["setpriv"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.wait_until_stored(cluster.land("Add", &[("secret", "the formula")]));
    // As an earlier version left them.
    let reopen = "trunkline down --dir cluster; chmod 755 cluster/blobs cluster/*/data";
    cluster
        .shell(&format!("umask 022; chmod 755 .; {reopen}; trunkline up --detach --dir cluster"))
        .ok();
    cluster.shell("umask 022; trunkline cat secret; trunkline backup backup; trunkline restore backup --dir new").ok();
    let public =
        "! -name '*.toml' ! -name '*.pem' ! -name public.key ! -name '*.pid' ! -name '*lock'";
    let find = format!("find cluster backup new -type f -readable -size +0 {public}");
    let as_nobody = format!("setpriv --reuid=65534 --regid=65534 --clear-groups {find} || true");
    assert_eq!(cluster.shell(&as_nobody).ok(), "");
}

#[test]
fn a_cache_folder_that_another_user_prepared_is_refused_and_its_symlinks_are_not_followed() {
    if !needs::root() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Add", &[("file", "text")]);
    let head = cluster.shell("trunkline head > /dev/null; ls cache/heads").ok();
    let plant = format!(
        "mkdir -m 755 victim; echo precious > victim/file; mkdir -p planted/heads
        ln -s $PWD/victim/file planted/heads/{}; ln -s $PWD/victim planted/node
        mkdir above; ln -s $PWD/victim above/cache; chown -hR 65534 planted above",
        head.trim()
    );
    cluster.shell(&plant).ok();
    for folder in ["planted", "above/cache"] {
        for command in ["head", "checkout job", "daemon stop"] {
            let run = cluster.run(&format!("{command} --cache-dir {folder}"));
            assert!(run.code() != 0 && run.to_string().contains("another user"), "{run}");
        }
    }
    let victim = cluster.shell("stat -c %a victim; ls victim; cat victim/file");
    assert_eq!(victim.ok(), "755\nfile\nprecious\n");
}

#[test]
fn no_log_holds_a_secret_however_much_it_is_asked_to_say() {
    let mut sandbox = Sandbox::new();
    sandbox.set_variable("TRUNKLINE_LOG", "trace");
    let cluster = Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1 --tls");
    let token = create_token(&cluster, "--name ada --role land");
    for node in NODES {
        assert_eq!(land_status(&cluster, node, &token, node), 200);
        assert_eq!(read_status(&cluster, node, &format!("{token}x")), 401);
    }
    cluster.run(&format!("checkout job --token {token}")).ok();
    cluster.expect_no_secret_in_logs(&[&token]);
}

#[test]
fn the_peer_port_answers_only_a_replicas_certificate() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --tls");
    let config: toml::Table = cluster.read("cluster/replica-1/node.toml").parse().unwrap();
    let address = config["peer_listen"].as_str().unwrap();
    // A link that is accepted ends without an alert, since this is no greeting of a replica.
    let is_turned_away = |identity: &str| {
        let knock = format!(
            "echo hello | openssl s_client -ign_eof -tls1_3 -connect {address} {identity} 2>&1 || true"
        );
        let said = cluster.shell(&knock).stdout();
        assert!(said.contains("BEGIN CERTIFICATE"), "{said}");
        said.contains("SSL alert number")
    };
    let of = |node| format!("-cert cluster/{node}/node.pem -key cluster/{node}/node.key");
    if needs::programs(&["openssl"]) {
        let identities = [String::new(), of("cache-1"), of("replica-1")];
        assert_eq!(identities.map(|identity| is_turned_away(&identity)), [true, true, false]);
    }
}

#[test]
fn a_cache_checks_tokens_that_it_has_never_seen_with_no_replica_to_ask() {
    let cluster = Cluster::small();
    let [good, revoked] = ["good", "revoked"]
        .map(|name| create_token(&cluster, &format!("--name {name} --role read")));
    cluster.run("token revoke revoked").ok();
    // The feed brings a revocation before any later land.
    let path = format!("/v1/changeset/{}", cluster.land("Later", &[]));
    let watch = watch(&cluster, "cache-1", &cluster.manifest().token, 1);
    assert!(watch.next_line().starts_with("data"));
    cluster.stop("replica-1", Signal::KILL);
    let status =
        |token: &String| cluster.curl("cache-1", &path, &["--oauth2-bearer", token]).status;
    assert_eq!([&good, &revoked].map(status), [200, 401]);
}

#[test]
fn the_list_of_tokens_says_which_tokens_it_leaves_out() {
    let cluster = Cluster::small();
    let note = cluster.run("token list --json").json()["note"].as_str().unwrap().to_owned();
    assert!(note.contains("before the cluster reached feature level 2"), "{note}");
    assert!(cluster.run("token list").to_string().contains(&note));
}

#[test]
fn tokens_are_listed_until_they_expire_and_never_shown_again() {
    let cluster = Cluster::with("--replicas 3 --caches 1");
    let create = |flags: &str| cluster.run(&format!("token create {flags}")).ok().trim().to_owned();
    let team = create("--name team --role admin --path team");
    create(&format!("--name bot --role land --path team/a --path team/b --token {team}"));
    let reader = create("--name ada --role read");
    cluster.run("token revoke ada").ok();
    create("--name ada --role land");
    create("--name brief --role read --expires-in 2s");
    crate::harness::wait_until("a token has expired", || {
        !cluster.run("token list").ok().contains("brief")
    });
    let note = cluster.run("token list --json").json()["note"].as_str().unwrap().to_owned();
    let list = |flags: &str| {
        let run = cluster.run(&format!("token list {flags}"));
        let text = run.ok();
        assert_eq!(run.to_string(), format!("{text}[stderr]\n{note}\n"));
        regex::Regex::new(r"\d{4}-.{11}")
            .unwrap()
            .replace_all(&text, "YYYY-MM-DD hh:mm")
            .into_owned()
    };
    insta::assert_snapshot!(list(""), @"
    NAME  SERIAL  ROLE   CREATED BY  EXPIRES           PATHS
    ada   3       read   admin       revoked
    ada   5       land   admin       YYYY-MM-DD hh:mm
    bot   2       land   team        YYYY-MM-DD hh:mm  team/a, team/b
    team  1       admin  admin       YYYY-MM-DD hh:mm  team
    ");
    insta::assert_snapshot!(list(&format!("--token {team}")), @"
    NAME  SERIAL  ROLE  CREATED BY  EXPIRES           PATHS
    bot   2       land  team        YYYY-MM-DD hh:mm  team/a, team/b
    ");
    assert_eq!(cluster.run(&format!("token list --token {reader}")).code(), 1);

    cluster.run("token revoke team").ok();
    cluster.shell("seq 300 | xargs -P 8 -I N trunkline token create --name job-N --role read").ok();
    let listed = cluster.run("token list --json").json();
    assert_eq!(listed["tokens"].as_array().unwrap().len(), 304);
    let bot = &listed["tokens"][2];
    assert_eq!(bot["paths"], serde_json::json!(["team/a", "team/b"]));
    assert!(bot["revoked"] == true && bot["created_by"] == "team", "{bot}");
    assert!(!listed.to_string().contains(&team));
}

#[test]
fn revoking_a_name_that_no_token_has_says_so() {
    let cluster = Cluster::small();
    // Tokens are listed from the same feature level on as drafts are taken.
    crate::review::Person::admin(&cluster).save("any", &[]);
    create_token(&cluster, "--name ada --role land");
    let answer = cluster.run("token revoke Ada").ok();
    assert!(answer.contains("No listed token") && answer.contains("\"ada\""), "{answer}");
    assert_eq!(cluster.run("token revoke ADA --json").json()["token_count"], 0);
    assert_eq!(cluster.run("token revoke ada").ok(), "Revoked 1 token of ada.\n");
}

#[test]
fn a_token_in_the_settings_file_beats_that_of_the_local_cluster() {
    let cluster = Cluster::small();
    let token = create_token(&cluster, "--name agent --role read");
    cluster.write("agent.toml", format!("token = '{token}'"));
    cluster.write("shared.toml", "daemon = 'socket'");
    cluster
        .shell("mkdir -p ~/.local/share/trunkline; ln -s $PWD/cluster ~/.local/share/trunkline")
        .ok();
    let with_file = |file: &str, arguments: &str| {
        let mut command = cluster.trunkline(arguments);
        command.env_remove("TRUNKLINE_URL").env_remove("TRUNKLINE_TOKEN");
        cluster.finish(command.env("TRUNKLINE_CONFIG", cluster.path(file)))
    };
    let refusal = with_file("agent.toml", "token create --name more --role admin --json");
    assert_eq!(refusal.error_json(1)["error"], "forbidden");
    // A shared node cache may serve any cluster, so it must not be sent the local admin token.
    with_file("shared.toml", "token print --json").error_json(2);
}

/// Runs a Python program as the user `nobody`.
fn python_as_nobody(cluster: &Cluster, program: &str) -> std::process::Command {
    let mut command = cluster.command("setpriv");
    command.args(["--reuid=65534", "--regid=65534", "--clear-groups", "/usr/bin/python3", "-uc"]);
    command.arg(program).current_dir("/");
    command
}

#[test]
fn without_tls_replicas_neither_answer_nor_call_another_user_of_the_machine() {
    if !needs::root() || !needs::programs(&["setpriv", "/usr/bin/python3"]) {
        return;
    }
    let cluster = Cluster::with("--caches 0 --git-gateways 0");
    let peer_port = |name: &str| {
        let config = cluster.read(&format!("cluster/{name}/node.toml"));
        let config: toml::Table = config.parse().unwrap();
        config["peer_listen"].as_str().unwrap().rsplit_once(':').unwrap().1.to_owned()
    };
    // A replica's own greeting, which its peers accept from this user.
    cluster.stop("replica-3", Signal::TERM);
    let port = peer_port("replica-3");
    let listener = std::net::TcpListener::bind(format!("127.0.0.1:{port}")).unwrap();
    let mut greeting = vec![0; 4096];
    let length = std::io::Read::read(&mut listener.accept().unwrap().0, &mut greeting).unwrap();
    drop(listener);
    let greet = format!(
        "import socket
link = socket.create_connection(('127.0.0.1', {}))
try: link.sendall(bytes({:?})); print(bool(link.recv(1)))
except ConnectionError: print(False)",
        peer_port("replica-1"),
        &greeting[..length]
    );
    assert_eq!(
        cluster.finish(cluster.command("/usr/bin/python3").args(["-c", &greet])).ok(),
        "True\n"
    );
    assert_eq!(cluster.finish(&mut python_as_nobody(&cluster, &greet)).ok(), "False\n");

    let impersonate = format!(
        "import socket
print(socket.create_server(('127.0.0.1', {port})).accept()[0].recv(1))"
    );
    let impostor = crate::harness::Running::start(&mut python_as_nobody(&cluster, &impersonate));
    assert_eq!(impostor.next_line(), "b''");
}
