//! Working copies after `cluster accept-data-loss` has given up lands.

use super::interrupted::{killer, was_killed};
use super::{Kind, elsewhere};
use crate::harness::{Cluster, wait_until};

/// A cluster with land 1, whose later lands `replica-1` will never hear of.
fn before_a_loss() -> Cluster {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    elsewhere(&cluster, "seq 9 | tee a b > c");
    cluster.stop_the_survivor_at(1);
    cluster
}

#[test]
fn checkouts_of_a_lost_land_are_refused_until_they_replay_their_work_on_the_new_trunk() {
    let mut cluster = before_a_loss();
    elsewhere(&cluster, "sed -i s/1/lost/ a; echo lost > new");
    let kinds = Vec::from_iter(Kind::all().into_iter().filter(|kind| *kind != Kind::Mount));
    for (kind, line) in kinds.iter().zip([5, 8]) {
        kind.make(&cluster, &format!("{kind:?}"));
        let work = format!("sed -i s/{line}/mine/ a; trunkline commit -m Mine; echo edit > {line}");
        cluster.shell(&format!("cd {kind:?}; {work}")).ok();
    }
    wait_until("the merge's ancestor is in the blob store", || {
        let metrics = String::from_utf8(cluster.get("replica-2", "/metrics").body).unwrap();
        trunkline_client::metric_value(&metrics, "trunkline_write_behind_backlog") == Some(0.0)
    });
    cluster.lose_all_but_the_survivor();

    // The first checkout finds a trunk that is shorter than its base, and the second another land 2.
    for (seq, folder) in (2..).zip(kinds.iter().map(|kind| format!("{kind:?}"))) {
        for command in ["land --json", "pull --json"] {
            assert_eq!(cluster.run_in(&folder, command).error_json(1)["error"], "wrong_trunk");
        }
        assert_eq!(cluster.run_in(&folder, "pull --reattach").code(), 3);
        // The file shows the user's version with the lost line, and then the head's.
        let resolve = format!(
            "cd {folder}; head -n 2 a | grep lost; sed -i '1,/^=======/d; /^>>>>>>>/d' a
            sed -i s/{}/mine/ a",
            3 * seq - 1
        );
        cluster.shell(&resolve).ok();
        let kept =
            format!("cd {folder}; test ! -e new; cat [58] .trunkline/displaced/2/lost-base/new");
        assert!(cluster.shell(&kept).ok().ends_with("edit\nlost\n"));
        assert_eq!(cluster.run_in(&folder, "land --json").json()["seq"], seq);
    }
    let landed = cluster.run("cat a").ok();
    assert!(landed.starts_with("1\n") && landed.matches("mine").count() == kinds.len(), "{landed}");
}

#[test]
fn a_commit_on_a_lost_land_does_not_overwrite_its_successor() {
    let mut cluster = before_a_loss();
    elsewhere(&cluster, "mkdir app; echo lost > app/a");
    cluster
        .shell("trunkline checkout work app; cd work; echo mine > app/a; trunkline commit -m Mine")
        .ok();
    cluster.lose_all_but_the_survivor();
    cluster.land("New", &[("app/a", "new\n")]);

    assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3);
    assert_eq!(cluster.run_in("work", "pull --abort").code(), 1);
    assert_eq!(cluster.run_in("work", "land").code(), 3);
    cluster.shell("cd work; echo both > app/a; trunkline land").ok();
    assert_eq!(cluster.run("cat app/a").ok(), "both\n");
}

#[test]
fn files_from_before_the_loss_come_back_as_conflicts() {
    let mut cluster = before_a_loss();
    elsewhere(&cluster, "echo lost > c");
    for kind in Kind::all() {
        kind.make(&cluster, &format!("{kind:?}"));
        let work = "echo reverted | tee a b > notes; trunkline revert --all
            echo mine > a; trunkline commit -m Mine";
        cluster.shell(&format!("cd {kind:?}; {work}")).ok();
    }
    cluster.run("daemon stop").ok();
    cluster.lose_all_but_the_survivor();
    cluster.land("New", &[("a", "new\n"), ("b", "new\n")]);

    for folder in Kind::all().iter().map(|kind| format!("{kind:?}")) {
        assert_eq!(cluster.run_in(&folder, "pull --reattach").code(), 3);
        cluster.run_in(&folder, "undo --to 2").ok();
        let files = cluster.shell(&format!("cd {folder}; cat a b notes")).ok();
        assert_eq!(files, "reverted\n".repeat(3));
        let refusal = cluster.run_in(&folder, "land -m Old --json").error_json(3);
        assert_eq!(refusal["paths"], serde_json::json!(["a", "b", "notes"]));
    }
}

