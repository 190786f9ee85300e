//! Changing a cluster while it works.

use std::fs;

use insta::assert_snapshot;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, Running, Sandbox, repository, wait_until};

fn status(cluster: &Cluster) -> Value {
    cluster.run("cluster status --json").json()
}

pub fn wait_for_voters(cluster: &Cluster, names: &[&str]) {
    let member = |member: &Value| (member["name"].clone(), member["is_voter"].clone());
    let expected = Vec::from_iter(names.iter().map(|name| (json!(name), json!(true))));
    wait_until("exactly these replicas vote", || {
        status(cluster)["members"]
            .as_array()
            .is_some_and(|s| s.iter().map(member).eq(expected.clone()))
    });
}

#[test]
fn a_rolling_restart_under_load_fails_no_land_or_job() {
    let cluster = Cluster::with("--tls");
    let before = cluster.manifest().nodes;
    cluster.under_load(|load| {
        for _ in 0..2 {
            cluster.run("cluster restart --dir cluster").ok();
            load.wait_for_progress();
        }
    });
    assert!(before.iter().zip(cluster.manifest().nodes).all(|(old, new)| old.pid != new.pid));
}

#[test]
fn a_restart_waits_for_a_replica_that_is_slow_to_answer() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    cluster.signal("replica-1", Signal::STOP);
    let pid = cluster.node("replica-1").pid.unwrap();
    cluster
        .shell(&format!("(sleep 2; kill -CONT {pid}) & trunkline cluster restart --dir cluster"))
        .ok();
}

#[test]
fn every_replica_is_exchanged_under_load() {
    let cluster = Cluster::start();
    cluster.land("First", &[("a", "one")]);
    cluster.under_load(|load| {
        for (new, port) in [("replica-4", cluster.port(10)), ("replica-5", cluster.port(12))] {
            cluster.run(&format!("cluster add-replica {new} --port {port} --dir cluster")).ok();
        }
        wait_for_voters(
            &cluster,
            &["replica-1", "replica-2", "replica-3", "replica-4", "replica-5"],
        );
        for change in
            ["remove-replica replica-1", "remove-replica replica-2", "replace-replica replica-3"]
        {
            cluster.run(&format!("cluster {change} --dir cluster")).ok();
            load.wait_for_progress();
        }
        wait_for_voters(&cluster, &["replica-3", "replica-4", "replica-5"]);
    });
    assert_eq!(cluster.get("replica-3", "/v1/file/1/a").body, b"one");
    assert_eq!(cluster.manifest().nodes.len(), 6);
    cluster.run("verify").ok();
}

#[test]
fn a_cache_is_added_and_another_drained_under_load() {
    let cluster = Cluster::with("--replicas 1");
    let drained = cluster.node("cache-1").url;
    cluster.under_load(|load| {
        cluster
            .run(&format!("cluster add-cache cache-3 --port {} --dir cluster", cluster.port(9)))
            .ok();
        load.wait_for_progress();
        cluster.run("cluster drain-cache cache-1 --dir cluster").ok();
    });
    let shown =
        cluster.run(&format!("cluster status --json --url {}", cluster.node("cache-2").url)).json();
    let names = Vec::from_iter(shown["nodes"].as_array().unwrap().iter().map(|node| &node["name"]));
    assert_eq!(names, ["replica-1", "cache-2", "cache-3", "git-1", "search-1"]);
    assert_eq!(cluster.run(&format!("cluster status --url {drained}")).code(), 75);
}

