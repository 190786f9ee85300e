//! Working copies after `cluster accept-data-loss` has given up lands and their numbers.

use rustix::process::Signal;
use trunkline_client::HeadFloor;
use trunkline_model::Seq;

use super::interrupted::{killer, was_killed};
use super::{Kind, elsewhere};
use crate::harness::{Cluster, Running, wait_until};

/// A cluster with land 1, whose later lands `replica-1` will never hear of.
fn before_a_loss() -> Cluster {
    let cluster = Cluster::with("--caches 1");
    elsewhere(&cluster, "echo kept | tee a b > c");
    wait_until("the survivor has it", || cluster.get("replica-1", "/v1/file/1/a").status == 200);
    cluster.stop("replica-1", Signal::TERM);
    cluster
}

/// Goes on from land 1, on the replica that is returned.
fn lose_later_lands(cluster: &Cluster) -> Running {
    cluster.stop("replica-2", Signal::KILL);
    cluster.stop("replica-3", Signal::KILL);
    let survivor = cluster.node("replica-1");
    let running =
        Running::start(cluster.command(&survivor.command[0]).args(&survivor.command[1..]));
    wait_until("it is back", || cluster.get("replica-1", "/v1/status").status == 200);
    cluster.run(&format!("cluster accept-data-loss --yes --url {}", survivor.url)).ok();
    wait_until("the cache has the survivor's head", || {
        let answer = cluster.get("cache-1", "/v1/head?min=0");
        answer.status == 200 && answer.json()["seq"] == 1
    });
    running
}

#[test]
fn copies_of_a_lost_land_are_refused_and_keep_their_work_while_others_go_on() {
    let (cluster, kinds) = (before_a_loss(), Kind::all());
    kinds.iter().for_each(|kind| kind.make(&cluster, &format!("kept-{kind:?}")));
    elsewhere(&cluster, "echo lost > a");
    for kind in &kinds {
        kind.make(&cluster, &format!("lost-{kind:?}"));
        let work = "echo mine >> a; trunkline commit -m Mine; echo edit > b";
        cluster.shell(&format!("cd lost-{kind:?}; {work}")).ok();
    }
    cluster.run("checkout sparse b").ok();
    let _survivor = lose_later_lands(&cluster);

    let expect_refusal = |folder: &str, command: &str| {
        let refusal = cluster.run_in(folder, &format!("{command} --json")).error_json(1);
        assert_eq!(refusal["error"], "wrong_trunk", "{command} in {folder}");
    };
    let expect_refusals = || {
        for folder in kinds.iter().map(|kind| format!("lost-{kind:?}")) {
            expect_refusal(&folder, "land");
            expect_refusal(&folder, "pull");
            let status = cluster.run_in(&folder, "status").ok();
            assert!(status.contains("Based on trunk 2") && status.contains("Mine"), "{status}");
            assert_eq!(cluster.shell(&format!("cat {folder}/[ab]")).ok(), "lost\nmine\nedit\n");
        }
    };
    // While their number is free, when it is the head, and when it is behind the head.
    expect_refusals();
    for (seq, kind) in (2..).zip(&kinds) {
        let folder = format!("kept-{kind:?}");
        assert_eq!(cluster.run_in(&folder, "pull --json").json()["seq"], seq - 1);
        cluster.write(&format!("{folder}/c"), format!("{kind:?}"));
        assert_eq!(cluster.run_in(&folder, "land -m New --json").json()["seq"], seq);
        expect_refusals();
    }
    expect_refusal("sparse", "paths add c");
    expect_refusal("sparse", "backout 2");
    assert_eq!(cluster.run("cat a").ok(), "kept\n");
    if kinds.contains(&Kind::Overlay) {
        cluster.shell("umount lost-Overlay").ok();
        expect_refusal(".", "checkout --resume lost-Overlay");
    }
}

#[test]
fn a_lost_land_that_its_working_copy_has_not_moved_past_lands_again() {
    if !crate::harness::needs::programs(&["strace"]) {
        return;
    }
    let cluster = before_a_loss();
    Kind::Plain.make(&cluster, "work");
    cluster.shell("cd work; echo mine > a; trunkline commit -m Mine").ok();
    // `land` saves its state before it sends, when it is acknowledged, and when it has moved.
    assert!(was_killed(&cluster, &killer("rename", 3), "land"));
    assert_eq!(cluster.run("cat a").ok(), "mine\n");
    assert_eq!(cluster.run_in("work", "status --json").json()["base"], 1);
    let _survivor = lose_later_lands(&cluster);
    cluster
        .shell("trunkline checkout other --at 1; cd other; echo new > b; trunkline land -m New")
        .ok();

    cluster.run_in("work", "pull").ok();
    assert_eq!(cluster.shell("cat work/a work/b").ok(), "mine\nnew\n");
    assert_eq!(cluster.run_in("work", "land --json").json()["seq"], 3);
}

#[test]
fn a_lost_version_of_a_draft_is_not_taken_for_the_one_that_lands() {
    let cluster = Cluster::with("--caches 1");
    elsewhere(&cluster, "echo kept > a");
    Kind::Plain.make(&cluster, "work");
    cluster.shell("cd work; echo older > a; trunkline draft save -m Fix").ok();
    wait_until("the survivor has it", || cluster.get("replica-1", "/v1/file/d1/a").status == 200);
    cluster.stop("replica-1", Signal::TERM);
    cluster.shell("cd work; echo newer > a; trunkline draft save").ok();
    let _survivor = lose_later_lands(&cluster);

    assert_eq!(cluster.run_in("work", "submit").code(), 1);
    cluster.shell("cd work; trunkline submit d1; trunkline pull; trunkline land").ok();
    assert_eq!(cluster.run("cat a").ok(), "newer\n");
}

#[test]
fn a_machine_follows_an_accepted_loss_but_not_a_disk_that_has_gone_back_since() {
    let cluster = before_a_loss();
    elsewhere(&cluster, "echo lost > a");
    cluster.run("checkout before").ok();
    let _survivor = lose_later_lands(&cluster);
    cluster.run("checkout after").ok();
    assert_eq!(cluster.shell("cat after/a").ok(), "kept\n");

    // A machine that has seen a higher number in this era is in the place of one whose cluster went back.
    let heads = cluster.shell("echo $TRUNKLINE_CACHE_DIR/heads").ok();
    let trunk = cluster.get("replica-1", "/v1/status").json()["trunk"].as_str().unwrap().parse();
    HeadFloor::open(heads.trim().as_ref(), trunk.unwrap()).unwrap().raise(Seq(2));
    let refusal = cluster.run("checkout later --json").error_json(1);
    assert_eq!(refusal["error"], "wrong_trunk");
    assert!(refusal["message"].as_str().unwrap().contains("delete `heads`"), "{refusal}");
    cluster.shell("trunkline daemon stop; rm -r $TRUNKLINE_CACHE_DIR/heads").ok();
    cluster.run("checkout later").ok();
}
