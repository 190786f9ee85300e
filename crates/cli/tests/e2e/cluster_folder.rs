//! The cluster folder stays true when a change is mistyped, comes too early or is interrupted.

use std::fs;
use std::io::Write;

use rustix::process::Signal;

use crate::harness::{Cluster, Running, Sandbox, wait_until};

/// A description of one replica without TLS, whose data folder is `data` in the sandbox.
fn one_replica(sandbox: &Sandbox, store: &str) -> String {
    let (port, peer_port, data) = (sandbox.port(20), sandbox.port(21), sandbox.path("data"));
    format!(
        "tls = false\nstore.folder = {:?}\nreplicas = [{{ name = 'r', host = '127.0.0.1', \
         port = {port}, peer_port = {peer_port}, data_dir = {data:?} }}]\n",
        sandbox.path(store)
    )
}

/// Restores a backup of three lands into the folder `admin`, and runs `init` there.
fn restored_and_not_started() -> Cluster {
    let cluster = Cluster::small();
    for text in ["1", "2", "3"] {
        cluster.land("Edit", &[("a", text)]);
    }
    cluster.write("new.toml", one_replica(&cluster, "new-blobs"));
    cluster.run("backup backup").ok();
    cluster.run("restore backup --dir admin --store new.toml").ok();
    cluster.run("init new.toml --dir admin").ok();
    cluster
}

fn expect_restored_head(cluster: &Cluster) {
    cluster.run("cluster bootstrap --config admin/r/node.toml").ok();
    let _replica =
        Running::start(&mut cluster.trunkline("serve replica --config admin/r/node.toml"));
    let head =
        "unset TRUNKLINE_URL TRUNKLINE_TOKEN; TRUNKLINE_CONFIG=admin/client.toml trunkline head";
    wait_until("it serves the backup", || cluster.shell(head).stdout() == "3\n");
}

#[test]
fn a_change_before_the_first_start_keeps_the_restored_history() {
    let cluster = restored_and_not_started();
    let port = cluster.port(22);
    cluster
        .run(&format!("cluster add-git-gateway g --host 127.0.0.1 --port {port} --dir admin"))
        .ok();
    expect_restored_head(&cluster);
}

#[test]
fn a_bootstrap_that_was_killed_can_be_repeated() {
    let cluster = restored_and_not_started();
    let file = cluster.path("admin/r/node.bootstrap");
    let history = fs::read(&file).unwrap();
    // A pipe that never ends holds the bootstrap in the middle of the history.
    cluster.shell("mkdir data; rm admin/r/node.bootstrap; mkfifo admin/r/node.bootstrap").ok();
    let first =
        Running::start(&mut cluster.trunkline("cluster bootstrap --config admin/r/node.toml"));
    let mut pipe = fs::File::create(&file).unwrap();
    pipe.write_all(&history[..history.len() * 3 / 4]).unwrap();
    wait_until("it has begun", || !cluster.shell("find data -name 'format-*'").stdout().is_empty());
    drop(first);

    fs::remove_file(&file).unwrap();
    fs::write(&file, history).unwrap();
    expect_restored_head(&cluster);
}

#[test]
fn the_keys_of_an_earlier_cluster_start_no_second_history() {
    let cluster = Cluster::small();
    cluster.run("backup backup").ok();
    cluster.shell("trunkline down --dir cluster; rm cluster/cluster.toml").ok();
    let refusal = cluster.run("restore backup --dir cluster --json").error_json(1);
    assert!(refusal["message"].as_str().unwrap().contains("earlier cluster"), "{refusal}");

    cluster.write("new.toml", one_replica(&cluster, "new-blobs").replace("'r'", "'replica-1'"));
    cluster.run("init new.toml --dir cluster").ok();
    assert_eq!(cluster.run("cluster bootstrap --config cluster/replica-1/node.toml").code(), 1);
}

#[test]
fn a_host_with_a_port_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.write("new.toml", one_replica(&sandbox, "blobs").replace("tls = false", ""));
    sandbox.run("init new.toml --dir admin").ok();
    let add =
        |host| sandbox.run(&format!("cluster add-cache c --host '{host}' --dir admin")).code();
    assert_eq!(["127.0.0.1:7400", "https://cache", "a,b", "", "::1"].map(add), [2, 2, 2, 2, 0]);
}

