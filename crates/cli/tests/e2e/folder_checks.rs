//! `init` and the changes of nodes check what they need before they write anything.

use crate::harness::{Cluster, wait_until};
use crate::operations::wait_for_voters;

const ALONE: &str = "--replicas 1 --caches 0 --git-gateways 0 --search-nodes 0";
const INIT: &str = "init cluster/cluster.toml --dir cluster";

#[track_caller]
pub fn expect_refusal(cluster: &Cluster, command: &str, reason: &str) {
    let run = cluster.run(command);
    assert!(run.code() == 1 && run.to_string().contains(reason), "{run}");
}

pub fn edit_description(cluster: &Cluster, edit: impl FnOnce(&mut toml::Table)) {
    let mut description = cluster.read("cluster/cluster.toml").parse().unwrap();
    edit(&mut description);
    cluster.write("cluster/cluster.toml", description.to_string());
}

#[test]
fn a_copy_of_a_local_cluster_uses_its_own_blob_store() {
    let cluster = Cluster::with(ALONE);
    cluster.run(INIT).ok();
    assert!(cluster.read("cluster/cluster.toml").contains(r#"folder = "blobs""#));

    // This is what release 0.2.0 would have left of a cluster that was copied here from `old`.
    let copy = r#"trunkline down --dir cluster; cp -a cluster old
        sed -i "s|/cluster/|/old/|" cluster/cluster.json
        sed -i "s|^folder = .*|folder = '$PWD/old/blobs'|" cluster/cluster.toml cluster/*/node.toml"#;
    cluster.shell(copy).ok();
    let old_files = cluster.shell("find old/blobs -type f | sort").ok();
    cluster.restart();
    cluster.wait_until_stored(cluster.land("After the move", &[("a", "1")]));
    assert_eq!(cluster.shell("find old/blobs -type f | sort").ok(), old_files);
}

#[test]
fn init_replaces_no_key_that_only_the_nodes_still_have() {
    let cluster = Cluster::with(&format!("{ALONE} --tls"));
    cluster.land("First", &[("a", "1")]);
    cluster.shell("trunkline down --dir cluster; mv cluster/keys keys").ok();
    for command in [INIT, "up --detach --dir cluster"] {
        expect_refusal(&cluster, command, "holds the nodes of a trunk");
    }
    cluster.shell("trunkline init cluster/cluster.toml --dir other; cp -a other/keys cluster").ok();
    expect_refusal(&cluster, INIT, "the key of another trunk");
    cluster.shell("rm cluster/keys/*; cp cluster/replica-1/signing.key cluster/keys").ok();
    expect_refusal(&cluster, INIT, "the nodes trust that authority");
    cluster.shell(&format!("cp keys/ca.* cluster/keys; trunkline {INIT}")).ok();
    cluster.restart();
    assert_eq!(cluster.run("cat a").ok(), "1");
}

#[test]
fn init_forgets_no_replica_and_names_the_other_nodes_that_it_drops() {
    let cluster = Cluster::with(ALONE);
    cluster.shell("cp cluster/cluster.toml cluster/first.toml").ok();
    cluster.run(&format!("cluster add-replica new --port {} --dir cluster", cluster.port(20))).ok();
    expect_refusal(&cluster, "init cluster/first.toml --dir cluster", "lacks the cluster's new");
    cluster.shell("cd cluster; cp cluster.toml second.toml; cp first.toml cluster.toml").ok();
    expect_refusal(&cluster, INIT, "lacks the cluster's new");
    cluster.run("init cluster/second.toml --dir cluster").ok();

    cluster.run(&format!("cluster add-cache c --port {} --dir cluster", cluster.port(22))).ok();
    cluster.run("down --dir cluster").ok();
    let said = cluster.run("init cluster/second.toml --dir cluster").to_string();
    assert!(said.contains("no longer has c,"), "{said}");
}

#[test]
fn no_node_gets_a_folder_that_holds_or_lies_in_another() {
    let cluster = Cluster::with(ALONE);
    cluster.shell("ln -s cluster/replica-1/data link").ok();
    let add = format!("cluster add-cache c --port {} --dir cluster", cluster.port(20));
    for taken in
        ["cluster/replica-1/data", "link/cache", "cluster/blobs", "cluster/keys", "cluster"]
    {
        let command =
            format!("{add} --host localhost --data-dir {}", cluster.path(taken).display());
        expect_refusal(&cluster, &command, "a folder of its own");
    }
    cluster.run(&add).ok();
    edit_description(&cluster, |description| {
        let cache = description["caches"][0].as_table_mut().unwrap();
        cache.insert("data_dir".into(), "../replica-1/data".into());
    });
    expect_refusal(&cluster, INIT, "a folder of its own");

    // Release 0.2.0 accepted such a description.
    cluster.run("cluster drain-cache c --dir cluster").ok();
    assert!(cluster.path("cluster/replica-1/data/log").exists());
}

#[test]
fn a_replica_whose_folder_cannot_be_written_does_not_stay_a_member() {
    let cluster = Cluster::with(ALONE);
    let add = format!("cluster add-replica new --port {} --dir cluster", cluster.port(20));
    let description = cluster.read("cluster/cluster.toml");
    let bucket = format!(
        "[second_store.s3]\nendpoints = ['https://127.0.0.1:{}']\nbucket = 'b'\nregion = 'r'\n\
         access_key_id = 'id'\nsecret_key_file = 'deleted'\n",
        cluster.port(22)
    );
    cluster.write("cluster/cluster.toml", description.clone() + &bucket);
    expect_refusal(&cluster, &add, "cluster/deleted");
    wait_for_voters(&cluster, &["replica-1"]);
    cluster.write("cluster/cluster.toml", description);

    // No check foresees this, so the command ends as if it were killed after its first step.
    cluster.write("cluster/new", "a file in the place of the node's folder");
    assert_eq!(cluster.run(&add).code(), 1);
    cluster.run("cluster remove-replica new --dir cluster").ok();
    wait_for_voters(&cluster, &["replica-1"]);
}

#[test]
fn a_local_replica_keeps_its_data_when_its_move_to_another_machine_is_refused() {
    let cluster = Cluster::with("--caches 0 --git-gateways 0 --search-nodes 0");
    let refusal = cluster.run("cluster replace-replica replica-1 --host far.invalid --dir cluster");
    assert_eq!(refusal.code(), 2, "{refusal}");
    assert!(cluster.path("cluster/replica-1/data/log").exists());
    wait_until("it still serves", || cluster.get("replica-1", "/healthz").status == 200);
}

#[test]
fn down_does_not_make_a_local_cluster_of_one_from_init() {
    let cluster = Cluster::with(ALONE);
    cluster
        .shell("trunkline init cluster/cluster.toml --dir admin; trunkline down --dir admin")
        .ok();
    assert!(!cluster.path("admin/cluster.json").exists());
}
