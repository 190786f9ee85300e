//! Plans of file changes that meet a writer, an obstacle, or an edit after they were killed.

use rustix::process::Signal;
use serde_json::json;

use super::interrupted::{CALLS, killer};
use super::{Kind, elsewhere, printed};
use crate::harness::{Cluster, hide_mounts_from_other_tests, needs, wait_until};

/// Runs `script` with `$killer` set to kill at each point in turn, until the script prints nothing.
/// Gives what it printed before.
fn at_every_kill(cluster: &Cluster, script: &str) -> Vec<String> {
    let round =
        |call, count| printed(cluster, &format!("killer='{}'\n{script}", killer(call, count)));
    let rounds = |call| (1..).map(move |count| round(call, count)).take_while(|it| !it.is_empty());
    let mut outcomes = Vec::from_iter(CALLS.into_iter().flat_map(rounds));
    outcomes.sort_unstable();
    outcomes.dedup();
    outcomes
}

fn an_edit_after_a_killed_pull_is_kept(kind: Kind) {
    let cluster = kind.in_new_cluster("seq 9 | tee a b > c");
    elsewhere(&cluster, "sed -i s/1/theirs/ a b c");
    // The user removes the trunk's line if it is there. The pull has a step for `a` in a mount too.
    let script = "quietly pull --to 1; echo 10 >> a
        if ($killer trunkline pull) > /dev/null 2>&1; then quietly revert --all; exit; fi
        head -n1 a; sed -i 's/theirs/1/; s/5/five/' a
        quietly pull; xargs < a; quietly revert --all";
    let expected = ["1\ntheirs 2 3 4 five 6 7 8 9 10\n", "theirs\n1 2 3 4 five 6 7 8 9 10\n"];
    assert_eq!(at_every_kill(&cluster, script), expected);
}

#[test]
fn an_edit_after_a_killed_pull_is_kept_in_a_checkout() {
    if needs::programs(&["strace"]) {
        an_edit_after_a_killed_pull_is_kept(Kind::Plain);
    }
}

#[test]
fn an_edit_after_a_killed_pull_is_kept_in_a_mount() {
    if needs::programs(&["strace"]) && needs::fuse() {
        an_edit_after_a_killed_pull_is_kept(Kind::Mount);
    }
}

/// The mount changes this file itself, so no step records that it was changed.
#[test]
fn an_edit_just_after_a_mount_has_moved_is_kept_or_becomes_a_conflict() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("seq 9 > a");
    elsewhere(&cluster, "sed -i s/1/theirs/ a");
    let script = "cd ..; quietly release --force work; quietly mount work --at 1; cd work
        if ($killer trunkline pull) > /dev/null 2>&1; then exit; fi
        head -n1 a; sed -i 's/theirs/1/; s/5/five/' a
        code pull; head -n1 a";
    let expected = ["1\n0\ntheirs\n", "theirs\n0\n1\n", "theirs\n3\ntheirs\n"];
    assert_eq!(at_every_kill(&cluster, script), expected);
}

#[test]
fn undoing_a_change_just_after_a_mount_has_moved_is_kept_or_becomes_a_conflict() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo theirs > a");
    let script = "cd ..; quietly release --force work; quietly mount work --at 1; cd work
        if ($killer trunkline pull) > /dev/null 2>&1; then exit; fi
        cat a; echo old > a; code pull; cat a";
    let expected = ["old\n0\ntheirs\n", "theirs\n0\nold\n", "theirs\n3\ntheirs\n"];
    assert_eq!(at_every_kill(&cluster, script), expected);
}

#[test]
fn a_second_kill_does_not_end_the_doubt_about_an_edit_after_a_mount_has_moved() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo theirs > a");
    let script = format!(
        "cd ..; quietly release --force work; quietly mount work --at 1; cd work; quietly track a
        ({} trunkline pull) > /dev/null 2>&1 || grep -q theirs a; echo old > a
        if ($killer trunkline status) > /dev/null 2>&1; then exit; fi
        code pull",
        killer("rename", 2)
    );
    assert_eq!(at_every_kill(&cluster, &script), ["3\n"]);
}

