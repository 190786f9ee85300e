//! The gateway as a node: tokens, TLS, its folder, and adding it to a cluster.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;

use super::{expect_refusal, for_git, small_cluster};
use crate::harness::{Cluster, needs, wait_until};

#[test]
fn the_clone_command_that_up_prints_works_over_tls() {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1 --tls"));
    cluster.land("Start", &[("a", "text")]);
    let welcome = cluster.run("up --detach --dir cluster").ok();
    let command = welcome.lines().find(|line| line.contains("git clone")).unwrap();
    assert!(!command.contains("tl1."), "{command}");
    cluster
        .shell(&format!(
            "unset GIT_SSL_CAINFO; {command}; cd trunk; echo x > a; git commit -qam Edit; git push"
        ))
        .ok();
    let url = cluster.shell("git -C trunk remote get-url origin").ok();
    assert!(url.starts_with("https://") && url == cluster.run("git-url").ok(), "{url}");
    assert_eq!(cluster.cat("a"), "x\n");
    assert_eq!(cluster.get("git-1", "/v1/status").json()["role"], "git");
    assert_eq!(cluster.metric("git-1", r#"trunkline_git_pushes_total{verdict="accepted"}"#), 1);
}

#[test]
fn a_token_is_needed_and_its_role_paths_and_revocation_apply() {
    let cluster = small_cluster();
    cluster.clone_app();
    let view = |token: &str| format!("{}/trunk.git:/app.git", cluster.git_url("git-1", token));
    expect_refusal(
        cluster.shell(&format!("git ls-remote {}", view("wrong"))),
        "the token is malformed",
    );
    assert_eq!(cluster.curl("git-1", "/trunk.git/info/refs", &["--oauth2-bearer", ""]).status, 401);

    let reader = view(&cluster.new_token("--name reader --role read"));
    let limited = view(&cluster.new_token("--name limited --role land --path app/a"));
    cluster.in_app("save a mine; save b mine").ok();
    expect_refusal(cluster.in_app(&format!("git push {reader} main")), "this token may only read");
    expect_refusal(
        cluster.in_app(&format!("git push {limited} main")),
        "may not land in \"app/b\"",
    );
    assert_eq!(cluster.head_seq(), 1);
    cluster.in_app(&format!("git push {limited} HEAD~1:refs/heads/main")).ok();
    assert_eq!(cluster.show(2)["landed_by"], "limited");

    cluster.shell(&format!("git ls-remote {reader}; trunkline token revoke reader")).ok();
    // Asking for the capabilities involves no other node, so the gateway itself must refuse it.
    let ask = format!(
        "curl -sf -H 'Git-Protocol: version=2' '{reader}/info/refs?service=git-upload-pack'"
    );
    wait_until("the gateway refuses the token", || cluster.shell(&ask).code() != 0);
    expect_refusal(cluster.shell(&format!("git ls-remote {reader}")), "the token has been revoked");
}

#[test]
fn a_partial_clone_goes_on_after_the_gateways_folder_is_deleted_or_damaged() {
    let cluster = small_cluster();
    cluster.land_numbered(0..30);
    cluster.shell("git clone -q --filter=blob:none --sparse $GIT/trunk.git").ok();
    std::fs::remove_dir_all(cluster.node("git-1").data_dir).unwrap();
    wait_until("the gateway has a new database", || {
        cluster.path("cluster/git-1/data/git").exists()
            && cluster.get("git-1", "/healthz").status == 200
    });
    wait_until("a blob is fetched", || {
        cluster.shell("git -C trunk sparse-checkout add folder-1").code() == 0
    });

    cluster.stop("git-1", Signal::TERM);
    cluster.shell("find cluster/git-1/data -type f -exec shred -n 1 -s 4096 {} +").ok();
    cluster.restart();
    let files =
        "cd trunk; git sparse-checkout add folder-2; git fsck --strict; ls folder-* | grep -c file";
    assert_eq!(cluster.shell(files).ok(), "6\n");
}

#[test]
fn a_gateway_forgets_lands_that_the_cluster_has_lost() {
    let cluster = small_cluster();
    cluster.land("Kept", &[("app/a", "kept")]);
    cluster.stop("replica-1", Signal::TERM);
    cluster.shell("cp -a cluster/replica-1/data older; cp -a cluster/blobs/positions .").ok();
    // With the blob store's records of that time, the replica does not notice that its disk is older.
    let go_back = "cp -a older cluster/replica-1/data; rm -rf cache cluster/blobs/positions
                   cp -a positions cluster/blobs";
    let log = "rm -rf app; git clone -q $GIT/trunk.git:/app.git; git -C app log --format=%s";
    for is_running_meanwhile in [true, false] {
        cluster.restart();
        cluster.land("Lost", &[("app/a", "lost")]);
        assert!(cluster.shell(log).ok().starts_with("Lost"));
        if !is_running_meanwhile {
            cluster.stop("git-1", Signal::TERM);
        }
        cluster.wipe("replica-1");
        cluster.stop("cache-1", Signal::TERM);
        cluster.shell(go_back).ok();
        cluster.restart();
        cluster.land("New", &[("app/a", "new")]);
        let mut shown = String::new();
        wait_until("the gateway answers", || {
            shown = cluster.shell(log).stdout();
            !shown.is_empty()
        });
        assert_eq!(shown, "New\nKept\n");
        cluster.wipe("replica-1");
        cluster.stop("cache-1", Signal::TERM);
        cluster.wipe("git-1");
        cluster.shell(go_back).ok();
    }
}

#[test]
fn a_gateway_is_added_to_a_cluster_that_has_none_and_removed_again() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 0");
    cluster.land("Start", &[("a", "text")]);
    cluster
        .run(&format!("cluster add-git-gateway git-1 --port {} --dir cluster", cluster.port(9)))
        .ok();
    let cluster = for_git(cluster);
    assert_eq!(cluster.shell("git clone -q $GIT/trunk.git; cat trunk/a").ok(), "text");
    assert_eq!(cluster.run("cluster status --json").json()["nodes"][2]["role"], "git");
    cluster.run("cluster remove-git-gateway git-1 --dir cluster").ok();
    assert_eq!(cluster.run("cluster status --json").json()["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn watches_that_nobody_reads_take_bounded_memory_and_hold_up_no_other_token() {
    let cluster = small_cluster();
    cluster.clone_app();
    let request = format!(
        "GET /v1/watch?from=1 HTTP/1.1\r\nHost: git\r\nAuthorization: Bearer {}\r\n\r\n",
        cluster.new_token("--name greedy --role read")
    );
    for _ in 0..20 {
        cluster.land(&"x".repeat(1_000_000), &[]);
    }
    // The gateway passes each watch to the cache. The events that nobody reads pile up in the
    // gateway's connection to that cache.
    let stall = |_| {
        let mut socket = TcpStream::connect(&cluster.node("git-1").url["http://".len()..]).unwrap();
        socket.write_all(request.as_bytes()).unwrap();
        // Watches that start together would exceed the token's memory at the cache, and end.
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        let _ = socket.read_exact(&mut [0; 4096]);
        socket
    };
    let _stalled = Vec::from_iter((0..150).map(stall));
    let mut before = 0;
    wait_until("the watches have filled their buffers", || {
        std::thread::sleep(Duration::from_millis(500));
        let peak = cluster.metric("git-1", "process_peak_resident_bytes");
        std::mem::replace(&mut before, peak) == peak
    });
    cluster.land("New", &[("app/a", "new")]);
    assert_eq!(cluster.in_app("git pull -q; cat a").ok(), "new");
    assert!(before < 512 << 20, "the gateway took {before} bytes");
}

#[test]
fn many_folders_that_one_token_asks_for_at_once_take_bounded_memory() {
    const FOLDERS: usize = 80;
    let cluster = small_cluster();
    // Every land belongs to each of the nested folders.
    let file = format!("{}file", "a/".repeat(FOLDERS));
    for number in 0..8 {
        cluster.land(&"x".repeat(1_000_000), &[(&file, &number.to_string())]);
    }
    let url = cluster.git_url("git-1", &cluster.new_token("--name greedy --role read"));
    let ask = |depth| {
        let folder = vec!["a"; depth].join("/");
        format!("-o /dev/null '{url}/trunk.git:/{folder}.git/info/refs?service=git-upload-pack' ")
    };
    let requests = String::from_iter((1..=FOLDERS).map(ask));
    let flags = format!("-s --parallel --parallel-immediate --parallel-max {FOLDERS}");
    let statuses = cluster.shell(&format!("curl {flags} -w '%{{http_code}} ' {requests}")).ok();
    let peak = cluster.metric("git-1", "process_peak_resident_bytes");
    assert!(peak < 640 << 20, "the gateway took {peak} bytes");
    assert_eq!(statuses, "200 ".repeat(FOLDERS));
}

#[test]
fn a_clone_from_before_a_restore_is_refused_and_keeps_its_commits() {
    let cluster = small_cluster();
    cluster.land("Start", &[("app/a", "a\n")]);
    cluster.shell("git clone -q $(trunkline git-url --with-token app); trunkline backup safe").ok();
    cluster.in_app("save work precious; git push -q").ok();
    let old_token = cluster.manifest().token;

    let cluster = crate::backups::destroy_and_restore(cluster, "safe");
    let url = cluster.in_app("git remote get-url origin").ok();
    let address = &url[url.find('@').unwrap()..url.find("/trunk.git").unwrap()];
    let url = url.replace(address, &cluster.node("git-1").url.replace("http://", "@"));
    let url = url.replace(&old_token, &cluster.manifest().token);
    cluster.in_app(&format!("git remote set-url origin {url}")).ok();
    expect_refusal(cluster.in_app("git pull --rebase"), "--no-fork-point");
    let advice = "git remote set-url origin $(trunkline git-url app); git fetch -q
        git rebase --no-fork-point origin/main; git push";
    cluster.in_app(advice).ok();
    assert_eq!(cluster.cat("app/work"), "precious\n");
}

#[test]
fn git_url_keeps_the_token_out_of_the_clone_and_each_clone_keeps_its_token() {
    let cluster = small_cluster();
    cluster.land("Start", &[("app/a", "a\n")]);
    let other = cluster.new_token("--name neil@example.com:1 --role land");
    let script = format!(
        "umask 022; export XDG_CONFIG_HOME=\"$HOME/it's mine\"; mkdir -p $HOME
        git config --global credential.useHttpPath true
        git clone -q $(trunkline git-url app --token {other}) app
        git clone -q $(trunkline git-url app) second
        for n in 1 2 3 4; do trunkline git-url > /dev/null & done; wait
        cd app; echo b > a; git commit -qam Edit; git push -q
        grep -rlF -e {other} -e $(trunkline token print) . ../second $HOME | while read -r file; do
            stat -c %a \"$file\"
        done"
    );
    assert_eq!(cluster.shell(&script).ok(), "600\n");
    assert_eq!(cluster.show(2)["author"], "neil@example.com:1");
    expect_refusal(cluster.shell("GIT_CONFIG_GLOBAL=$HOME trunkline git-url"), "--with-token");
    cluster.shell("GIT_CONFIG_GLOBAL=nothing git ls-remote $(trunkline git-url --with-token)").ok();
}

#[test]
fn a_clone_from_before_a_restore_is_refused_with_any_login() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.run("backup safe").ok();
    cluster.in_app("save work precious; git push -q").ok();
    let old_token = cluster.manifest().token;

    let cluster = crate::backups::destroy_and_restore(cluster, "safe");
    let (address, token) = (cluster.node("git-1").url, cluster.manifest().token);
    let pull = |url: String| {
        cluster.in_app(&format!("git remote set-url origin {url}/trunk.git:/app.git")).ok();
        cluster.in_app("git pull --rebase")
    };
    expect_refusal(pull(cluster.git_url("git-1", &old_token)), "--no-fork-point");
    expect_refusal(pull(cluster.git_url("git-1", &token)), "--no-fork-point");
    // The credential helper learns the present user name from a new clone, and gives it to the old one.
    let new_clone = "mkdir -p $HOME; git config --global credential.helper store
        git clone -q $(trunkline git-url --with-token app) new; git ls-remote $(trunkline git-url --no-token)";
    cluster.shell(new_clone).ok();
    expect_refusal(pull(address.clone()), "--no-fork-point");
    assert_eq!(cluster.read("app/work"), "precious\n");

    // The refusal is enough for a user who has no `trunkline` command.
    let said = pull(address.clone()).to_string();
    let path = &said[said.find("/history/").unwrap()..said.find("/trunk.git").unwrap()];
    let url = cluster.git_url("git-1", &token);
    let advice = format!(
        "git remote set-url origin {url}{path}/trunk.git:/app.git; git fetch -q
        git rebase --no-fork-point origin/main; git push"
    );
    cluster.in_app(&advice).ok();
    assert_eq!(cluster.cat("app/work"), "precious\n");
}

#[test]
fn a_clone_from_before_a_loss_of_data_is_refused_and_keeps_its_commits() {
    let mut cluster = for_git(Cluster::with("--caches 1"));
    // The level could not rise later, while the lost replicas are away.
    wait_until("the feature level has risen", || {
        cluster.run("cluster status --json").json()["feature_level"].as_u64() >= Some(5)
    });
    cluster.land("Start", &[("app/a", "a\n")]);
    cluster.shell("git clone -q $(trunkline git-url app)").ok();
    wait_until("the survivor has it", || {
        cluster.get("replica-1", "/v1/file/1/app/a").status == 200
    });
    cluster.stop("replica-1", Signal::TERM);
    cluster.in_app("save work precious").ok();
    wait_until("the commit has landed", || cluster.in_app("git push -q").code() == 0);

    cluster.lose_all_but_the_survivor();
    let cluster = for_git(cluster);
    let list_refs = "git ls-remote $(trunkline git-url app)";
    wait_until("the gateway serves again", || cluster.shell(list_refs).code() == 0);

    expect_refusal(cluster.in_app("git pull --rebase"), "--no-fork-point");
    let new_token = "git remote set-url origin $GIT/trunk.git:/app.git; git pull --rebase";
    expect_refusal(cluster.in_app(new_token), "--no-fork-point");
    let advice = "git remote set-url origin $(trunkline git-url app); git fetch -q
        git rebase --no-fork-point origin/main; git push";
    cluster.in_app(advice).ok();
    assert_eq!(cluster.get("replica-1", "/v1/file/2/app/work").status, 200);
}

#[test]
fn nested_folders_do_not_multiply_the_messages_on_the_gateways_disk() {
    const FOLDERS: usize = 40;
    let cluster = small_cluster();
    let message = cluster.shell("head -c 750000 /dev/urandom | base64 -w 0").ok();
    cluster.land(&message, &[(&format!("{}file", "a/".repeat(FOLDERS)), "text")]);
    for depth in 1..=FOLDERS {
        cluster
            .shell(&format!("git ls-remote $GIT/trunk.git:/{}.git", vec!["a"; depth].join("/")))
            .ok();
    }
    let script = "git clone -q $GIT/trunk.git:/a/a.git; git -C a log --format=%s";
    assert!(cluster.shell(script).ok().trim() == message);
    // A file may have room that nothing was written to, so only bytes that are not zero count.
    cluster.stop("git-1", Signal::TERM);
    let written =
        cluster.shell(r"find cluster/git-1/data -type f -exec cat {} + | tr -d '\0' | wc -c");
    assert!(written.ok().trim().parse::<usize>().unwrap() < 10 * message.len(), "{written}");
}

/// A fetch that is not read holds its current part, so no part may be as large as a whole tree.
#[test]
fn a_large_tree_is_sent_in_small_parts() {
    let cluster = small_cluster();
    let names = cluster.shell("head -c 3000000 /dev/urandom | basenc --base64url -w 240").ok();
    let write = |name| serde_json::json!({"path": format!("big/{name}"), "text": ""});
    cluster.land_changes("Many files", names.lines().map(write).collect());
    let script = r#"git clone -q --bare $GIT/trunk.git:/big.git; tip=$(git -C big.git rev-parse main)
        printf '0012command=fetch\n00010032want %s\n0009done\n0000' $tip > request
        curl -sf --raw --http1.1 --data-binary @request -H 'Git-Protocol: version=2' \
            -H 'Content-Type: application/x-git-upload-pack-request' \
            $GIT/trunk.git:/big.git/git-upload-pack"#;
    let response = cluster.shell(script);
    let (mut rest, mut sizes) = (&response.output.stdout[..], Vec::new());
    while let Some(end) = rest.iter().position(|byte| *byte == b'\r') {
        let size = usize::from_str_radix(str::from_utf8(&rest[..end]).unwrap(), 16).unwrap();
        sizes.push(size);
        rest = &rest[end + size + 4..];
    }
    assert!(sizes.iter().sum::<usize>() > 2 << 20, "{sizes:?}");
    assert!(sizes.iter().all(|size| *size < 1 << 20), "{sizes:?}");
}

#[test]
fn a_gateway_whose_disk_is_full_waits_for_room_and_goes_on() {
    if !needs::root() {
        return;
    }
    let cluster = small_cluster();
    cluster.stop("git-1", Signal::TERM);
    cluster.shell("mount -t tmpfs -o size=32m,mode=700 gateway cluster/git-1/data").ok();
    cluster.restart();
    cluster.clone_app();
    let pid = cluster.node("git-1").pid.unwrap();
    let message = cluster.shell("head -c 60000 /dev/urandom | base64 -w 0").ok();
    wait_until("the gateway has no room for a new database", || {
        // This also takes the room that a discarded database has left.
        cluster.shell("cat /dev/zero >> cluster/git-1/data/filler || true").ok();
        cluster.land(&format!("{} {message}", cluster.head_seq()), &[("app/a", "new")]);
        let _ = cluster.in_app("git fetch");
        cluster.read("cluster/git-1/node.log").contains("cannot keep a database")
    });
    // The discarded database may have left room once more.
    wait_until("the gateway answers with a retryable error", || {
        cluster.shell("cat /dev/zero >> cluster/git-1/data/filler || true").ok();
        cluster.land(&format!("{} {message}", cluster.head_seq()), &[("app/a", "new")]);
        let said = cluster.in_app("git fetch").to_string();
        said.contains("its disk may be full") && said.contains("503")
    });
    cluster.shell("rm cluster/git-1/data/filler").ok();
    wait_until("the gateway serves again", || cluster.in_app("git pull -q").code() == 0);
    assert_eq!(cluster.read("app/a"), "new");
    cluster.shell(&format!("kill -0 {pid}")).ok();
}

#[test]
fn a_diff_of_many_files_is_the_same_as_on_a_cache() {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1"));
    let names = Vec::from_iter((0..40).map(|number| format!("many/{number}")));
    for age in ["old", "new"] {
        let texts = Vec::from_iter(names.iter().map(|name| format!("{age} {name}\n")));
        cluster.land(age, &Vec::from_iter(names.iter().zip(&texts).map(|(a, b)| (&a[..], &b[..]))));
    }
    let token = cluster.new_token("--name script --role read");
    let diff = |node| cluster.curl(node, "/v1/diff/1/2/many", &["--oauth2-bearer", &token]);
    wait_until("the gateway knows land 2", || diff("git-1").status != 503);
    wait_until("the cache knows land 2", || diff("cache-1").status == 200);
    assert_eq!(diff("git-1").body, diff("cache-1").body);
}

#[test]
fn a_gateway_keeps_its_port_open_while_it_starts_afresh() {
    let cluster = small_cluster();
    cluster.clone_app();
    let address = cluster.node("git-1").url.replace("http://", "");
    // The gateway lets this unfinished request go on for a while before it starts again.
    let mut unfinished = TcpStream::connect(&address).unwrap();
    let request = format!(
        "POST /trunk.git/git-receive-pack HTTP/1.1\r\nHost: git\r\nContent-Length: 9\r\n\
         Authorization: Bearer {}\r\n\r\n",
        cluster.manifest().token
    );
    unfinished.write_all(request.as_bytes()).unwrap();
    let starts = || cluster.read("cluster/git-1/node.log").matches("\"listening\"").count();
    wait_until("the first start is logged", || starts() > 0);
    let starts_before = starts();
    std::fs::rename(cluster.path("cluster/git-1/data/git"), cluster.path("taken-away")).unwrap();
    wait_until("the gateway has started afresh", || {
        TcpStream::connect(&address).expect("the port is open");
        starts() > starts_before
    });
    wait_until("the gateway serves again", || cluster.in_app("git pull -q").code() == 0);
}

#[test]
fn a_file_list_that_outgrows_the_callers_memory_is_not_read_to_its_end() {
    const CALLS: &str = "trunkline_http_requests_total";
    let cluster = small_cluster();
    let write = |number| serde_json::json!({"path": format!("big/{number:0250}"), "text": ""});
    cluster.land_changes("Many files", (0..40_000).map(write).collect());
    cluster.stop("git-1", Signal::TERM);
    let settings = cluster.read("cluster/git-1/node.toml");
    let limit = "\n[admission]\nread_memory_bytes = 1000000\n";
    cluster.write("cluster/git-1/node.toml", settings + limit);
    cluster.restart();
    let url = cluster.git_url("git-1", &cluster.new_token("--name reader --role read"));
    expect_refusal(cluster.shell(&format!("git ls-remote {url}/trunk.git:/big.git")), "memory");
    let metrics = cluster.shell(&format!("curl -s {}/metrics", cluster.node("cache-1").url)).ok();
    let is_page_count = |line: &&str| line.starts_with(CALLS) && line.contains("changes");
    let counts = metrics.lines().filter(is_page_count).filter_map(|line| line.rsplit_once(' '));
    let pages: u64 = counts.map(|(_, count)| count.parse::<u64>().unwrap()).sum();
    assert!((1..=3).contains(&pages), "the gateway read {pages} pages");
}