#[test]
fn status_shows_the_leader_lag_backlog_and_hit_rates() {
    let cluster = Cluster::with("--replicas 1");
    cluster.stop("cache-2", Signal::KILL);
    // Gauges are sampled, so an empty backlog may be from before the land.
    cluster.wait_until_stored(cluster.land("First", &[("a", "one")]));
    wait_until("a read hits and the backlog drains", || {
        cluster.run("cat a").ok();
        let nodes = status(&cluster)["nodes"].as_array().unwrap().clone();
        nodes.iter().any(|node| node["hit_rate"].as_f64() > Some(0.0))
            && nodes[0]["backlog_objects"] == 0
            && nodes[3]["head"] == 1
            && nodes[4]["head"] == 1
            && nodes[0]["feature_level"] == nodes[0]["supported_feature_level"]
    });
    let filters = vec![
        (r"\d+\.\d% +", "[RATE]  "),
        ("HITS +", "HITS    "),
        (r" \d+\.\d+\.\d+ +", " X.Y.Z    "),
        ("0    - +X", "0    -       X"),
        ("- +- +http", "-       -        http"),
    ];
    insta::with_settings!({filters => filters}, {
        assert_snapshot!(cluster.run("cluster status --dir cluster"), @"
        Head 1. Waiting for the blob store: 0 objects, 0 B.
        Members: replica-1.
        Feature level 7.

        NODE       ROLE    HEAD  LAG  HITS    VERSION  URL
        replica-1  leader  1     0    -       X.Y.Z    http://127.0.0.1:$PORT+0
        cache-1    cache   1     0    [RATE]  X.Y.Z    http://127.0.0.1:$PORT+1
        cache-2    down    -     -    -       -        http://127.0.0.1:$PORT+2  cannot reach http://127.0.0.1:$PORT+2: Connection refused (os error 111)
        git-1      git     1     0    -       X.Y.Z    http://127.0.0.1:$PORT+4
        search-1   search  1     0    -       X.Y.Z    http://127.0.0.1:$PORT+5
        ");
    });
}

#[test]
fn changes_that_would_cost_the_quorum_are_refused() {
    let cluster = Cluster::with("--caches 0");
    cluster.stop("replica-3", Signal::KILL);
    cluster.land("First", &[("a", "one")]);
    let description = cluster.read("cluster/cluster.toml");
    assert_snapshot!(cluster.run("cluster replace-replica replica-1 --dir cluster"), @"
    [stderr]
    Error: this needs 2 other replicas that are ready, and there are 1
    Hint: see `trunkline cluster status --dir $ROOT/cluster`
    [exit 75]
    ");
    assert_eq!(cluster.run("cluster restart --dir cluster").code(), 75);
    assert_eq!(cluster.run("cluster drain-cache replica-1 --dir cluster").code(), 2);
    assert_eq!(cluster.read("cluster/cluster.toml"), description);
    cluster.run("cluster replace-replica replica-3 --dir cluster").ok();
    wait_for_voters(&cluster, &["replica-1", "replica-2", "replica-3"]);
}

#[test]
fn a_replica_that_refuses_the_token_is_not_taken_for_ready() {
    let cluster = Cluster::with("--caches 0");
    let brief = cluster.run("token create --name brief --role admin --expires-in 1s").ok();
    let settings = cluster.read("cluster/client.toml");
    cluster.write("cluster/client.toml", settings.replace(&cluster.manifest().token, brief.trim()));
    wait_until("it expires", || cluster.run(&format!("head --token {brief}")).code() == 1);
    cluster.restart();

    let others = ["replica-2", "replica-3"];
    others.iter().for_each(|name| cluster.wipe(name));
    let _empty = others.map(|name| {
        let command = cluster.node(name).command;
        let running = Running::start(cluster.command(&command[0]).args(&command[1..]));
        wait_until("it listens", || cluster.get(name, "/healthz").status != 0);
        running
    });
    assert_eq!(cluster.run("cluster replace-replica replica-1 --dir cluster").code(), 75);
}

#[test]
fn init_prepares_folders_that_run_wherever_they_are_copied() {
    let sandbox = Sandbox::new();
    let port = |index| sandbox.port(index);
    sandbox.write(
        "description.toml",
        format!(
            r#"store.folder = "shared-blobs"
            replicas = [{{ name = "r", host = "localhost", port = {}, peer_port = {} }}]
            caches = [{{ name = "c", region = "eu", host = "localhost", port = {}, reads_store = false }}]"#,
            port(0), port(1), port(2)
        ),
    );
    assert_snapshot!(sandbox.run("init description.toml --dir admin"), @"
    Copy each node's folder to its machine, and run this in it:

    $ROOT/admin/r on localhost
      trunkline cluster bootstrap --config node.toml    # only before the first start
      trunkline serve replica --config node.toml

    $ROOT/admin/c on localhost
      trunkline serve cache --config node.toml

    Then, as the administrator: export TRUNKLINE_CONFIG=$ROOT/admin/client.toml
    ");
    assert_snapshot!(sandbox.shell("mkdir machines; cp -r admin/[rc] machines; ls machines/*"), @"
    machines/c:
    ca.pem
    node-names
    node.key
    node.pem
    node.toml
    public.key
    token

    machines/r:
    ca.pem
    node.bootstrap
    node.key
    node.pem
    node.toml
    signing.key
    ");
    sandbox.run("cluster bootstrap --config machines/r/node.toml").ok();
    assert_snapshot!(sandbox.run("cluster bootstrap --config machines/r/node.toml"), @"
    [stderr]
    Error: r has been bootstrapped already, or is not one of the first replicas. Just start it: on an empty disk it joins the others
    [exit 1]
    ");
    assert_snapshot!(sandbox.run("cluster bootstrap --config admin/r/node.toml"), @"
    [stderr]
    Error: the blob store says that r has bootstrapped this trunk before. Just start it: on an empty disk it joins the others. If every disk is lost, restore a backup or run `trunkline init` on a new folder
    [exit 1]
    ");
    let _nodes = ["replica --config machines/r/node.toml", "cache --config machines/c/node.toml"]
        .map(|node| Running::start(&mut sandbox.trunkline(&format!("serve {node}"))));
    wait_until("it serves", || {
        sandbox.shell("TRUNKLINE_CONFIG=admin/client.toml trunkline head").code() == 0
    });

    let token = sandbox.read("admin/client.toml");
    sandbox.run("init description.toml --dir admin").ok();
    assert_eq!(sandbox.read("admin/client.toml"), token, "a second init keeps the trunk");
    let add = format!("cluster add-replica r2 --host 127.0.0.1 --port {} --dir admin", port(3));
    assert_snapshot!(sandbox.run(&add), @"
    Now, waiting each time until /healthz says 200:
    1. On 127.0.0.1: copy in $ROOT/admin/r2 and start it.
    2. On localhost: copy in $ROOT/admin/c and restart it.
    ");
    assert!(
        !sandbox.path("admin/r/node.bootstrap").exists()
            && !sandbox.path("admin/r2/node.bootstrap").exists()
    );
}

#[test]
fn the_removal_of_the_last_search_node_asks_to_delete_the_list_of_those_nodes() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 0");
    // Without its manifest, the folder describes nodes that the operator runs.
    cluster.shell("cp -r cluster admin; rm admin/cluster.json").ok();
    let steps = cluster.run("cluster remove-search-node search-1 --dir admin").ok();
    assert_eq!(steps.matches(": delete the copy of ").count(), 2, "{steps}");
    assert!(!steps.contains("copy in"), "{steps}");
}

/// Founds the example's cluster on a folder, and gives the example. Only that first run of `init` needs its store.
fn found_the_example(sandbox: &Sandbox) -> String {
    let example = fs::read_to_string(repository().join("deploy/cluster.toml")).unwrap();
    let (nodes, _) = example.split_once("\n[store.s3]").unwrap();
    sandbox.write("cluster.toml", format!("{nodes}\n[store]\nfolder = 'blobs'\n"));
    sandbox.run("init cluster.toml --dir admin").ok();
    example
}

#[test]
fn the_example_description_is_accepted() {
    let sandbox = Sandbox::new();
    sandbox.write("cluster.toml", found_the_example(&sandbox));
    sandbox.write("s3-secret", "secret");
    let made = sandbox.run("init cluster.toml --dir admin --json").json();
    let nodes = made["nodes"].as_array().unwrap();
    assert_eq!(nodes.iter().filter(|node| node["needs_bootstrap"] == true).count(), 5);
    assert_eq!(sandbox.read("admin/replica-1/store.key"), "secret");
}

#[test]
fn a_cache_keeps_no_key_that_it_may_no_longer_have() {
    let sandbox = Sandbox::new();
    let example = found_the_example(&sandbox);
    sandbox.write("s3-secret", "secret");
    // The second gives a replica's name to a cache that may not read the store.
    let renamed = example.replace("\"replica-5\"", "\"r\"").replace("\"us-1\"", "\"replica-5\"");
    for description in [example, renamed] {
        sandbox.write("cluster.toml", description);
        sandbox.run("init cluster.toml --dir admin").ok();
    }
    assert_eq!(sandbox.shell("cd admin/replica-5; echo *.key").ok(), "node.key public.key\n");
}

#[test]
fn bad_configurations_are_clear_errors() {
    let cluster = Cluster::with("--replicas 1 --caches 0");
    cluster.run("down --dir cluster").ok();
    let typo = cluster.read("cluster/cluster.toml").replace("[limits]", "[limits]\nnmae = 1");
    cluster.write("typo.toml", typo);
    assert_snapshot!(cluster.run("init typo.toml --dir typo"), @"
    [stderr]
    Error: cannot use typo.toml: the setting `limits.nmae` is unknown; correct its name, or upgrade trunkline
    [exit 1]
    ");

    let open = cluster.read("cluster/cluster.toml").replace("127.0.0.1", "192.0.2.1");
    cluster.write("open.toml", open);
    assert_snapshot!(cluster.run("init open.toml --dir open"), @"
    [stderr]
    Error: cannot use open.toml: replica-1 is not on loopback; set `tls = true`
    [exit 1]
    ");
    assert!(!cluster.path("open").exists());
}

#[test]
fn status_finds_every_replica_through_any_one() {
    let cluster = Cluster::with(crate::new_machines::ONLY_REPLICAS);
    cluster.run(&format!("cluster add-replica new --port {} --dir cluster", cluster.port(20))).ok();
    for name in cluster.names("replica") {
        let ask = format!("cluster status --json --url {}", cluster.node(&name).url);
        wait_until("the status has four replicas and a leader", || {
            let shown = cluster.run(&ask).json();
            shown["nodes"].as_array().unwrap().len() == 4 && shown["leader"].is_string()
        });
        wait_until("the replica is ready", || cluster.metric(&name, "trunkline_ready") == 1);
    }
}

#[test]
fn status_tells_that_the_only_blob_store_cannot_be_read() {
    let cluster = Cluster::with(crate::new_machines::ONLY_REPLICAS);
    let reader = cluster.run("token create --name reader --role read").ok();
    let shows =
        |flags: &str, text| cluster.run(&format!("cluster status {flags}")).stdout().contains(text);
    wait_until("a reader is told of no check", || {
        shows(&format!("--token {reader}"), "was not checked")
    });
    let is_reported = || shows("", "cannot read a blob store");
    wait_until("the store is sound", || !is_reported());
    cluster.shell("mv cluster/blobs/founders .").ok();
    wait_until("the status reports the store", is_reported);
}

#[test]
fn init_keeps_the_settings_that_an_operator_has_added() {
    let cluster = Cluster::small();
    let settings = cluster.read("cluster/client.toml") + "cache_dir = \"mine\"\n";
    cluster.write("cluster/client.toml", &settings);
    cluster.run("init cluster/cluster.toml --dir cluster").ok();
    assert_eq!(cluster.read("cluster/client.toml"), settings);
}