#[test]
fn a_file_that_is_put_back_after_a_killed_pull_has_deleted_it_is_kept() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "rm a");
    let script = "quietly pull --to 1
        if ($killer trunkline pull) > /dev/null 2>&1; then exit; fi
        if [ -e a ]; then echo not yet; exit; fi
        echo old > a; quietly status; ls; quietly revert --all; echo done";
    assert_eq!(at_every_kill(&cluster, script), ["a\ndone\n", "not yet\n"]);
}

#[test]
fn an_edit_does_not_resolve_a_conflict_that_a_killed_pull_has_not_reported() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(r"printf '\0old' > logo; echo old > other");
    elsewhere(&cluster, r"printf '\0theirs' > logo; echo new > other");
    let script = format!(
        r"printf '\0mine' > logo; quietly commit -m Mine
        ({} trunkline pull) > /dev/null 2>&1 || echo $?
        printf '\0again' > logo; code land; quietly resolve logo; code land",
        killer("renameat2", 1)
    );
    assert_eq!(printed(&cluster, &script), "137\n3\n0\n");
}

/// The first commit conflicts, so the pull takes the second commit's line out of the file. The pull is
/// killed before it has done so, and the user then writes beside that line.
#[test]
fn an_edit_after_a_killed_pull_does_not_bring_a_later_commit_into_a_conflict() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("seq 9 > a");
    elsewhere(&cluster, "sed -i s/1/theirs/ a");
    let interrupted = format!(
        "({} trunkline pull) > /dev/null 2>&1 || echo $?
        sed -i 's/second/second\\nlate/' a; code pull; grep -c -e second -e late a || true",
        killer("renameat2", 1)
    );
    let script = format!(
        "sed -i s/1/first/ a; quietly commit -m First
        sed -i s/5/second/ a; quietly commit -m Second
        {interrupted}
        quietly pull --abort; xargs < a; quietly revert a
        {interrupted}
        sed -i '/^[<=>]/d' a; quietly pull --continue; xargs < a
        quietly land; for seq in 3 4; do trunkline cat a --at $seq | xargs; done"
    );
    let expected = "137\n3\n0\nfirst 2 3 4 second late 6 7 8 9\n\
        137\n3\n0\nfirst theirs 2 3 4 second late 6 7 8 9\n\
        first theirs 2 3 4 5 6 7 8 9\nfirst theirs 2 3 4 second 6 7 8 9\n";
    assert_eq!(printed(&cluster, &script), expected);
}