#[test]
fn the_first_region_stays_first_when_its_caches_are_replaced() {
    let sandbox = Sandbox::new();
    let cache = |name: &str, port| {
        format!(
            "[[caches]]\nname = '{name}'\nregion = '{name}'\nhost = '127.0.0.1'\nport = {port}\n"
        )
    };
    sandbox.write("new.toml", one_replica(&sandbox, "blobs") + &cache("eu", 1) + &cache("us", 2));
    sandbox.run("init new.toml --dir admin").ok();
    sandbox.run("cluster add-cache eu-2 --region eu --host 127.0.0.1 --port 3 --dir admin").ok();
    sandbox.run("cluster drain-cache eu --dir admin").ok();
    let far: toml::Table = sandbox.read("admin/us/node.toml").parse().unwrap();
    assert_eq!(far.get("fills_from"), Some(&vec!["http://127.0.0.1:3"].into()));
}

/// Kills the change while it waits for a node, which cannot get ready beside a paused replica.
fn interrupt(cluster: &Cluster, change: &str) {
    let before = cluster.read("cluster/cluster.toml");
    cluster.signal("replica-1", Signal::STOP);
    let running = Running::start(&mut cluster.trunkline(change));
    wait_until("the description changes", || cluster.read("cluster/cluster.toml") != before);
    drop(running);
    cluster.signal("replica-1", Signal::CONT);
}

#[test]
fn an_interrupted_change_is_finished_by_the_next_command() {
    let cluster = Cluster::with("--replicas 1 --caches 3 --git-gateways 0");
    let is_serving = |url: &str| cluster.shell(&format!("curl -s {url}/healthz")).code() == 0;
    let [first, second] = ["cache-1", "cache-2"].map(|name| cluster.node(name).url);

    let add = format!("cluster add-cache cache-4 --port {} --dir cluster", cluster.port(20));
    let drain = "cluster drain-cache cache-1 --dir cluster";
    for change in [&add, drain] {
        let old_pid = cluster.node("cache-3").pid;
        interrupt(&cluster, change);
        cluster.run(change).ok();
        assert_ne!(cluster.node("cache-3").pid, old_pid, "it must learn its region's new caches");
    }
    assert!(!is_serving(&first));

    interrupt(&cluster, "cluster drain-cache cache-2 --dir cluster");
    cluster.run("down --dir cluster").ok();
    assert!(!is_serving(&second));
}

#[test]
fn a_removal_deletes_no_earlier_copy_of_the_data() {
    let cluster = Cluster::with("--replicas 1 --git-gateways 0");
    cluster.write("cluster/cache-2/data.old/copy", "kept by hand");
    let drained = cluster.run("cluster drain-cache cache-2 --dir cluster").ok();
    assert_eq!(cluster.read("cluster/cache-2/data.old/copy"), "kept by hand");
    assert!(drained.contains("cache-2/data.old-2"), "{drained}");
}

#[test]
fn the_owner_of_the_folder_gets_an_admin_token_after_revoking_the_last() {
    let cluster = Cluster::small();
    cluster.run("token revoke admin").ok();
    cluster.shell("rm cluster/client.toml; trunkline init cluster/cluster.toml --dir cluster").ok();
    let cluster = cluster.start_again("");
    cluster.run("token create --name next --role admin").ok();
}

#[test]
fn a_cache_that_returns_under_a_revoked_name_gets_a_valid_token() {
    let cluster = Cluster::with("--replicas 1 --git-gateways 0");
    cluster.run("cluster drain-cache cache-2 --dir cluster").ok();
    let revoked = cluster.run("token revoke nobody --no-wait");
    assert!(!revoked.to_string().contains("cache-2"), "a revocation would wait for it: {revoked}");
    cluster
        .run(&format!("cluster add-cache cache-2 --port {} --dir cluster", cluster.port(20)))
        .ok();
    cluster.run(&format!("head --token {}", cluster.read("cluster/cache-2/token"))).ok();
}

