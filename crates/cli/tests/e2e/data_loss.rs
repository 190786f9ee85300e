//! `cluster accept-data-loss` and `cluster rewrite-record`, as an operator sees them.

use rustix::process::Signal;

use crate::folder_checks::{edit_description, expect_refusal};
use crate::harness::{Cluster, Running, wait_until};
use crate::new_machines::ONLY_REPLICAS;
use crate::operations::wait_for_voters;

const ACCEPT: &str = "cluster accept-data-loss --dir cluster";

fn trunk_id(cluster: &Cluster) -> String {
    cluster.run("cluster status --json").json()["trunk"].to_string()
}

fn stopped_with_replica_3_behind() -> Cluster {
    let cluster = Cluster::with("--caches 0 --git-gateways 0");
    cluster.land("First", &[("a", "1")]);
    cluster.stop("replica-3", Signal::TERM);
    cluster.land("Second", &[("a", "2")]);
    ["replica-1", "replica-2"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    cluster
}

#[test]
fn a_loss_founds_a_new_trunk_that_caches_and_returning_replicas_follow() {
    let mut cluster = Cluster::start();
    let (old_trunk, old_token) = (trunk_id(&cluster), cluster.manifest().token);
    assert_eq!(cluster.run(&format!("{ACCEPT} --yes")).code(), 1, "there is a leader");
    cluster.run("token create --name listed --role read").ok();
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("a", "kept")]));
    cluster.run("token create --name unlisted --role read").ok();
    cluster.land("Lost", &[("a", "lost")]);
    cluster.run("checkout before").ok();
    let text = |cluster: &Cluster, node| cluster.get(node, "/v1/file/2/a").body;
    for cache in ["cache-1", "cache-2"] {
        wait_until("the cache has the land", || text(&cluster, cache) == b"lost");
    }
    cluster.lose_all_but_the_survivor();

    assert_ne!(trunk_id(&cluster), old_trunk);
    let refusal = cluster.run(&format!("head --json --token {old_token}")).error_json(1);
    assert_eq!(refusal["error"], "wrong_trunk");
    let listed = cluster.run("token list --json").ok();
    assert!(!listed.contains("\"listed\"") && !listed.contains("\"unlisted\""), "{listed}");
    assert_eq!(cluster.shell("trunkline checkout after >&2; cat after/a").ok(), "kept");
    assert_eq!(cluster.land("New", &[("a", "new")]), 2);

    cluster.restart();
    wait_for_voters(&cluster, &["replica-1", "replica-2", "replica-3"]);
    for node in ["cache-1", "cache-2", "replica-2", "replica-3"] {
        wait_until("the node serves the new land", || {
            let text = text(&cluster, node);
            assert_ne!(text, b"lost");
            text == b"new"
        });
    }
    cluster.stop("replica-1", Signal::KILL);
    assert_eq!(cluster.land("Without the survivor", &[]), 3);
}

#[test]
fn the_best_disk_is_chosen_and_nothing_changes_without_a_confirmation() {
    let mut cluster = stopped_with_replica_3_behind();
    let _running = ["replica-1", "replica-3"].map(|name| cluster.start_alone(name));
    let key = cluster.read("cluster/keys/signing.key");
    let plan = cluster.run(ACCEPT);
    assert!(plan.code() == 2 && plan.to_string().contains("continue from replica-1"), "{plan}");
    assert!(plan.to_string().contains("replica-2 does not answer"), "{plan}");
    assert_eq!(cluster.read("cluster/keys/signing.key"), key);
    cluster.accept_data_loss();
    assert_eq!(cluster.run("cat a").ok(), "2");
}

#[test]
fn a_confirmation_gives_up_no_replica_that_answered_when_the_plan_was_shown() {
    let mut cluster = stopped_with_replica_3_behind();
    let [best, _lagging] = ["replica-1", "replica-3"].map(|name| cluster.start_alone(name));
    assert_eq!(cluster.run(ACCEPT).code(), 2);
    drop(best);
    let refusal = cluster.run(&format!("{ACCEPT} --yes"));
    assert!(refusal.code() == 1 && refusal.to_string().contains("replica-1 answered"), "{refusal}");

    assert!(cluster.run(ACCEPT).to_string().contains("continue from replica-3"));
    cluster.accept_data_loss();
}