#[test]
fn a_killed_pull_is_finished_although_its_staged_files_were_deleted() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo new > a");
    let script = format!(
        "({} trunkline pull) 2> /dev/null || cat a
        rm .trunkline/staged-*/*; trunkline status; cat a",
        killer("renameat2", 1)
    );
    assert_eq!(printed(&cluster, &script), "old\nBased on trunk 2.\nNothing to commit.\nnew\n");
}

#[test]
fn a_pull_beside_a_steady_writer_is_finished_once_the_writer_stops() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("seq 9 > log");
    elsewhere(&cluster, "sed -i s/1/theirs/ log");
    // The pull stops whenever it has looked at a file, until the next line is written.
    let script = "strace -f -qq -o /dev/null -e trace=statx -e inject=statx:signal=STOP \\
            sh -c 'echo $$ > ../pid; exec trunkline pull' > /dev/null 2>&1 &
        for ((line = 10; ; line++)); do
            echo $line >> log; kill -0 $! 2> /dev/null || break
            kill -CONT $(cat ../pid) 2> /dev/null || true; sleep 0.01
        done 2> /dev/null
        wait $! || echo $?
        quietly pull; diff log <(echo theirs; seq 2 $line)";
    assert_eq!(printed(&cluster, script), "75\n");
}

#[test]
fn an_edit_after_a_killed_revert_is_kept_and_blocks_nothing() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    let script = "echo first >> a
        if ($killer trunkline revert a) > /dev/null 2>&1; then exit; fi
        echo second >> a; quietly status; tail -n1 a; quietly revert a; cat a";
    assert_eq!(at_every_kill(&cluster, script), ["second\nold\n"]);
}

/// The reverted version was never stored, so the replaced file cannot be compared with it.
#[test]
fn a_write_to_a_large_file_that_is_being_reverted_blocks_nothing() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    let script = "head -c 5M /dev/urandom > a; exec 3<> a
        if ($killer trunkline revert a) > /dev/null 2>&1 3>&-; then exit; fi
        echo later >&3; exec 3>&-
        code status; rm -rf .trunkline/displaced; quietly revert a; cat a";
    assert_eq!(at_every_kill(&cluster, script), ["0\nold\n"]);
}

/// `stopped_at CALL COUNT COMMANDS` pulls, and runs the commands while the pull is stopped just after
/// that call. It fails if the pull makes no such call. `$faults` holds further options for `strace`.
const STOPPED_AT: &str = r#"
stopped_at() {
    : > ../trace
    strace -f -qq -o ../trace -e trace=$1,renameat2 -e inject=$1:signal=STOP:when=$2 $faults \
        sh -c 'echo $$ > ../pid; exec trunkline pull' > ../pulled 2>&1 &
    local tracer=$! found=false
    while kill -0 $tracer 2> /dev/null; do
        if ! $found && grep -q 'stopped by SIGSTOP' ../trace; then found=true; eval "$3"; fi
        if $found; then kill -CONT $(cat ../pid) 2> /dev/null || true; fi
        sleep 0.01
    done
    $found
}
"#;

/// The pull looks at a file with `statx`, so a write after each such call meets every gap between a
/// look and the next act.
fn a_write_at_any_moment_of_a_pull_is_kept(kind: Kind, faults: &str) {
    let cluster = kind.in_new_cluster("seq 9 | tee replaced > deleted");
    elsewhere(&cluster, "sed -i s/1/theirs/ replaced; rm deleted; echo theirs > added");
    let script = format!(
        r#"faults='{faults}'; {STOPPED_AT}
        for ((count = 1; ; count++)); do
            quietly pull --to 1; touch replaced deleted
            stopped_at statx $count 'for f in replaced deleted added; do echo mine $count $f >> $f; done' || break
            quietly status
            for f in replaced deleted added; do
                grep -rqx "mine $count $f" --exclude-dir=objects . || echo lost $count $f
            done
            quietly revert --all; quietly pull
        done
        [ $count -gt 9 ]"#
    );
    assert_eq!(printed(&cluster, &script), "");
}

#[test]
fn a_write_at_any_moment_of_a_pull_is_kept_in_a_checkout() {
    if needs::programs(&["strace"]) {
        a_write_at_any_moment_of_a_pull_is_kept(Kind::Plain, "");
    }
}

#[test]
fn a_write_at_any_moment_of_a_pull_is_kept_in_a_mount() {
    if needs::programs(&["strace"]) && needs::fuse() {
        a_write_at_any_moment_of_a_pull_is_kept(Kind::Mount, "");
    }
}

/// NFS refuses every flag of `renameat2`.
#[test]
fn a_write_at_any_moment_of_a_pull_is_kept_where_files_cannot_be_swapped() {
    if needs::programs(&["strace"]) {
        a_write_at_any_moment_of_a_pull_is_kept(Kind::Plain, "-e inject=renameat2:error=EINVAL");
    }
}

/// Saves each file by a rename, just after each of the pull's looks at a file, links and renames.
fn a_save_at_any_moment_of_a_pull_is_kept(cluster: &Cluster, faults: &str) {
    let base = cluster.run("head").ok();
    elsewhere(cluster, "cd d; sed -i s/1/theirs/ replaced; rm deleted; echo theirs > added");
    let script = format!(
        r#"faults='{faults}'; base={base}{STOPPED_AT}
        save() {{ for f in replaced deleted added; do echo mine $f > d/next; mv d/next d/$f; done; }}
        for call in statx linkat renameat; do for ((count = 1; ; count++)); do
            quietly pull --to $base; rm -rf .trunkline/displaced
            stopped_at $call $count save || break
            quietly status
            for f in replaced deleted added; do
                grep -rqsx "mine $f" d .trunkline/displaced || echo lost $call $count $f
            done
            quietly revert --all; quietly pull
        done; done"#
    );
    assert_eq!(printed(cluster, &script), "");
}

const FILES_IN_A_FOLDER: &str = "mkdir d; seq 9 | tee d/kept d/replaced > d/deleted";

#[test]
fn a_save_at_any_moment_of_a_pull_is_kept_where_files_cannot_be_swapped() {
    if needs::programs(&["strace"]) {
        let cluster = Kind::Plain.in_new_cluster(FILES_IN_A_FOLDER);
        a_save_at_any_moment_of_a_pull_is_kept(&cluster, "-e inject=renameat2:error=EINVAL");
    }
}

#[test]
fn a_save_at_any_moment_of_a_pull_is_kept_in_a_folder_on_another_mount() {
    if needs::programs(&["strace"]) && needs::root() && needs::fuse() {
        let cluster = Kind::Mount.in_new_cluster("echo d > .gitignore");
        printed(&cluster, "quietly bypass d");
        elsewhere(&cluster, &format!("rm .gitignore; {FILES_IN_A_FOLDER}"));
        a_save_at_any_moment_of_a_pull_is_kept(&cluster, "");
    }
}

#[test]
fn a_pull_that_is_killed_within_a_swap_of_several_steps_is_finished() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("seq 3 > a");
    elsewhere(&cluster, "sed -i s/1/theirs/ a");
    let script = "for call in linkat rename renameat; do for ((count = 1; ; count++)); do
            quietly pull --to 1; echo mine >> a
            (strace -f -qq -o /dev/null -e trace=$call,renameat2 -e inject=renameat2:error=EINVAL \\
                -e inject=$call:signal=KILL:when=$count trunkline pull) &> /dev/null && count=0
            quietly pull; xargs < a; quietly revert --all
            [ $count != 0 ] || break
        done; done 2> /dev/null | uniq";
    assert_eq!(printed(&cluster, script), "theirs 2 3 mine\n");
}

#[test]
fn a_pull_is_refused_only_where_no_call_adds_a_file_without_replacing_another() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo new > a");
    let script = "pull() {
            strace -f -qq -o /dev/null -e trace=linkat,renameat2 -e inject=linkat:error=EPERM $1 \\
                trunkline pull > ../said 2>&1 || grep -c 'neither hard links' ../said
            cat a; trunkline status
        }
        pull '-e inject=renameat2:error=EINVAL'; pull ''";
    assert_eq!(
        printed(&cluster, script),
        "1\nold\nBased on trunk 1.\nNothing to commit.\nnew\nBased on trunk 2.\nNothing to commit.\n"
    );
}

#[test]
fn a_pull_that_does_not_fit_changes_nothing() {
    if !needs::root() || !needs::programs(&["unshare"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "for n in 1 2 3; do head -c 1M /dev/urandom > large-$n; done");
    let script = "mkdir disk; mount -t tmpfs -o size=2m small disk
        trunkline checkout disk/work --at 1 --method plain > /dev/null; cd disk/work
        echo mine > a; trunkline commit -m Mine > /dev/null
        trunkline pull 2>&1 | grep -c 'No space'; du -sm . | cut -f1; ls
        trunkline status | head -n1; trunkline land 2> /dev/null
        mount -o remount,size=8m ..; trunkline pull > /dev/null 2>&1; trunkline status";
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", script]));
    assert_eq!(
        shown.ok(),
        "1\n1\na\nBased on trunk 1.\nLanded as 3.\nBased on trunk 3.\nNothing to commit.\n"
    );
}

/// A plain rename or an `unlink` needs no room, but drops whatever has just been saved under the name.
#[test]
fn a_pull_drops_no_file_unseen_when_there_is_no_room_to_keep_it() {
    if !needs::programs(&["strace"]) {
        return;
    }
    for change in ["echo new > a", "rm a"] {
        let cluster = Kind::Plain.in_new_cluster("echo old > a");
        elsewhere(&cluster, change);
        let script = "strace -f -qq -o /dev/null -e trace=renameat,renameat2 \\
                -e inject=renameat,renameat2:error=ENOSPC:when=1 trunkline pull &> ../said || cat a
            trunkline status";
        let expected = "old\nBased on trunk 2.\nNothing to commit.\n";
        assert_eq!(printed(&cluster, script), expected, "{change}");
    }
}

#[test]
fn a_pull_in_an_overlay_changes_nothing_if_the_files_that_it_replaces_do_not_fit() {
    if !Kind::Overlay.is_possible() || !needs::programs(&["mkfs.ext4"]) {
        return;
    }
    hide_mounts_from_other_tests();
    let cluster = Kind::Plain.in_new_cluster("head -c 6M /dev/urandom > large");
    elsewhere(&cluster, "rm large");
    let script =
        "cd ..; truncate -s 16M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk
        trap 'cd $top; quietly release --force disk/work; umount -l disk' EXIT
        quietly checkout disk/work --at 1 --method overlay; cd disk/work
        fallocate -l $(($(stat -f -c '%a * %S' .) - (4 << 20))) ../filler
        code pull; grep -c 'No space' $top/said; ls; trunkline status
        rm ../filler; quietly pull; ls";
    assert_eq!(printed(&cluster, script), "1\n1\nlarge\nBased on trunk 1.\nNothing to commit.\n");
}

#[test]
fn a_plan_that_meets_a_mount_point_is_refused_before_it_begins() {
    if !needs::root() || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo build/ > .gitignore; echo script > build");
    let script = "rm build; quietly land -m Delete; quietly bypass build; touch build/output
        code backout 2; grep -c 'bypass --undo' ../said; code status
        quietly bypass --undo build; code backout 2; cat build; ls build~local";
    assert_eq!(printed(&cluster, script), "1\n1\n0\n3\nscript\noutput\n");
}

#[test]
fn a_plan_that_meets_a_read_only_folder_is_refused_before_it_begins() {
    if !needs::root() || !needs::programs(&["unshare"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir locked; echo old | tee a > locked/b");
    elsewhere(&cluster, "echo new | tee a > locked/b");
    let script = "cd work; mount --bind -o ro locked locked
        trunkline pull 2>&1 | grep -c locked; cat a; trunkline status";
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", script]));
    assert_eq!(shown.ok(), "1\nold\nBased on trunk 1.\nNothing to commit.\n");
}

#[test]
fn a_write_to_a_replaced_file_during_the_last_save_of_a_pull_is_kept() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo new > a");
    // The pull stops when it syncs the state for the second time.
    let script = "exec 7>> a
        strace -f -qq -o ../trace -P $(pwd -P)/.trunkline/state.new -e trace=fdatasync \
            -e inject=fdatasync:signal=STOP:when=2 trunkline pull > /dev/null 2>&1 &
        until grep -qs 'stopped by SIGSTOP' ../trace; do kill -0 $! || exit; sleep 0.05; done
        cat a; echo late >&7; kill -CONT $(awk '{ print $1; exit }' ../trace)
        wait $! || echo $?; cat .trunkline/displaced/2/overwritten/a";
    assert_eq!(printed(&cluster, script), "new\n3\nold\nlate\n");
}

#[test]
fn the_local_work_can_be_read_while_an_obstacle_keeps_a_killed_pull_from_finishing() {
    if !needs::root() || !needs::programs(&["unshare", "strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir locked; echo old | tee a > locked/b");
    elsewhere(&cluster, "echo new > locked/b");
    let script = format!(
        "cd work; echo mine > a; ({} trunkline pull) 2> /dev/null; mount --bind -o ro locked locked
        trunkline status 2> ../said; grep -c 'warning: cannot finish' ../said
        trunkline diff --name-only; trunkline land -m Mine || echo refused
        umount locked; trunkline land -m Mine; trunkline cat locked/b",
        killer("renameat2", 1)
    );
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", &script]));
    assert_eq!(
        shown.ok(),
        "Based on trunk 2.\nNot committed:\n  modified a\n1\na\nrefused\nLanded as 3.\nnew\n"
    );
}

#[test]
fn diff_does_not_undo_the_trunks_change_while_an_obstacle_keeps_a_merge_from_being_written() {
    if !needs::root() || !needs::programs(&["strace"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster =
            kind.in_new_cluster("mkdir locked; seq 9 | tee locked/{a,both,committed,late}");
        elsewhere(&cluster, "sed -i s/1/theirs/ locked/*");
        let script = format!(
            "echo mine >> locked/committed; trunkline commit -m Mine >&2
            echo mine | tee -a locked/a >> locked/late; sed -i s/1/ours/ locked/both
            ({} trunkline pull) 2> /dev/null || echo late >> locked/late
            look() {{ trunkline status; trunkline diff; trunkline diff --stack; }}
            mount --bind -o ro locked locked; look > ../blocked || true; head -n1 locked/a
            umount locked; look | diff ../blocked -; trunkline diff locked/a | grep '^[-+][a-z1]'",
            killer("renameat2", 1)
        );
        assert_eq!(printed(&cluster, &script), "1\n+mine\n");
    }
}

#[test]
fn status_does_not_leave_out_an_edit_that_undoes_a_step_of_a_blocked_plan() {
    if !needs::root() || !needs::programs(&["unshare", "strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir locked; echo old | tee a > locked/b");
    elsewhere(&cluster, "echo new | tee a > locked/b");
    let script = format!(
        "cd work; ({} trunkline pull) 2> /dev/null; mount --bind -o ro locked locked
        cat a locked/b; trunkline status 2> /dev/null
        echo old > a; trunkline status 2> /dev/null | tail -n +3
        umount locked; trunkline diff --name-only",
        killer("renameat2", 2)
    );
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", &script]));
    assert_eq!(shown.ok(), "new\nold\nBased on trunk 2.\nNothing to commit.\n  modified a\na\n");
}

/// Kills `command` in `work` after it has saved its plan and before the mount has moved. Then runs
/// `script` while the cluster is silent, and gives what it printed.
fn offline_before_a_mount_has_moved(cluster: &Cluster, command: &str, script: &str) -> String {
    // Only the main thread's syncs of the state's folder count, and one comes just after the save.
    let kill = "cp .trunkline/state ../state
        for count in 1 2 3; do
            (strace -qq -o /dev/null -P $(pwd -P)/.trunkline -e trace=fsync \
                -e inject=fsync:signal=KILL:when=$count trunkline $command) > /dev/null 2>&1 || code=$?
            cmp -s .trunkline/state ../state || { echo $code; break; }
        done";
    assert_eq!(printed(cluster, &format!("command='{command}'; {kill}")), "137\n");
    let nodes = [cluster.names("replica"), cluster.names("cache")].concat();
    for node in &nodes {
        cluster.signal(node, Signal::STOP);
        // The other threads go on answering until the one that takes the signal has run.
        let pid = cluster.node(node).pid.unwrap();
        let awake = format!("grep -sh ^State /proc/{pid}/task/*/status | grep -v stopped || true");
        wait_until("the node has stopped", || cluster.shell(&awake).ok().is_empty());
    }
    let shown = printed(cluster, script);
    nodes.iter().for_each(|node| cluster.signal(node, Signal::CONT));
    shown
}