#[test]
fn the_link_to_the_web_view_works_after_an_earlier_link_was_revoked() {
    let cluster = Cluster::small();
    cluster.run("token revoke web").ok();
    let printed = cluster.run("up --detach --dir cluster").ok();
    let token = printed.split_once("#token=").unwrap().1.split_whitespace().next().unwrap();
    cluster.run(&format!("head --token {token} --url {}", cluster.node("replica-1").url)).ok();
}

#[test]
fn a_cluster_without_caches_knows_its_git_gateways() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    cluster.land("First", &[("a", "1")]);
    cluster
        .run(&format!("cluster add-git-gateway g --port {} --dir cluster", cluster.port(20)))
        .ok();
    let id = cluster.shell("git ls-remote $(trunkline git-url) main | cut -f1").ok();
    assert_eq!(cluster.run(&format!("show {id} --json")).json()["seq"], 1);
}

#[test]
fn a_bootstrap_that_ended_after_its_record_in_the_blob_store_can_be_repeated() {
    let cluster = restored_and_not_started();
    let file = cluster.path("admin/r/node.bootstrap");
    let history = fs::read(&file).unwrap();
    cluster.shell("rm admin/r/node.bootstrap; mkfifo admin/r/node.bootstrap").ok();
    let mut first =
        Running::start(&mut cluster.trunkline("cluster bootstrap --config admin/r/node.toml"));
    let mut pipe = fs::File::create(&file).unwrap();
    // The finished data cannot take this name, so the bootstrap ends just before its last step.
    cluster.write("data/bootstrap-built/obstacle", "");
    pipe.write_all(&history).unwrap();
    drop(pipe);
    assert!(!first.child.wait().unwrap().success());

    cluster.shell("rm -r data/bootstrap-built admin/r/node.bootstrap").ok();
    fs::write(&file, history).unwrap();
    expect_restored_head(&cluster);
}

#[test]
fn a_cluster_whose_creation_was_killed_at_its_last_step_is_not_founded_again() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 0");
    cluster.shell("trunkline down --dir cluster; touch cluster/keys.new").ok();
    let cluster = cluster.start_again("");
    cluster.run(&format!("cluster add-cache new --port {} --dir cluster", cluster.port(20))).ok();
    assert!(!cluster.path("cluster/replica-1/node.bootstrap").exists());
}

#[test]
fn another_change_does_not_pass_for_the_interrupted_one() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 0");
    let add = |what, port| format!("cluster add-{what} new --port {port} --dir cluster");
    interrupt(&cluster, &add("cache", cluster.port(20)));
    assert_eq!(cluster.run(&add("replica", cluster.port(20))).code(), 2);
    assert_eq!(cluster.run(&add("cache", cluster.port(21))).code(), 2);
    cluster.run("cluster add-cache new --dir cluster").ok();
}

#[test]
fn a_data_folder_that_cannot_be_renamed_does_not_block_later_commands() {
    let cluster = Cluster::with("--replicas 1 --git-gateways 0");
    // Like a mount point, a folder with the longest possible name cannot become `NAME.old`.
    let data = cluster.path(&"d".repeat(255));
    let (data, port) = (data.display(), cluster.port(20));
    cluster.run(&format!("cluster add-cache c --port {port} --data-dir {data} --dir cluster")).ok();
    assert_eq!(cluster.run("cluster drain-cache c --dir cluster").code(), 1);
    cluster.run("cluster drain-cache cache-2 --dir cluster").ok();
    cluster.run("down --dir cluster").ok();
}

#[test]
fn a_copy_of_an_unused_folder_starts_no_second_history_on_an_empty_store() {
    let mut sandbox = Sandbox::new();
    sandbox.write("cluster.toml", one_replica(&sandbox, "blobs"));
    sandbox.run("init cluster.toml --dir admin").ok();
    sandbox.set_variable("TRUNKLINE_CONFIG", sandbox.path("admin/client.toml").display());
    sandbox.shell("cp -r admin copy; trunkline cluster bootstrap --config admin/r/node.toml").ok();
    let first = Running::start(&mut sandbox.trunkline("serve replica --config admin/r/node.toml"));
    wait_until("it serves", || sandbox.run("head").code() == 0);
    drop(first);

    sandbox.shell("rm -r data blobs; mkdir -p blobs/founders other/founders").ok();
    let with_two = "printf '[second_store]\\nfolder = \"other\"\\n' >> cluster.toml";
    for step in [
        "true",
        "trunkline init cluster.toml --dir copy",
        with_two,
        "trunkline init cluster.toml --dir copy",
    ] {
        sandbox.shell(step).ok();
        let refusal = sandbox.run("cluster bootstrap --config copy/r/node.toml");
        assert!(
            refusal.code() == 1 && refusal.to_string().contains("lacks the label"),
            "{refusal}"
        );
    }
}

