//! `up` and `down`.

use std::fs;
use std::net::TcpListener;

use insta::assert_snapshot;
use rustix::process::Signal;

use crate::harness::{Cluster, Running, Sandbox, needs, wait_until};

#[test]
fn up_says_what_to_type_and_later_commands_need_no_settings() {
    let sandbox = Sandbox::new();
    assert_snapshot!(sandbox.run("head"), @"
    [stderr]
    Error: no cluster is named
    Hint: set TRUNKLINE_URL, or start a cluster here with `trunkline up --detach`
    [exit 2]
    ");
    let welcome = sandbox.run(&format!("up --detach --port {}", sandbox.port(0))).to_string();
    let token = regex::Regex::new(r"tl1\.\S+").unwrap();
    assert_snapshot!(token.replace(&welcome, "TOKEN"), @r#"
    Trunkline is up at http://127.0.0.1:$PORT+3,http://127.0.0.1:$PORT+4

    To see it in a browser:

      http://127.0.0.1:$PORT+3/#token=TOKEN

    To bring in a Git repository, check out a part of it and land an edit:

      trunkline import git PATH/TO/REPOSITORY
      trunkline ls
      trunkline checkout work SOME/FOLDER
      cd work     # and edit something
      trunkline land -m 'My first change'

    To use it with Git:

      git clone "$(trunkline git-url)"

    To stop it: trunkline down
    "#);
    assert_eq!(sandbox.run("head").ok(), "0\n");
    assert_snapshot!(sandbox.run("down"), @"Stopped 7 of 7 nodes.");
    assert_eq!(sandbox.run("down --json").json()["stopped"], 0);
}

#[test]
fn up_again_starts_only_dead_nodes() {
    let cluster = Cluster::start();
    cluster.land("First", &[("a", "one")]);
    let before = cluster.manifest();
    cluster.run(&format!("up --detach --dir cluster --replicas 3 --port {}", cluster.port(0))).ok();
    assert_eq!(cluster.manifest(), before);

    let dead = [cluster.leader(), "cache-1".to_owned()];
    dead.iter().for_each(|name| cluster.stop(name, Signal::KILL));
    cluster.restart();
    for (old, new) in before.nodes.iter().zip(cluster.manifest().nodes) {
        assert_eq!(old.pid != new.pid, dead.contains(&old.name), "{}", old.name);
    }
    assert_eq!(cluster.land("Second", &[("a", "two")]), 2);
}

#[test]
fn a_cluster_comes_back_whole_after_down() {
    let cluster = Cluster::with("--tls --regions 2 --caches 1");
    cluster.land("First", &[("a", "one")]);
    assert_eq!(cluster.run("down --dir cluster --json").json()["stopped"], 7);
    assert!(cluster.manifest().nodes.iter().all(|node| node.pid.is_none()));
    cluster.restart();
    let regions = cluster.manifest().regions;
    assert_eq!(regions, [[cluster.node("cache-1").url], [cluster.node("cache-2").url]]);
    assert!(regions[1][0].starts_with("https://"));
    assert_eq!(cluster.run(&format!("cat a --url {}", regions[1][0])).ok(), "one");
}

#[test]
fn a_wiped_replica_rejoins_the_same_trunk() {
    let cluster = Cluster::start();
    cluster.land("First", &[("a", "one")]);
    cluster.stop("replica-1", Signal::KILL);
    fs::remove_dir_all(cluster.node("replica-1").data_dir).unwrap();
    cluster.restart();
    wait_until("it serves the file", || cluster.get("replica-1", "/v1/file/1/a").body == b"one");
    assert_eq!(cluster.land("Second", &[("a", "two")]), 2);
}

#[test]
fn a_node_started_by_hand_is_found_and_a_stale_pid_is_left_alone() {
    let cluster = Cluster::small();
    let cache = cluster.node("cache-1");
    cluster.stop("cache-1", Signal::KILL);
    let mut by_hand = Running::start(cluster.command(&cache.command[0]).args(&cache.command[1..]));
    wait_until("it is healthy", || cluster.get("cache-1", "/healthz").status == 200);
    cluster.restart();
    assert_eq!(cluster.node("cache-1").pid, Some(by_hand.child.id() as i32));

    let mut bystander = Running::start(cluster.command("sleep").arg("600"));
    let field = |child: &Running| format!("\"pid\": {}", child.child.id());
    let recycled =
        cluster.read("cluster/cluster.json").replace(&field(&by_hand), &field(&bystander));
    assert!(recycled.contains(&field(&bystander)));
    cluster.write("cluster/cluster.json", recycled);
    cluster.run("down --dir cluster").ok();
    assert!(by_hand.child.wait().unwrap().success());
    assert!(bystander.child.try_wait().unwrap().is_none());
}

/// A process that was killed keeps its ports and its lock until the kernel has freed its memory.
#[test]
fn a_node_waits_for_its_predecessor_to_let_go() {
    let cluster = Cluster::small();
    let node = cluster.node("replica-1");
    cluster.stop("replica-1", Signal::KILL);
    let take = |index| {
        let mut listener = None;
        wait_until("the port is free", || {
            listener = TcpListener::bind(("127.0.0.1", cluster.port(index))).ok();
            listener.is_some()
        });
        listener
    };
    let (port, peer_port, folder) = (take(0), take(2), fs::File::open(&node.data_dir).unwrap());
    folder.lock().unwrap();
    let mut command = cluster.command("sh");
    let running =
        Running::start(command.args(["-c", "exec \"$@\" 2>&1", "sh"]).args(&node.command));
    let wait_for = |text| while !running.next_line().contains(text) {};
    wait_for("waiting for the port");
    drop(port);
    wait_for("waiting for the data folder");
    drop(folder);
    wait_for("waiting for the peers' port");
    drop(peer_port);
    assert_eq!(cluster.land("After", &[("a", "a")]), 1);
}

#[test]
fn a_taken_port_changes_nothing() {
    let sandbox = Sandbox::new();
    let _squatter = TcpListener::bind(("127.0.0.1", sandbox.port(1))).unwrap();
    assert_snapshot!(sandbox.run(&format!("up --detach --dir c --port {}", sandbox.port(0))), @"
    [stderr]
    Error: cannot listen on port $PORT+1: Address already in use (os error 98)
    Hint: stop what is using it, or give a new cluster other ports: `--port 0` picks free ones
    [exit 1]
    ");
    assert!(!sandbox.path("c").exists());
}

#[test]
fn a_dead_node_whose_port_was_taken_is_named_and_the_others_run_on() {
    let cluster = Cluster::small();
    let replica = cluster.node("replica-1");
    cluster.stop("cache-1", Signal::KILL);
    let _squatter = TcpListener::bind(("127.0.0.1", cluster.port(1))).unwrap();
    let error = cluster.run("up --json --dir cluster").error_json(1);
    assert!(error["message"].as_str().unwrap().contains(&cluster.port(1).to_string()), "{error}");
    assert_eq!(cluster.node("replica-1"), replica);
    assert_eq!(cluster.node("cache-1").pid, None);
}

#[test]
fn detached_nodes_keep_no_lock_of_their_caller() {
    let cluster = Cluster::small();
    let script = "trunkline down --dir cluster
        flock lock trunkline up --detach --dir cluster; flock --nonblock lock true";
    cluster.shell(script).ok();
}

/// Listens on the port `$1` as another user, asks each caller for a password, and prints all that it gets.
const LISTENER: &str = r#"import os, socket, sys
os.setuid(7)
server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print("listening", flush=True)
while caller := server.accept()[0]:
    caller.settimeout(1)
    try:
        print(caller.recv(9999), file=sys.stderr, flush=True)
        caller.sendall(b"HTTP/1.1 401 No\r\nWWW-Authenticate: Basic\r\nConnection: close\r\n\r\n")
    except OSError:
        pass
    caller.close()"#;

#[test]
fn another_user_who_has_the_port_of_a_stopped_node_gets_no_token() {
    if !(needs::root() && needs::programs(&["git", "python3"])) {
        return;
    }
    let cluster = Cluster::with("--replicas 1 --caches 2");
    cluster.land("Start", &[("file", "text")]);
    cluster.shell("mkdir -p home; git clone -q $(trunkline git-url) clone").ok();
    let _listeners = ["cache-1", "git-1"].map(|name| {
        cluster.stop(name, Signal::KILL);
        let url = cluster.node(name).url;
        let mut listener = cluster.command("python3");
        listener.args(["-c", LISTENER, url.rsplit(':').next().unwrap()]);
        let listener =
            Running::start(listener.stderr(fs::File::create(cluster.path(name)).unwrap()));
        listener.next_line();
        listener
    });
    cluster.shell("trunkline cat file; trunkline checkout work").ok();
    let only_there = format!("trunkline head --url {}", cluster.node("cache-1").url);
    for command in [&*only_there, "no_proxy='*' git -C clone pull"] {
        let run = cluster.shell(command);
        assert!(run.code() != 0 && run.to_string().contains("belongs to the user 7"), "{run}");
    }
    assert!(cluster.read("cache-1").lines().all(|received| received == "b''"));
    let from_git = cluster.read("git-1");
    assert!(from_git.contains("GET") && !from_git.contains("Authorization"), "{from_git}");
}

/// These are the steps that docs/design/security.md gives to users who share a cluster.
#[test]
fn a_local_cluster_can_be_given_tls() {
    let cluster = Cluster::start();
    cluster.land("Start", &[("file", "text")]);
    let script = "unset TRUNKLINE_URL TRUNKLINE_TOKEN; trunkline down --dir cluster >&2
        sed -i 's/^tls = false/tls = true/' cluster/cluster.toml
        trunkline init cluster/cluster.toml --dir cluster >&2; trunkline up --detach --dir cluster >&2
        export TRUNKLINE_CONFIG=$PWD/cluster/client.toml; trunkline checkout work >&2
        cd work; echo more > file; trunkline land -m More >&2; trunkline cat file; trunkline git-url | cut -c-5";
    assert_eq!(cluster.shell(script).ok(), "more\nhttps\n");
}

#[test]
fn a_bad_store_changes_nothing() {
    let sandbox = Sandbox::new();
    let bucket = "[store.s3]\nendpoints = ['https://s3']\nbucket = 'b'\nregion = 'r'\n";
    sandbox.write("store.toml", format!("{bucket}secret_key_file = 'nowhere'"));
    assert_snapshot!(sandbox.run("up --detach --dir c --port 0 --store store.toml"), @"
    [stderr]
    Error: cannot use store.toml: the blob store's configuration is wrong: cannot read secret_key_file $ROOT/nowhere: No such file or directory (os error 2)
    [exit 1]
    ");
    assert!(!sandbox.path("c").exists());
}

#[test]
fn up_never_founds_a_second_trunk_on_empty_disks() {
    let cluster = Cluster::with("--replicas 1 --caches 0");
    cluster.land("First", &[("a", "one")]);
    cluster.wipe("replica-1");
    fs::remove_file(cluster.path("cluster/cluster.json")).unwrap();
    let _up = Running::start(&mut cluster.trunkline("up --detach --dir cluster"));
    let status = || cluster.run("cluster status --json");
    wait_until("the replica answers", || status().code() == 0);
    let replica = &status().json()["nodes"][0];
    assert_eq!((&replica["role"], &replica["ready"]), (&"recovering".into(), &false.into()));
    assert_eq!(cluster.run("head").code(), 75);
}

/// With a ticket that stayed, a later `up` would try to found a replica whose disk was lost.
#[test]
fn a_cluster_whose_making_seemed_unfinished_is_finished_and_keeps_no_bootstrap_file() {
    let flags = "--replicas 1 --caches 0 --tls";
    let cluster = Cluster::with(flags);
    cluster.land("First", &[("a", "one")]);
    cluster.shell("trunkline down --dir cluster; rm cluster/cluster.toml").ok();
    // As if a run had been killed while it issued this certificate.
    cluster.write("cluster/keys/replica-1.key", "");

    let cluster = cluster.start_again(flags);
    assert_eq!(cluster.run("cat a").ok(), "one");
    assert!(!cluster.path("cluster/replica-1/node.bootstrap").exists());
}

#[test]
fn simultaneous_runs_of_up_make_one_cluster() {
    let sandbox = Sandbox::new();
    let flags = format!("up --json --detach --dir c --replicas 1 --port {}", sandbox.port(0));
    let runs = [(); 3].map(|()| Running::start(&mut sandbox.trunkline(&flags)));
    let [first, second, third] = runs.each_ref().map(Running::next_line);
    assert!(first == second && second == third, "{first}\n{second}\n{third}");
}

#[test]
fn flags_that_contradict_the_cluster_are_refused() {
    let cluster = Cluster::small();
    assert_snapshot!(cluster.run("up --detach --dir cluster --tls"), @"
    [stderr]
    Error: the cluster in this folder was made with another --tls
    Hint: leave the flag out to start it as it is, or pass `--dir` for a new cluster
    [exit 2]
    ");
}

#[test]
fn in_the_foreground_it_stops_its_nodes_when_interrupted() {
    let sandbox = Sandbox::new();
    let flags = format!("up --json --dir c --replicas 1 --caches 0 --port {}", sandbox.port(0));
    let mut up = Running::start(&mut sandbox.trunkline(&flags));
    let manifest: serde_json::Value = serde_json::from_str(&up.next_line()).unwrap();
    assert_eq!(manifest["url"], manifest["nodes"][0]["url"]);
    sandbox.shell(&format!("kill -INT {}", up.child.id())).ok();
    assert!(up.child.wait().unwrap().success());
    TcpListener::bind(("127.0.0.1", sandbox.port(0))).expect("the replica has gone");
}

#[test]
fn no_node_deletes_files_in_its_data_folder_that_it_did_not_make() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one")]);
    cluster.run("down --dir cluster").ok();
    let foreign = ["git-1/data/git", "cache-1/data/objects", "replica-1/data/log"]
        .map(|folder| format!("cluster/{folder}/project/file"));
    let leftover = format!("cluster/cache-1/data/objects/{}-1/file", "0".repeat(32));
    for file in [&foreign[0], &foreign[1], &leftover] {
        cluster.write(file, "work");
    }
    // A replica's own folder still opens without its mark.
    cluster.shell("rm cluster/replica-1/data/format-*").ok();
    cluster.restart();
    assert_eq!([cluster.read(&foreign[0]), cluster.read(&foreign[1])], ["work", "work"]);
    assert!(!cluster.path(&leftover).exists());

    cluster.shell("trunkline down --dir cluster; rm -r cluster/replica-1/data").ok();
    cluster.write(&foreign[2], "work");
    let refusal = cluster.run("up --detach --dir cluster");
    assert!(refusal.to_string().contains("log/project, which no replica made"), "{refusal}");
    assert_eq!(cluster.shell("ls cluster/replica-1/data").ok(), "log\n");
    assert_eq!(cluster.read(&foreign[2]), "work");
}

#[test]
fn in_the_foreground_it_outlasts_a_restart_and_stops_added_nodes_too() {
    let sandbox = Sandbox::new();
    let alone = "--replicas 1 --caches 0 --git-gateways 0 --search-nodes 0";
    let mut up = Running::start(
        &mut sandbox.trunkline(&format!("up --port {} {alone} --json", sandbox.port(0))),
    );
    up.next_line();
    sandbox.run("cluster restart").ok();
    sandbox.run(&format!("cluster add-cache added --port {}", sandbox.port(20))).ok();
    sandbox.shell(&format!("kill -INT {}", up.child.id())).ok();
    assert!(up.child.wait().unwrap().success());
    assert_eq!(sandbox.run("down --json").json()["stopped"], 0);
}