#[test]
fn a_killed_pull_is_taken_back_if_the_mount_cannot_move_without_the_cluster() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("seq 9 | tee committed same theirs > own");
    let work = "echo mine >> committed; quietly commit -m Mine
        echo mine >> own; touch same; echo both > added";
    printed(&cluster, work);
    elsewhere(&cluster, "sed -i s/1/theirs/ same theirs; echo both > added");
    let script = "trunkline diff --stack | grep -v '^[-+][-+]' | grep '^[-+]' | xargs
        quietly commit -m Offline; quietly undo; trunkline status | sed 2,3d";
    let shown = offline_before_a_mount_has_moved(&cluster, "pull", script);
    let changes = "Not committed:\n  added    added\n  modified own\n";
    assert_eq!(shown, format!("+both +mine +mine\nBased on trunk 1.\n{changes}"));

    let script = "quietly pull; trunkline status | tail -n +4; head -qn1 same theirs | uniq";
    assert_eq!(printed(&cluster, script), "Not committed:\n  modified own\ntheirs\n");
}

#[test]
fn a_mount_comes_back_without_the_cluster_after_a_pull_was_killed_before_its_move() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("seq 9 | tee theirs > own");
    printed(&cluster, "echo mine >> own; quietly status");
    elsewhere(&cluster, "echo new > theirs");
    let script =
        "set -e; cd ..; quietly daemon stop; quietly mount work; cd work; trunkline status";
    let shown = offline_before_a_mount_has_moved(&cluster, "pull", script);
    assert_eq!(shown, "Based on trunk 1.\nNot committed:\n  modified own\n");
    assert_eq!(printed(&cluster, "quietly pull; cat theirs"), "new\n");
}