#[test]
fn names_that_were_revoked_work_on_the_new_trunk_and_can_be_revoked_again() {
    let mut cluster = Cluster::with("--caches 1 --git-gateways 0");
    cluster.stop_the_survivor_at(cluster.land("Kept", &[]));
    for name in ["cache:cache-1", "admin"] {
        let url = cluster.node("replica-2").url;
        cluster.run(&format!("token revoke --no-wait {name} --url {url}")).ok();
    }
    cluster.lose_all_but_the_survivor();
    let boss = cluster.run("token create --name boss --role admin").ok();
    cluster.run(&format!("token revoke --no-wait admin --token {boss}")).ok();
    wait_until("the folder's token is void", || cluster.run("head").code() == 1);
}

/// The command has recorded its decision, and is killed before it has written any key.
#[test]
fn up_finishes_an_interrupted_run_and_a_replica_with_old_keys_stays_out() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --git-gateways 0");
    cluster.land("Kept", &[("a", "kept")]);
    let (old_trunk, old_token) = (trunk_id(&cluster), cluster.manifest().token);
    cluster.shell("trunkline down --dir cluster; cp -a cluster/replica-1 cluster/returning").ok();
    let decision = format!("earlier_trunks = [{old_trunk}]\nsurvivor = 'replica-1'\n");
    cluster.write("cluster/keys/succession.toml", decision);
    let cluster = cluster.start_again("");
    assert_ne!(trunk_id(&cluster), old_trunk);
    assert_eq!(cluster.run("cat a").ok(), "kept");

    cluster.run("down --dir cluster").ok();
    let serve = ["serve", "replica", "--config", "cluster/returning/node.toml"];
    let program = &cluster.node("replica-1").command[0];
    let _returning = Running::start(cluster.command(program).args(serve));
    wait_until("it asks for its new folder", || {
        let url = cluster.node("replica-1").url;
        let status = cluster.run(&format!("cluster status --url {url} --token {old_token}"));
        status.to_string().contains("has ended this trunk")
    });
}

/// No disk holds the record's position, so only a new trunk gets past it.
#[test]
fn a_loss_gets_past_a_record_that_is_listed_but_cannot_be_read() {
    let mut cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    cluster.land("First", &[("a", "1")]);
    cluster.shell("trunkline down --dir cluster; cd cluster/blobs/positions/*; mkdir 999-1").ok();
    let _only = cluster.start_alone("replica-1");
    wait_until("the replica reports the record", || {
        cluster.run("cluster status").to_string().contains("is damaged")
    });
    let refusal = cluster.run("cluster rewrite-record");
    assert!(refusal.code() == 1 && refusal.to_string().contains("accept-data-loss"), "{refusal}");
    cluster.accept_data_loss();
    assert_eq!(cluster.run("cat a").ok(), "1");
    assert_eq!(cluster.land("Second", &[]), 2);
}

#[test]
fn a_lost_record_is_rewritten_without_a_new_trunk() {
    let cluster = Cluster::with("--caches 0 --git-gateways 0");
    cluster.land("First", &[("a", "1")]);
    wait_until("the leader has left a record", || cluster.path("cluster/blobs/positions").exists());
    cluster.shell("trunkline down --dir cluster; rm -r cluster/blobs/positions").ok();
    let _two = ["replica-1", "replica-2"].map(|name| cluster.start_alone(name));
    let refusal = cluster.run("cluster rewrite-record");
    assert!(refusal.to_string().contains("replica-3 does not answer"), "{refusal}");
    let _third = cluster.start_alone("replica-3");
    wait_until("all answer", || cluster.run("cluster rewrite-record").code() == 0);
    wait_until("there is a leader", || cluster.run("head").code() == 0);
    assert_eq!(cluster.land("Second", &[("a", "2")]), 2);
}

#[test]
fn a_single_replica_that_nothing_can_check_needs_the_operators_word() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    for (seq, loss) in (1..).zip([": > newest-commit", ": > newest-record", "rm newest-*", "rm *"])
    {
        cluster
            .shell(&format!("trunkline down --dir cluster; cd cluster/blobs/positions/* && {loss}"))
            .ok();
        let _only = cluster.start_alone("replica-1");
        wait_until("the replica reports the loss", || {
            cluster.run("cluster status").to_string().contains("rewrite-record")
        });
        expect_refusal(&cluster, "cluster rewrite-record", "reuse their numbers");
        cluster.run("cluster rewrite-record --disk-is-current").ok();
        wait_until("there is a leader", || cluster.run("head").code() == 0);
        assert_eq!(cluster.land("Next", &[("a", loss)]), seq);
    }
}