#[test]
fn init_creates_no_cluster_where_it_cannot_label_the_store() {
    let sandbox = Sandbox::new();
    sandbox.write("cluster.toml", one_replica(&sandbox, "file/blobs"));
    sandbox.write("file", "");
    let refusal = sandbox.run("init cluster.toml --dir admin");
    assert!(refusal.to_string().contains("on a machine that can write to the store"), "{refusal}");
    assert!(!sandbox.path("admin/keys").exists());
    sandbox.shell("rm file; trunkline init cluster.toml --dir admin").ok();
    sandbox.run("cluster bootstrap --config admin/r/node.toml").ok();
}

#[test]
fn a_label_that_root_writes_belongs_to_the_owner_of_the_volume() {
    if !crate::harness::needs::root() {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("cluster.toml", one_replica(&sandbox, "volume/blobs"));
    sandbox.shell("install -d -o 4321 volume; trunkline init cluster.toml --dir admin").ok();
    assert_eq!(sandbox.shell("find volume -printf '%U '").ok().trim(), "4321 4321 4321 4321");
}

#[test]
fn a_folder_that_has_been_used_with_its_running_cluster_cannot_start_another() {
    for command in
        ["cluster status --dir admin", "token create --name ada --role read", "token revoke admin"]
    {
        let mut sandbox = Sandbox::new();
        sandbox.write("cluster.toml", one_replica(&sandbox, "blobs"));
        sandbox.run("init cluster.toml --dir admin").ok();
        sandbox.run("init cluster.toml --dir other").ok();
        sandbox.set_variable("TRUNKLINE_CONFIG", sandbox.path("admin/client.toml").display());
        sandbox.shell("cp -r admin/r first").ok();
        sandbox.run("cluster bootstrap --config first/node.toml").ok();
        let replica =
            Running::start(&mut sandbox.trunkline("serve replica --config first/node.toml"));
        wait_until("it serves", || sandbox.run("head").code() == 0);

        // The folder of a cluster that has not started yet stays as it is.
        let token = sandbox.run("token print").ok().trim().to_owned();
        let with_other = "TRUNKLINE_CONFIG=other/client.toml trunkline token revoke nobody";
        sandbox.shell(&format!("{with_other} --token {token}")).ok();
        assert!(sandbox.path("other/r/node.bootstrap").exists());

        sandbox.run(command).ok();
        drop(replica);
        sandbox.shell("rm -r data blobs; cp -r admin/r second").ok();
        let second = sandbox.run("cluster bootstrap --config second/node.toml");
        assert_eq!(second.code(), 1, "after `{command}`");
    }
}

#[test]
fn the_token_of_every_removed_node_is_revoked_also_after_an_interruption() {
    let cluster = Cluster::with("--replicas 1 --caches 3");
    let expect_revoked = |node: &str| {
        let (token, url) =
            (cluster.read(&format!("cluster/{node}/token")), cluster.node("replica-1").url);
        assert_eq!(cluster.run(&format!("head --url {url} --token {token}")).code(), 1, "{node}");
    };
    let drain = "cluster drain-cache cache-1 --dir cluster";
    interrupt(&cluster, drain);
    cluster.run(drain).ok();
    expect_revoked("cache-1");

    interrupt(&cluster, "cluster drain-cache cache-2 --dir cluster");
    cluster.run("down --dir cluster").ok();
    cluster.restart();
    expect_revoked("cache-2");

    for (kind, node) in [("search-node", "search-1"), ("git-gateway", "git-1")] {
        cluster.run(&format!("cluster remove-{kind} {node} --dir cluster")).ok();
        expect_revoked(node);
    }
}

#[test]
fn a_restart_that_ended_between_a_stop_and_a_start_can_be_run_again() {
    let cluster = Cluster::with("--caches 0 --git-gateways 0 --search-nodes 0");
    // The replica cannot be started while its log file cannot be opened.
    cluster.shell("cd cluster/replica-1; rm node.log; mkdir node.log").ok();
    assert_eq!(cluster.run("cluster restart --dir cluster").code(), 1);
    cluster.shell("rmdir cluster/replica-1/node.log; trunkline cluster restart --dir cluster").ok();
}

/// Describes three replicas in `three.toml`.
fn describe_three_replicas(sandbox: &Sandbox) {
    let mut text = format!("tls = false\nstore.folder = {:?}\n", sandbox.path("new-blobs"));
    for n in 0..3 {
        let (port, peer_port) = (sandbox.port(20 + n), sandbox.port(23 + n));
        let data = sandbox.path(&format!("data-{n}"));
        text += &format!(
            "[[replicas]]\nname = 'r{n}'\nhost = '127.0.0.1'\nport = {port}\n\
             peer_port = {peer_port}\ndata_dir = {data:?}\n"
        );
    }
    sandbox.write("three.toml", text);
}

fn serve_replica(sandbox: &Sandbox, name: &str) -> Running {
    let config = format!("--config machines/{name}/node.toml");
    Running::start(&mut sandbox.trunkline(&format!("serve replica {config}")))
}

fn as_admin_of_folder(sandbox: &Sandbox, command: &str) -> crate::harness::Run {
    let settings = "unset TRUNKLINE_URL TRUNKLINE_TOKEN; TRUNKLINE_CONFIG=admin/client.toml";
    sandbox.shell(&format!("{settings} trunkline {command}"))
}

/// Starts all three, and kills one in the second before the leader first asks for their feature levels.
fn start_two_of_three_replicas(sandbox: &Sandbox) -> [Running; 2] {
    sandbox.shell("trunkline init three.toml --dir admin; cp -r admin machines").ok();
    sandbox
        .shell(
            "for n in 0 1 2; do trunkline cluster bootstrap --config machines/r$n/node.toml; done",
        )
        .ok();
    let [first, second, _killed] = ["r0", "r1", "r2"].map(|name| serve_replica(sandbox, name));
    for n in 0..2 {
        let check = format!("curl -sf http://127.0.0.1:{}/healthz", sandbox.port(20 + n));
        wait_until("it serves", || sandbox.shell(&check).code() == 0);
    }
    [first, second]
}

#[test]
fn a_restored_cluster_has_the_newest_rules_although_a_replica_dies_at_once() {
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "1")]);
    let (reader, _) = cluster.created_token("--name backup --role read");
    cluster.run(&format!("backup safe --token {reader}")).ok();
    describe_three_replicas(&cluster);
    cluster.run("restore safe --dir admin --store three.toml").ok();
    let _replicas = start_two_of_three_replicas(&cluster);
    wait_until("a backup succeeds", || {
        as_admin_of_folder(&cluster, "backup safe --take-over").code() == 0
    });
    assert!(as_admin_of_folder(&cluster, "audit").ok().contains("audit_gap"));
}

#[test]
fn the_first_admin_token_gets_its_event_although_a_replica_dies_at_once() {
    let sandbox = Sandbox::new();
    describe_three_replicas(&sandbox);
    let _early = start_two_of_three_replicas(&sandbox);
    wait_until("a leader serves", || as_admin_of_folder(&sandbox, "head").code() == 0);
    let _ = as_admin_of_folder(&sandbox, "cluster status --dir admin");
    assert!(!sandbox.path("admin/r0/node.bootstrap").exists());
    let _late = serve_replica(&sandbox, "r2");
    let create = "token create --name ada --role read";
    wait_until("tokens can be created", || as_admin_of_folder(&sandbox, create).code() == 0);
    let events = as_admin_of_folder(&sandbox, "audit").ok();
    assert_eq!(events.matches(r#"name="admin""#).count(), 1, "{events}");
}