#[test]
fn a_file_that_waits_for_a_merge_does_not_seem_to_undo_the_trunks_change() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let edit = "echo mine >> a";
    let commit = "echo mine >> a; quietly commit -m Mine";
    for (before, after) in [(edit, "true"), (commit, "true"), ("touch a", edit)] {
        let cluster = Kind::Mount.in_new_cluster("seq 9 > a");
        printed(&cluster, before);
        elsewhere(&cluster, "sed -i s/1/theirs/ a");
        let script = format!("{after}; trunkline diff --stack | grep '^[-+][a-z1]'");
        assert_eq!(offline_before_a_mount_has_moved(&cluster, "pull", &script), "+mine\n");
        assert_eq!(printed(&cluster, "quietly pull; head -n1 a"), "theirs\n");
        assert_eq!(printed(&cluster, "trunkline diff --stack | grep '^[-+][a-z1]'"), "+mine\n");
    }
}

#[test]
fn a_conflict_whose_markers_are_not_written_yet_does_not_show_as_resolved() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo old > a");
    printed(&cluster, "echo mine > a; quietly commit -m Mine");
    elsewhere(&cluster, "echo theirs > a");
    let shown =
        offline_before_a_mount_has_moved(&cluster, "pull", "cat a; trunkline status | sed 2,3d");
    assert_eq!(shown, "mine\nBased on trunk 1.\nNothing to commit.\n");
    let script = "code pull; trunkline status | grep -A1 -e ^Conflicts -e ^Resolved";
    let expected = "3\nConflicts to resolve:\n  a: edit it until the markers are gone\n";
    assert_eq!(printed(&cluster, script), expected);
}

