//! Working copies whose cluster has been restored from a backup, and so is a new trunk.

use super::{Kind, elsewhere, printed};
use crate::backups::destroy_and_restore;
use crate::harness::Cluster;

#[test]
fn local_commits_land_on_the_restored_trunk() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo 1 > start");
    for kind in Kind::all() {
        kind.make(&cluster, &format!("{kind:?}"));
        cluster
            .shell(&format!("cd {kind:?}; echo ours > {kind:?}; trunkline commit -m {kind:?}"))
            .ok();
    }
    cluster.run("backup safe").ok();
    elsewhere(&cluster, "echo 2 > start; echo lost > new");
    cluster
        .shell("trunkline checkout ahead --method plain; cd ahead; echo 3 > start; mv new moved; trunkline commit -m Ahead")
        .ok();
    let cluster = destroy_and_restore(cluster, "safe");

    for name in Kind::all().iter().map(|kind| format!("{kind:?}")) {
        let refusal = cluster.run_in(&name, "land --json").error_json(1);
        assert_eq!(refusal["error"], "wrong_trunk");
        assert!(refusal.to_string().contains("pull --reattach"), "{refusal}");
        if name == "Mount" {
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("daemon stop"));
            cluster.run("daemon stop").ok();
        }
        if name == "Overlay" {
            // As after a reboot. The pull itself must wait until the overlay is mounted again.
            cluster.shell("umount Overlay").ok();
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("--resume"));
            cluster.run("checkout --resume Overlay").ok();
        }
        cluster.run_in(&name, "pull --reattach").ok();
        cluster.run_in(&name, "land").ok();
        assert_eq!(cluster.run(&format!("cat {name}")).ok(), "ours\n");
    }
    // Its base is newer than the backup, so even the ancestor of its edit is lost.
    cluster.shell("trunkline daemon stop; rm -r ${TRUNKLINE_CACHE_DIR:?}").ok();
    assert_eq!(cluster.run_in("ahead", "pull --reattach").code(), 3);
    assert_eq!(cluster.shell("cat ahead/.trunkline/displaced/2/*/start").ok(), "3\n");
    cluster.shell("cd ahead; echo resolved > start; trunkline resolve new; trunkline land").ok();
    assert_eq!(cluster.run("cat start").ok(), "resolved\n");
    assert_eq!(cluster.run("cat moved").ok(), "lost\n");
}

#[test]
fn work_on_a_lost_base_is_replayed_even_if_it_is_unmounted_or_in_the_middle_of_a_pull() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 9 | tee Plain Overlay Mount > other");
    cluster.run("backup safe").ok();
    elsewhere(&cluster, "echo lost | tee other > lost");
    for kind in Kind::all() {
        kind.make(&cluster, &format!("{kind:?}"));
        let work = format!(
            "cd {kind:?}; echo mine > both{kind:?}; trunkline commit -m First
            echo second >> both{kind:?}; trunkline commit -m Second; sed -i s/9/edit/ {kind:?}"
        );
        cluster.shell(&work).ok();
    }
    elsewhere(&cluster, "echo theirs | tee bothPlain bothOverlay > bothMount");
    for kind in Kind::all() {
        assert_eq!(cluster.run_in(&format!("{kind:?}"), "pull").code(), 3);
    }
    cluster.shell("umount Overlay || true; trunkline daemon stop").ok();
    let cluster = destroy_and_restore(cluster, "safe");
    elsewhere(&cluster, "echo new > new");

    for name in Kind::all().iter().map(|kind| format!("{kind:?}")) {
        if name == "Overlay" {
            assert!(cluster.run_in(&name, "pull --reattach").to_string().contains("--resume"));
            elsewhere(&cluster, "echo newer > new");
            cluster.run("checkout --resume Overlay").ok();
        }
        let reattached = cluster.run_in(&name, "pull --reattach");
        assert!(!reattached.to_string().contains("--abort"), "{reattached}");
        cluster
            .shell(&format!("cd {name}; trunkline pull; trunkline land -m Edit; test ! -e lost"))
            .ok();
        assert_eq!(cluster.run(&format!("cat both{name}")).ok(), "mine\nsecond\n");
        assert!(cluster.run(&format!("cat {name}")).ok().ends_with("8\nedit\n"));
        assert_eq!(cluster.read(&format!("{name}/new")), cluster.run("cat new").ok());
        assert_eq!(cluster.shell("trunkline cat other | wc -l").ok(), "9\n");
    }
}

