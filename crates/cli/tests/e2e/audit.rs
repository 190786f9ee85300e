//! The audit stream and the access log.

use serde_json::{Value, json};

use crate::harness::{Cluster, Running, wait_until};
use crate::review::Person;

impl Cluster {
    /// The lines of a node's access log, once one of them has this value in this field.
    pub fn access_log_with(&self, node: &str, field: &str, value: &str) -> Vec<Value> {
        let mut lines: Vec<Value> = Vec::new();
        wait_until("the access log has the line", || {
            let text = std::fs::read_to_string(self.node(node).data_dir.join("access.log"));
            lines = text.unwrap_or_default().lines().flat_map(serde_json::from_str).collect();
            lines.iter().any(|line| line[field] == value)
        });
        lines
    }

    /// What `trunkline audit` prints with these flags.
    pub fn audit_events(&self, flags: &str) -> Vec<Value> {
        let lines = self.run(&format!("audit --json {flags}")).ok();
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

#[test]
fn every_replica_tells_administrators_who_did_what() {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    let follower = Running::start(&mut cluster.trunkline("audit --json --follow"));
    let (token, serial) = cluster.created_token("--name ada --role admin --path app");
    let ada = Person { cluster: &cluster, token };
    Person::admin(&cluster).land("rules", &[("app/POLICY", "owners = ['ada']")]).ok();
    Person::admin(&cluster).land_with("fix", &[("app/a", "a")], json!({"override": "outage"})).ok();
    let refusal = cluster.run(&format!("audit --token {}", ada.token)).to_string();
    assert!(refusal.contains("use an admin token with no path limit"), "{refusal}");
    let script = format!(
        "trunkline branch create stable --at 2; trunkline branch close stable; trunkline branch close stable
         trunkline tag create v1 --at 1; trunkline tag delete v1
         trunkline token revoke --serial {serial}; trunkline token revoke ada"
    );
    cluster.shell(&script).ok();

    let events = cluster.audit_events("");
    for replica in cluster.names("replica") {
        assert_eq!(cluster.audit_events(&format!("--url {}", cluster.node(&replica).url)), events);
    }
    assert_eq!(cluster.audit_events("--from 8"), events[7..]);
    let mut shown = String::new();
    for mut event in events {
        assert_eq!(serde_json::from_str::<Value>(&follower.next_line()).unwrap(), event);
        let fields = event.as_object_mut().unwrap();
        assert!(fields.remove("time").unwrap().as_i64() > Some(1_700_000_000));
        fields.remove("expires");
        shown += &format!("{event}\n");
    }
    insta::assert_snapshot!(shown, @r#"
    {"acts_for":null,"by":"admin","event":1,"kind":"token_created","name":"admin","offline":false,"paths":[],"role":"admin","serial":0}
    {"acts_for":null,"by":"admin","event":2,"kind":"token_created","name":"cache:cache-1","offline":false,"paths":[],"role":"read","serial":0}
    {"acts_for":null,"by":"admin","event":3,"kind":"token_created","name":"search:search-1","offline":false,"paths":[],"role":"read","serial":0}
    {"acts_for":null,"by":"admin","event":4,"kind":"token_created","name":"web","offline":false,"paths":[],"role":"read","serial":0}
    {"acts_for":null,"by":"admin","event":5,"kind":"token_created","name":"ada","offline":false,"paths":["app"],"role":"admin","serial":1}
    {"at":"1","by":"admin","event":6,"folders":["app"],"kind":"policy_changed"}
    {"at":"2","by":"admin","event":7,"kind":"policy_overridden","reason":"outage"}
    {"at":"2","by":"admin","event":8,"kind":"branch_created","name":"stable"}
    {"by":"admin","event":9,"kind":"branch_closed","name":"stable"}
    {"at":"1","by":"admin","event":10,"kind":"tag_created","name":"v1"}
    {"by":"admin","event":11,"kind":"tag_deleted","name":"v1"}
    {"by":"admin","event":12,"kind":"serial_revoked","serial":1}
    {"by":"admin","event":13,"kind":"name_revoked","name":"ada"}
    "#);

    cluster.run("cluster remove-replica replica-3 --dir cluster").ok();
    let removal = cluster.run("audit --from 14").ok();
    assert!(removal.contains(r#"admin  replica_removal_requested  name="replica-3""#), "{removal}");
}

#[test]
fn only_an_administrators_backup_holds_the_stream_and_a_restored_cluster_continues_it() {
    let cluster = Cluster::small();
    let (reader, _) = cluster.created_token("--name reader --role read");
    cluster.land("Rules", &[("app/POLICY", "owners = ['admin']")]);
    cluster.run(&format!("backup safe --token {reader}")).ok();
    assert!(!cluster.path("safe/audit").exists());
    cluster
        .shell("trunkline backup safe; trunkline tag create v1 --at 1; trunkline backup safe")
        .ok();
    let before = cluster.audit_events("");
    assert_eq!(before.len(), 8);

    cluster
        .shell("trunkline down --dir cluster; rm -r cluster; trunkline restore safe --dir cluster")
        .ok();
    let cluster = cluster.start_again("--replicas 1 --caches 1");
    let after = cluster.audit_events("");
    assert_eq!(after[..8], before);
    let founding = Vec::from_iter(after[8..].iter().map(|event| &event["name"]));
    assert_eq!(founding, ["admin", "cache:cache-1", "git:git-1", "search:search-1", "web"]);
    cluster
        .shell("trunkline tag delete v1; trunkline backup safe --take-over; ls safe/audit/14-*")
        .ok();

    cluster.shell("rm safe/audit/8-*").ok();
    let refusal = cluster.run("restore safe --dir other").to_string();
    assert!(refusal.contains("lacks the file with event 8"), "{refusal}");
}

#[test]
fn each_node_logs_who_read_what_but_not_each_file_and_never_a_token() {
    let cluster = Cluster::small();
    cluster.shell("trunkline checkout work; cd work; mkdir app; seq 200 | split -l 1 - app/; trunkline land -m Files").ok();
    let (token, serial) = cluster.created_token("--name ada --role land");
    let script = format!(
        "export TRUNKLINE_TOKEN={token} TRUNKLINE_CACHE_DIR=cache-ada no_proxy='*'
         trunkline checkout job app; git clone -q $(trunkline git-url app)"
    );
    cluster.shell(&script).ok();
    let ada = Person { cluster: &cluster, token };
    ada.land("one", &[("b", "b")]).ok();
    ada.get(&format!("/v1/file/1/{0}?token={0}", ada.token));
    ada.get(&format!("/v1/file/1/{}", ada.token.replace('.', "%2E")));
    cluster.get("cache-1", "/v1/file/1/KeyJar/eyJhbGciOiJSUzI1NiJ9.eyJzdWIiOiIxIn0.c2ln");
    cluster.access_log_with("cache-1", "path", "/v1/file/1/KeyJar/");
    cluster.run("token revoke ada").ok();
    assert_eq!(cluster.read_status("cache-1", &ada.token), 401);

    let mut lines = cluster.access_log_with("cache-1", "error", "unauthenticated");
    lines.retain(|line| {
        line["name"] == "ada" && line["serial"] == serial && line["address"] == "127.0.0.1"
    });
    let checkouts = Vec::from_iter(lines.iter().filter_map(|line| line.get("checkout")));
    assert_eq!(checkouts[0], &json!({"at": "1", "paths": ["app"], "path_count": 1}));
    assert_eq!(lines.last().unwrap()["status"], 401);
    assert!(lines.len() < 20, "{lines:?}");
    for node in ["replica-1", "git-1"] {
        cluster.access_log_with(node, "name", "ada");
    }
    assert_eq!(cluster.shell("grep tl1 cluster/*/data/access.log").code(), 1);
}

#[test]
fn a_node_that_was_added_to_a_stopped_cluster_gets_its_event_once_the_cluster_runs() {
    let cluster = Cluster::small();
    cluster.run("down --dir cluster").ok();
    let cache = format!(
        "[[caches]]\nname = 'late'\nregion = 'far'\nhost = '127.0.0.1'\nport = {}",
        cluster.port(20)
    );
    cluster.write(
        "cluster/cluster.toml",
        format!("{}\n{cache}", cluster.read("cluster/cluster.toml")),
    );
    cluster.run("init cluster/cluster.toml --dir cluster").ok();
    let cluster = cluster.start_again("");
    cluster.run("cluster status --dir cluster").ok();
    let events = cluster.audit_events("");
    assert_eq!(
        events.iter().filter(|event| event["name"] == "cache:late").count(),
        1,
        "{events:?}"
    );
}

#[test]
fn a_restored_cluster_that_has_saved_a_land_also_saves_the_events_of_its_first_tokens() {
    let cluster = Cluster::small();
    cluster.run("backup backup").ok();
    let cluster = crate::backups::destroy_and_restore(cluster, "backup");
    cluster.land("Later", &[("a", "a")]);
    let before = cluster.audit_events("");
    cluster.run("backup backup --take-over").ok();
    let second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let saved = second();
    wait_until("the next cluster's first tokens get a later time", || second() > saved);
    assert!(
        crate::backups::destroy_and_restore(cluster, "backup")
            .audit_events("")
            .starts_with(&before)
    );
}

#[test]
fn a_new_admin_token_from_init_gives_no_other_token_a_second_event() {
    let cluster = Cluster::small();
    let before = cluster.audit_events("").len();
    cluster
        .shell(
            "cp cluster/cluster.toml cluster/copy.toml; rm cluster/client.toml
        trunkline init cluster/copy.toml --dir cluster; trunkline cluster status --dir cluster",
        )
        .ok();
    let events = cluster.audit_events("");
    let names = Vec::from_iter(events[before..].iter().map(|it| it["name"].as_str().unwrap()));
    assert!(!names.is_empty() && names.iter().all(|it| it.starts_with("admin")), "{names:?}");
}

#[test]
fn a_loss_of_data_leaves_every_new_token_to_be_reported_although_the_folder_has_lost_its_settings()
{
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    let mark = "keys/founding.unaudited";
    wait_until("the first tokens have their events", || {
        let _ = cluster.run("cluster status --dir cluster");
        !cluster.path("cluster").join(mark).exists()
    });
    cluster.stop_the_survivor_at(cluster.land("First", &[("a", "a")]));
    for name in ["replica-2", "replica-3"] {
        cluster.stop(name, rustix::process::Signal::KILL);
    }
    let _survivor = cluster.start_alone("replica-1");
    // Without its manifest, the folder describes nodes that the operator runs.
    cluster.shell("rm cluster/client.toml; mv cluster/cluster.json manifest").ok();
    let accepted = cluster.run("cluster accept-data-loss --yes --dir cluster");
    cluster.shell("mv manifest cluster/cluster.json").ok();
    accepted.ok();
    assert_ne!(cluster.read(&format!("cluster/{mark}")), "only-admin");
}