#[test]
fn status_does_not_leave_out_an_edit_that_a_killed_abort_has_yet_to_bring_back() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo old > a");
    printed(&cluster, "echo mine > a; quietly commit -m Mine; echo edit >> a");
    elsewhere(&cluster, "echo theirs > a");
    assert_eq!(printed(&cluster, "code pull; echo mine > a"), "3\n");
    let script = "trunkline status | grep -A1 'set aside' | tail -n1";
    assert_eq!(offline_before_a_mount_has_moved(&cluster, "pull --abort", script), "  a\n");
    printed(&cluster, "quietly pull --abort");
    assert_eq!(printed(&cluster, "trunkline diff --name-only; cat a"), "a\nmine\nedit\n");
}

/// The target by which a mount would record a file that has been moved.
const LIKE_A_STUB: &str = "\x01tl1:IAcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHrAIB";

#[test]
fn a_symlink_that_looks_like_a_stub_outlasts_the_bypass_of_its_folder() {
    if !needs::root() || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo build/ > .gitignore");
    printed(&cluster, "quietly bypass build");
    let link = json!([{"path": "build/link", "mode": "symlink", "text": LIKE_A_STUB}]);
    cluster.land_changes("Link", link);
    let script = "quietly pull; quietly bypass --undo build
        trunkline status; code bypass build; readlink build/link || true";
    let expected = format!("Based on trunk 2.\nNothing to commit.\n1\n{LIKE_A_STUB}\n");
    assert_eq!(printed(&cluster, script), expected);
}