/// Runs `script` in a working copy, and restores the backup that the script has made with `back_up`.
fn restored_after(kind: Kind, script: &str) -> Cluster {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = kind.in_new_cluster("mkdir app; seq 20 > app/main");
    printed(&cluster, &format!("back_up() (cd $top; quietly backup safe)\n{script}"));
    cluster.run("daemon stop").ok();
    destroy_and_restore(cluster, "safe")
}

#[test]
fn a_reattach_drops_a_draft_that_has_landed_and_been_backed_out() {
    for (shelve, unshelve) in [("true", "true"), ("quietly shelve", "quietly unshelve")] {
        let before = "sed -i s/^3/ours/ app/main; quietly draft save -m Ours; back_up
            elsewhere 'touch lost'; quietly pull";
        let cluster = restored_after(Kind::Plain, &format!("{before}; {shelve}"));
        cluster.run("submit d1").ok();
        elsewhere(&cluster, "seq 20 > app/main");
        let after = format!("quietly pull --reattach; {unshelve}; trunkline diff --stack");
        assert_eq!(printed(&cluster, &after), "");
    }
}

#[test]
fn a_lost_land_that_was_merged_into_a_saved_commit_is_not_undone_when_it_lands_again() {
    let before = "sed -i s/^3/ours/ app/main; quietly draft save -m Ours; back_up
        elsewhere 'sed -i s/18/fix/ app/main'; quietly pull";
    let after = "elsewhere 'touch new'; { code pull --reattach; code unshelve; } > /dev/null
        seq 20 | sed s/^3/ours/ > app/main; quietly pull; elsewhere 'sed -i s/18/fix/ app/main'
        (cd ..; quietly draft rebase d1
            quietly submit $(trunkline draft show d1 --json | grep -oE '[0-9a-f]{32}' | head -n 1))
        quietly pull; trunkline diff --stack";
    for last_step in ["true", "quietly shelve"] {
        let cluster = restored_after(Kind::Plain, &format!("{before}; {last_step}"));
        assert_eq!(printed(&cluster, after), "");
    }
}

#[test]
fn an_uncommitted_move_of_a_lost_file_outlasts_a_shelf() {
    let before = "back_up; elsewhere 'echo lost > old'; quietly pull; mv old new";
    let after =
        "set -e; code pull --reattach; quietly resolve old; quietly shelve; quietly unshelve
        quietly land -m Move; trunkline cat new";
    assert_eq!(printed(&restored_after(Kind::Plain, before), after), "3\nlost\n");
}

#[test]
fn a_file_that_a_lost_rule_may_have_hidden_stays_hidden() {
    let before = "back_up; elsewhere 'echo .env > .gitignore'; cd ..
        quietly checkout part app --method plain; echo secret > part/app/.env";
    let after = "cd ../part; mv app/main app/moved; quietly pull --reattach; quietly land -m Move
        cd ..; trunkline ls app";
    let landed = printed(&restored_after(Kind::Plain, before), after);
    assert!(landed.contains("moved") && !landed.contains(".env"), "{landed}");
}

#[test]
fn a_reattached_mount_keeps_a_file_hidden_that_a_lost_rule_may_have_hidden() {
    if Kind::Mount.is_possible() {
        let before = "back_up; elsewhere 'echo .env > .gitignore'; quietly pull
            echo secret > app/.env; mv app/main app/moved";
        let cluster = restored_after(Kind::Mount, before);
        let reattached = cluster.run_in("work", "pull --reattach");
        assert!(reattached.to_string().contains("stay hidden:\n  app/.env"), "{reattached}");
        let after = "set -e; rm app/main; quietly resolve .; quietly land -m Move; cd ..
            code cat app/.env; code release work; trunkline cat app/moved | wc -l";
        assert_eq!(printed(&cluster, after), "1\n1\n20\n");
    }
}

#[test]
fn a_reattached_mount_does_not_add_a_landed_file_that_has_been_deleted() {
    if Kind::Mount.is_possible() {
        let before = "umask 002; echo old > debug; quietly land -m Add; back_up
            elsewhere 'touch lost'; quietly pull; echo new > unseen";
        let cluster = restored_after(Kind::Mount, before);
        elsewhere(&cluster, "rm debug");
        let reattached = cluster.run_in("work", "pull --reattach");
        assert!(reattached.to_string().contains("stay hidden:\n  debug\n  unseen"), "{reattached}");
        let script = "trunkline diff --name-only; quietly track unseen; quietly land -m Add
            cd ..; trunkline ls; trunkline cat unseen";
        assert_eq!(printed(&cluster, script), "app/\nunseen\nnew\n");
    }
}

