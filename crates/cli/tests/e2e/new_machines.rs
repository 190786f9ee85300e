//! Replicas move to new machines, which are other loopback addresses here.

use rustix::process::Signal;

use crate::harness::{Cluster, Running, wait_until};

pub const ONLY_REPLICAS: &str = "--caches 0 --git-gateways 0 --search-nodes 0";

/// Makes the folder `admin`, in which commands only list their steps, as for separate machines.
fn administer_from_afar(cluster: &Cluster) {
    let copy = "mkdir admin; cd cluster; cp -a keys c*.toml ../admin; ln -s $PWD/blobs ../admin";
    cluster.shell(copy).ok();
}

fn replace(name: &str) -> String {
    format!("cluster replace-replica {name} --host 127.0.0.2 --dir admin")
}

/// Returns the new process once it is ready, and the steps that the command has listed.
fn move_replica(cluster: &Cluster, name: &str) -> (Running, String) {
    let steps = cluster.run(&replace(name)).ok();
    let serve = format!("serve replica --config admin/{name}/node.toml");
    let running = Running::start(&mut cluster.trunkline(&serve));
    let probe = format!("curl -sf {}/healthz", cluster.node(name).url.replace(".0.1", ".0.2"));
    wait_until("the new machine is ready", || cluster.shell(&probe).code() == 0);
    (running, steps)
}

#[test]
fn a_new_machine_ends_the_wait_for_a_lost_one_and_nothing_is_lost() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    administer_from_afar(&cluster);
    cluster.stop("replica-3", Signal::KILL);
    cluster.land("First", &[("a", "1")]);
    cluster.stop("replica-2", Signal::KILL);
    assert_eq!(cluster.run(&replace("replica-3")).code(), 75, "no majority has its data");

    let _crashed = cluster.start_alone("replica-2");
    let (_new, steps) = move_replica(&cluster, "replica-3");
    assert!(steps.contains("switched off for good"), "{steps}");
    assert_eq!(cluster.land("Second", &[("a", "2")]), 2);
}

#[test]
fn a_move_that_crashes_have_interrupted_can_be_repeated() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    administer_from_afar(&cluster);
    cluster.land("First", &[("a", "1")]);
    cluster.stop("replica-3", Signal::KILL);
    cluster.run(&replace("replica-3")).ok();
    // The successor gets no vote while the leader cannot record it.
    wait_until("there is a record", || cluster.path("cluster/blobs/positions").exists());
    let break_records = "cd cluster/blobs; mv positions ../..; ln -sT positions positions";
    let pause = |signal| ["replica-1", "replica-2"].map(|name| cluster.signal(name, signal));
    pause(Signal::STOP);
    cluster.shell(break_records).ok();
    pause(Signal::CONT);
    let serve = "serve replica --config admin/replica-3/node.toml";
    let learner = Running::start(&mut cluster.trunkline(serve));
    let url = cluster.node("replica-3").url.replace(".0.1", ".0.2");
    let probe =
        format!("curl -s {url}/metrics | grep '^trunkline_snapshots_installed_total [1-9]'");
    wait_until("the successor has data", || cluster.shell(&probe).code() == 0);
    ["replica-1", "replica-2"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    cluster.shell("rm cluster/blobs/positions; mv positions cluster/blobs").ok();
    let _crashed = ["replica-1", "replica-2"].map(|name| cluster.start_alone(name));

    let generation = || {
        let config: toml::Table = cluster.read("admin/replica-3/node.toml").parse().unwrap();
        config["generation"].as_integer()
    };
    let earlier = generation();
    cluster.run(&replace("replica-3")).ok();
    assert!(generation() > earlier);
    drop(learner);
    cluster.shell("rm -r admin/replica-3/data").ok();
    let _new = Running::start(&mut cluster.trunkline(serve));
    wait_until("there is a leader", || {
        cluster.get("replica-1", "/v1/head?fresh=true").status == 200
    });
    assert_eq!(cluster.land("Second", &[("a", "2")]), 2);
}

#[test]
fn a_replica_of_a_bare_majority_moves_while_its_old_machine_runs() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    administer_from_afar(&cluster);
    cluster.stop("replica-3", Signal::KILL);
    cluster.land("First", &[("a", "1")]);
    let (_new, steps) = move_replica(&cluster, "replica-2");
    assert!(steps.contains("Keep the old replica running"), "{steps}");
    cluster.stop("replica-2", Signal::TERM);
    wait_until("there is a leader", || {
        cluster.get("replica-1", "/v1/head?fresh=true").status == 200
    });
    assert_eq!(cluster.land("Second", &[("a", "2")]), 2);
}

#[test]
fn the_missing_replicas_are_replaced_after_a_loss_of_data() {
    let mut cluster = Cluster::with(ONLY_REPLICAS);
    cluster.stop_the_survivor_at(cluster.land("First", &[("a", "1")]));
    cluster.lose_all_but_the_survivor();
    administer_from_afar(&cluster);
    let _new = ["replica-2", "replica-3"].map(|name| move_replica(&cluster, name));
}

#[test]
fn an_empty_replica_finds_peers_that_have_all_moved() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    administer_from_afar(&cluster);
    cluster.land("First", &[("a", "1")]);
    let _new = ["replica-2", "replica-3"].map(|name| {
        let new = move_replica(&cluster, name);
        cluster.stop(name, Signal::TERM);
        new
    });
    cluster.wipe("replica-1");
    let _empty = cluster.start_alone("replica-1");
    wait_until("it has rejoined", || cluster.get("replica-1", "/v1/file/1/a").body == b"1");
}

#[test]
fn a_move_is_in_the_audit_stream() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    cluster.run("token create --name ada --role read").ok();
    administer_from_afar(&cluster);
    let _new = move_replica(&cluster, "replica-3");
    let events = cluster.run("audit").ok();
    let is_move = |line: &str| line.contains("replica_addition") && line.contains("127.0.0.2");
    assert!(events.lines().any(is_move), "{events}");
}

#[test]
fn verify_names_a_member_whose_port_no_replica_knows() {
    let cluster = Cluster::with(ONLY_REPLICAS);
    administer_from_afar(&cluster);
    let port = cluster.port(0);
    cluster
        .run(&format!("cluster add-replica added --host 127.0.0.2 --port {port} --dir admin"))
        .ok();
    let verdict = cluster.run("verify");
    assert!(verdict.code() == 75 && verdict.to_string().contains("added"), "{verdict}");
}