/// The end of a bypass searches the large folder first, and the file arrives beneath it meanwhile.
#[test]
fn a_landed_file_that_is_moved_into_a_folder_as_its_bypass_ends_stays_a_file() {
    if !needs::root() || !needs::fuse() || !needs::programs(&["perl"]) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo build/ > .gitignore; echo landed > file");
    let script = r#"quietly bypass build; mkdir build/inner; (cd build; seq 20000 | xargs touch)
        perl -e '1 until rename "file", "build/inner/file"' &
        quietly bypass --undo build; wait $!; cat build/inner/file"#;
    assert_eq!(printed(&cluster, script), "landed\n");
}

#[test]
fn a_mount_can_hold_a_symlink_that_looks_like_a_stub() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("mkdir generated; echo old > generated/a");
    printed(
        &cluster,
        "rm -r generated; mkdir generated; echo mine > generated/a; quietly commit -m Mine",
    );
    let target = LIKE_A_STUB;
    cluster.land_changes(
        "Link",
        json!([{"path": "generated/link", "mode": "symlink", "text": target}]),
    );
    let script =
        "quietly pull; quietly land; cd ..; quietly daemon stop; quietly mount work; cd work
        readlink generated/link; stat -c %s generated/link; trunkline status";
    let expected = format!("{target}\n{}\nBased on trunk 3.\nNothing to commit.\n", target.len());
    assert_eq!(printed(&cluster, script), expected);
}