#[test]
fn an_unmounted_overlay_keeps_a_moved_folder_through_a_reattach() {
    if Kind::Overlay.is_possible() {
        let before = "mv app moved; quietly land -m Move; back_up; elsewhere 'touch lost'
            quietly pull; cd ..; umount work";
        let after = "code pull --reattach > /dev/null; cd ..; quietly checkout --resume work
            cd work; quietly pull --reattach; ls . moved; trunkline diff";
        let shown = printed(&restored_after(Kind::Overlay, before), after);
        assert_eq!(shown, ".:\nmoved\n\nmoved:\nmain\n");
    }
}

#[test]
fn an_overlay_that_was_made_at_a_lost_land_can_be_resumed_after_its_reattach() {
    if Kind::Overlay.is_possible() {
        let before = "back_up; elsewhere 'touch lost'; quietly checkout ../late --method overlay";
        let after = "cd ../late; quietly pull --reattach; echo ours > new; quietly commit -m Ours
            cd ..; umount late; (cd late; code pull --reattach > /dev/null)
            quietly checkout --resume late; cd late; quietly land; ls";
        assert_eq!(printed(&restored_after(Kind::Plain, before), after), "app\nnew\n");
    }
}

#[test]
fn reattached_work_stays_out_of_another_file_that_has_taken_the_name() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a; seq 30 50 > b");
    cluster.run("backup safe").ok();
    let work = "set -e; elsewhere 'echo lost > lost'; quietly pull
        sed -i s/15/shelved/ a; quietly shelve; sed -i s/45/edited/ b";
    printed(&cluster, work);
    let cluster = destroy_and_restore(cluster, "safe");
    let script = "set -e; elsewhere 'mv a c; mv b d'; elsewhere 'seq 0 20 > a; seq 29 50 > b'
        code pull --reattach; quietly revert b; quietly pull; code unshelve; code land -m Ours";
    assert_eq!(printed(&cluster, script), "3\n3\n3\n");
    let conflict = cluster.read("work/a");
    assert!(conflict.contains("14\nshelved\n") && conflict.contains("=======\n0\n"), "{conflict}");
}

#[test]
fn a_commit_that_moved_a_lost_content_lands_without_it_after_a_conflict() {
    let before = "back_up; elsewhere 'echo lost > old'; quietly pull
        mv old new; echo ours > other; quietly commit -m Move";
    for (kind, last_step) in [(Kind::Plain, "echo rewritten > new"), (Kind::Mount, "true")] {
        if !Kind::all().contains(&kind) {
            continue;
        }
        let cluster = restored_after(kind, &format!("{before}; {last_step}"));
        cluster.shell("rm -r ${TRUNKLINE_CACHE_DIR:?}").ok();
        let reattached = cluster.run_in("work", "pull --reattach");
        assert!(reattached.code() == 3 && reattached.to_string().contains("new"), "{reattached}");
        printed(&cluster, "quietly resolve .; quietly revert --all; quietly land");
        assert_eq!(cluster.run("cat other").ok(), "ours\n");
    }
}

#[test]
fn the_move_of_a_file_whose_rename_was_lost_conflicts_in_every_kind() {
    let before = "back_up; elsewhere 'mkdir lib; mv app/main lib/new'; quietly pull
        mv lib/new lib/newer; echo 21 >> lib/newer; quietly commit -m Move";
    for kind in Kind::all() {
        let cluster = restored_after(kind, before);
        assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3, "{kind:?}");
    }
}

#[test]
fn on_a_lost_base_a_changed_file_conflicts_unless_the_head_has_the_version_that_was_changed() {
    let before = "seq 9 | tee same deleted > gone; quietly land -m More; back_up
        elsewhere 'echo lost > lost'; quietly pull; rm deleted lost
        sed -i s/^2$/ours/ app/main same gone; echo new > new; quietly commit -m Ours";
    for kind in Kind::all() {
        let cluster = restored_after(kind, before);
        elsewhere(&cluster, "sed -i s/^18$/theirs/ app/main; echo theirs >> deleted; rm gone");
        assert_eq!(cluster.run_in("work", "pull --reattach").code(), 3, "{kind:?}");
        let conflicts = cluster.run_in("work", "status --json").json()["conflicts"].take();
        assert_eq!(
            conflicts,
            serde_json::json!(["app/main", "deleted", "gone", "lost"]),
            "{kind:?}"
        );
        let after = "set -e; grep -c -e ^ours -e ^theirs app/main; code land
            quietly revert app/main deleted; quietly resolve gone lost; quietly land; cd ..
            trunkline ls | xargs; trunkline cat same | grep ours; trunkline cat app/main | grep theirs";
        let landed = "2\n3\napp/ deleted gone new same\nours\ntheirs\n";
        assert_eq!(printed(&cluster, after), landed, "{kind:?}");
    }
}