#[test]
fn a_lost_land_that_its_working_copy_has_not_moved_past_lands_again() {
    if !crate::harness::needs::programs(&["strace"]) {
        return;
    }
    let mut cluster = before_a_loss();
    Kind::Plain.make(&cluster, "work");
    cluster.shell("cd work; echo mine > a; trunkline commit -m Mine").ok();
    // `land` saves its state before it sends, when it is acknowledged, and when it has moved.
    assert!(was_killed(&cluster, &killer("rename", 3), "land"));
    assert_eq!(cluster.run("cat a").ok(), "mine\n");
    assert_eq!(cluster.run_in("work", "status --json").json()["base"], 1);
    cluster.lose_all_but_the_survivor();
    cluster.land("New", &[("b", "new\n")]);

    cluster.run_in("work", "pull --reattach").ok();
    assert_eq!(cluster.shell("cat work/a work/b").ok(), "mine\nnew\n");
    assert_eq!(cluster.run_in("work", "land --json").json()["seq"], 3);
}

#[test]
fn a_lost_version_of_a_draft_is_not_taken_for_the_one_that_lands() {
    let mut cluster = Cluster::with("--caches 1 --git-gateways 0");
    elsewhere(&cluster, "echo kept > a");
    Kind::Plain.make(&cluster, "work");
    cluster.shell("cd work; echo older > a; trunkline draft save -m Fix").ok();
    cluster.stop_the_survivor_at(cluster.land("After the save", &[]));
    cluster.shell("cd work; echo newer > a; trunkline draft save").ok();
    cluster.lose_all_but_the_survivor();

    cluster.run_in("work", "pull --reattach").ok();
    assert_eq!(cluster.run_in("work", "submit").code(), 1);
    cluster.shell("cd work; trunkline submit d1; trunkline pull; trunkline land").ok();
    assert_eq!(cluster.run("cat a").ok(), "newer\n");
}

#[test]
fn a_mount_of_a_lost_land_replays_its_work_and_overwrites_nothing_unseen() {
    if !Kind::all().contains(&Kind::Mount) {
        return;
    }
    let mut cluster = before_a_loss();
    elsewhere(&cluster, "echo lost > new");
    Kind::Mount.make(&cluster, "work");
    let work = "cd work; echo mine > added; trunkline commit -m Add
        sed -i s/1/mine/ a; sed -i s/9/mine/ b; mv b moved; trunkline commit -m Change; rm c
        trunkline daemon stop";
    cluster.shell(work).ok();
    cluster.lose_all_but_the_survivor();
    elsewhere(&cluster, "sed -i s/1/theirs/ a b c; echo theirs > other");

    assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3);
    assert_eq!(cluster.run_in("work", "pull --abort").code(), 1);
    assert_eq!(cluster.run_in("work", "land").code(), 3);
    cluster.shell("cd work; grep theirs$ a; grep mine$ a; echo both > a").ok();
    // The edit of the renamed file does not follow it.
    cluster.shell("cd work; grep theirs$ b; rm b; sed -i s/1/theirs/ moved").ok();
    assert_eq!(cluster.run_in("work", "pull --continue").code(), 3);
    cluster
        .shell("cd work; grep theirs$ c; rm c; trunkline resolve b; trunkline land -m Delete")
        .ok();
    assert_eq!(cluster.run_in("work", "status --json").json()["base"], 5);
    let landed = cluster.shell("trunkline checkout all >&2; cd all; ls; cat a; xargs < moved").ok();
    assert_eq!(landed, "a\nadded\nmoved\nother\nboth\ntheirs 2 3 4 5 6 7 8 mine\n");
}

#[test]
fn a_lost_land_in_a_file_with_later_edits_stays_in_its_conflict_and_stops_a_release() {
    let mut cluster = before_a_loss();
    Kind::Plain.make(&cluster, "work");
    let work = "sed -i s/1/lost/ a; trunkline land -m Lost; sed -i s/9/later/ a";
    cluster.shell(&format!("cd work; {work}")).ok();
    let ours = cluster.read("work/a");
    cluster.lose_all_but_the_survivor();

    assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3);
    assert_eq!(cluster.run_in("work", "land -m Later").code(), 3);
    assert_eq!(cluster.run("release work").code(), 1);
    assert!(cluster.read("work/a").contains(&ours));
}