#[test]
fn a_pulled_file_is_newer_than_what_was_built_during_the_pull() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > source; echo same > other");
    elsewhere(&cluster, "echo new > source");
    // The pauses outlast one tick of the file system's clock.
    let script = "quietly pull --to 1; touch ../built
        if ($killer trunkline pull) > /dev/null 2>&1; then exit; fi
        if grep -q old source; then sleep 0.02; touch ../built; sleep 0.02; fi
        quietly pull; find source other -newer ../built; echo done";
    assert_eq!(at_every_kill(&cluster, script), ["source\ndone\n"]);
}

#[test]
fn a_pulled_file_gets_the_group_of_a_folder_that_passes_it_on() {
    if !needs::root() {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir site; echo old > site/index");
    elsewhere(&cluster, "echo new | tee site/index > site/more");
    let script = "chgrp 61003 site; chmod g+s site; quietly pull; stat -c %g site/*";
    assert_eq!(printed(&cluster, script), "61003\n61003\n");
}

#[test]
fn a_revert_that_is_killed_anywhere_keeps_what_it_takes_away() {
    if !needs::programs(&["strace"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("mkdir app; echo old > app/main");
        let script = "echo edit > app/main; echo new > app/notes
            if ($killer trunkline revert app) > /dev/null 2>&1; then exit; fi
            quietly revert app; cat app/*; quietly undo; cat app/*";
        assert_eq!(at_every_kill(&cluster, script), ["old\nedit\nnew\n"], "{kind:?}");
    }
}

#[test]
fn other_files_can_be_committed_while_an_obstacle_keeps_a_killed_pull_from_finishing() {
    if !needs::root() || !needs::programs(&["unshare", "strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir locked; seq 9 | tee a locked/gone > locked/b");
    elsewhere(&cluster, "sed -i s/1/new/ locked/b; rm locked/gone");
    let script = format!(
        "cd work; ({} trunkline pull) 2> /dev/null; exec 7>> locked/b; mount --bind -o ro locked locked
        for text in one two; do echo $text > a; trunkline commit -m $text >&2 || exit; done
        echo late >&7; exec 7>&-; trunkline commit -m Late || echo refused
        umount locked; trunkline land; trunkline diff --name-only; grep -r '[a-z]' locked",
        killer("renameat2", 1)
    );
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", &script]));
    assert_eq!(
        shown.ok(),
        "refused\nLanded 2 commits as 3 to 4.\nlocked/b\nlocked/b:new\nlocked/b:late\n"
    );
}

#[test]
fn the_first_pull_of_a_small_checkout_does_not_sync_what_other_programs_have_written() {
    if needs::programs(&["strace"]) {
        let script = "set -e; elsewhere 'echo new > a'
            strace -f -qq -y -o ../trace -e trace=syncfs,fsync trunkline pull > /dev/null
            grep -o 'syncfs\\|unchanged' ../trace";
        let cluster = Kind::Plain.in_new_cluster("echo old | tee a > unchanged");
        assert_eq!(printed(&cluster, script), "unchanged\n");
    }
}