#[test]
fn a_running_replica_that_the_folder_has_forgotten_is_not_passed_over() {
    let cluster = stopped_with_replica_3_behind();
    let [best, _lagging] = ["replica-1", "replica-3"].map(|name| cluster.start_alone(name));
    edit_description(&cluster, |it| _ = it["replicas"].as_array_mut().unwrap().remove(0));
    expect_refusal(&cluster, &format!("{ACCEPT} --yes"), "replica-1 runs at");
    drop(best);
    let plan = cluster.run(ACCEPT).to_string();
    assert!(plan.contains("replica-1 does not answer, so its data is given up"), "{plan}");
}

#[test]
fn a_sound_state_beside_a_damaged_or_lost_log_can_be_the_survivor() {
    let garble = "for file in log/*.raftlog; do printf %0512d 7 | dd of=$file conv=notrunc; done";
    for damage in [garble, "rm -r log"] {
        let mut cluster = Cluster::with(ONLY_REPLICAS);
        cluster.stop("replica-3", Signal::TERM);
        cluster.stop_the_survivor_at(cluster.land("First", &[("a", "1")]));
        cluster.wipe("replica-2");
        cluster.shell(&format!("cd cluster/replica-1/data; {damage}")).ok();
        let _running =
            ["replica-1", "replica-2", "replica-3"].map(|name| cluster.start_alone(name));
        wait_until("the plan names the empty replica", || {
            cluster.run(ACCEPT).to_string().contains("replica-2 has an empty or damaged state")
        });
        cluster.accept_data_loss();
        assert_eq!(cluster.run("cat a").ok(), "1");
    }
}

#[test]
fn nothing_is_given_up_while_the_new_trunk_would_wait_for_a_blob_store() {
    let mut cluster = Cluster::with(ONLY_REPLICAS);
    cluster.stop_the_survivor_at(cluster.land("First", &[("a", "1")]));
    let add_lost_store = "trunkline down --dir cluster; cd cluster; cp cluster.toml one-store.toml
        printf '[second_store]\\nfolder = \"lost\"\\n' >> cluster.toml; trunkline init cluster.toml --dir .";
    cluster.shell(add_lost_store).ok();
    let (survivor, key) =
        (cluster.start_alone("replica-1"), cluster.read("cluster/keys/signing.key"));
    expect_refusal(&cluster, &format!("{ACCEPT} --yes"), "needs every blob store");
    assert_eq!(cluster.read("cluster/keys/signing.key"), key);

    drop(survivor);
    cluster.run("init cluster/one-store.toml --dir cluster").ok();
    let _survivor = cluster.start_alone("replica-1");
    cluster.accept_data_loss();
    assert_eq!(cluster.land("Second", &[]), 2);
}

#[test]
fn the_audit_stream_shows_added_nodes_and_an_accepted_loss() {
    let mut cluster = Cluster::with(ONLY_REPLICAS);
    for (kind, port) in ["cache", "git-gateway", "search-node"].into_iter().zip(20..) {
        let port = cluster.port(port);
        cluster.run(&format!("cluster add-{kind} {kind} --port {port} --dir cluster")).ok();
    }
    let old_trunk = trunk_id(&cluster);
    cluster.stop_the_survivor_at(cluster.land("Kept", &[]));
    cluster.lose_all_but_the_survivor();
    let mut events = cluster.audit_events("");
    let loss = events.pop().unwrap();
    assert!(
        loss["by"] == "cluster accept-data-loss"
            && old_trunk.contains(loss["trunk"].as_str().unwrap()),
        "{loss}"
    );
    let mut names = Vec::from_iter(events.iter().map(|event| &event["name"]));
    names.dedup();
    assert_eq!(names, ["admin", "web", "cache:cache", "git:git-gateway", "search:search-node"]);
}

#[test]
fn a_run_that_was_killed_while_it_stopped_the_nodes_can_be_repeated() {
    let mut cluster = Cluster::with(ONLY_REPLICAS);
    cluster.stop_the_survivor_at(cluster.land("Kept", &[("a", "1")]));
    cluster.shell("trunkline down --dir cluster; echo replica-1 > cluster/restarting.txt").ok();
    cluster.accept_data_loss();
    assert_eq!(cluster.run("cat a").ok(), "1");
}
