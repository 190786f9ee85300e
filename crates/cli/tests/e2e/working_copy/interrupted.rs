//! Commands that are killed or get no answer, and are run again.

use std::fs::File;
use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Signal;
use serde_json::json;

use super::{Kind, elsewhere, kill_daemon};
use crate::harness::{Cluster, Run, needs, wait_until};

/// Every lasting effect of a command is one of these calls, or comes just before one.
pub(super) const CALLS: [&str; 8] =
    ["fsync", "fdatasync", "rename", "renameat", "renameat2", "unlinkat", "mkdirat", "sendmsg"];

/// A command prefix that kills a process just before it makes `call` for the `count`th time.
pub(super) fn killer(call: &str, count: u32) -> String {
    format!("strace -f -qq -o /dev/null -e trace={call} -e inject={call}:signal=KILL:when={count}")
}

/// Calls `round` with a command prefix that kills at each of those calls in turn: the first
/// `fsync`, the second, and so on until `round` says that the command outlived its count.
pub(super) fn at_every_point(mut round: impl FnMut(&str) -> bool) {
    let mut kills = 0;
    for call in CALLS {
        kills += (1..).take_while(|count| round(&killer(call, *count))).count();
    }
    assert!(kills >= 10, "only {kills} points were found");
}

pub(super) fn was_killed(cluster: &Cluster, killer: &str, command: &str) -> bool {
    let run = cluster.shell(&format!("cd work; {killer} trunkline {command} || exit"));
    assert!([0, 3, 137].contains(&run.code()), "{run}");
    run.code() == 137
}

/// A command may be killed after it has printed its conflicts.
pub(super) fn has_reported_conflicts(run: &Run) -> bool {
    run.to_string().contains("`trunkline resolve PATH`")
}

fn land_killed_anywhere_lands_once(kind: Kind) {
    let cluster = Cluster::small();
    let mut head = cluster.land("Start", &[("ours", "0"), ("theirs", "0")]);
    kind.make(&cluster, "work");
    at_every_point(|killer| {
        let text = format!("after {head}");
        cluster.land("Theirs", &[("theirs", &text)]);
        cluster.write("work/ours", &text);
        let was_killed = was_killed(&cluster, killer, "land -m Ours");
        head += 2;
        assert_eq!(cluster.run_in("work", "land -m Ours --json").json()["seq"], head, "{killer}");
        assert_eq!(cluster.run("head --json").json()["seq"], head, "{killer}");
        assert_eq!(
            [cluster.run("cat ours").ok(), cluster.read("work/theirs")],
            [&*text; 2],
            "{killer}"
        );
        let status = cluster.run_in("work", "status --json").json();
        assert_eq!(
            [&status["base"], &status["changes"], &status["commits"]],
            [&json!(head), &json!([]), &json!([])]
        );
        was_killed
    });
}

/// The first land, the trunk's work since, and ours. One file gets markers.
type Work = [&'static str; 3];

const EDITS: Work = [
    "mkdir gone; seq 9 | tee clean committed > marked; echo 1 | tee gone/a plain > swap",
    "sed -i s/9/nine/ clean committed marked; rm -r gone swap; mkdir swap; echo 2 | tee plain > swap/in",
    "sed -i s/1/one/ committed; trunkline commit -m One; sed -i s/1/one/ clean; sed -i s/9/NINE/ marked",
];

const RENAMES: Work = [
    "mkdir old; seq 9 > old/clean; seq 11 19 > marked; seq 21 29 > ours",
    "mv old new; mv marked moved; sed -i s/9/nine/ new/clean moved ours",
    "sed -i s/9/NINE/ marked; mv ours mine; trunkline commit -m Ours; sed -i s/1/one/ old/clean mine",
];

fn pull_killed_anywhere_is_finished(kind: Kind, [start, theirs, ours]: Work) {
    let cluster = Cluster::small();
    elsewhere(&cluster, start);
    elsewhere(&cluster, theirs);
    let begin = || {
        cluster.shell(&format!("{} work --at 1; cd work; {ours}", kind.command())).ok();
    };
    let finish = || {
        assert_eq!(cluster.run_in("work", "pull").code(), 3);
        let shown = cluster.shell("cd work; find * | sort; grep -r . * | sort -s -t: -k1,1; trunkline status; cd ..; trunkline release --force work");
        super::masked(&shown.ok())
    };
    begin();
    let undisturbed = finish();
    assert_eq!(undisturbed.matches("<<<<<<<").count(), 1, "{undisturbed}");
    at_every_point(|killer| {
        begin();
        let was_killed = was_killed(&cluster, killer, "pull");
        assert_eq!(finish(), undisturbed, "{killer}");
        was_killed
    });
}

#[test]
fn an_edit_resolves_a_binary_conflict_only_once_that_has_been_reported() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("logo", "\0old")]);
    cluster.land("Theirs", &[("logo", "\0theirs")]);
    let begin = || {
        cluster.shell(&format!("{} work --at 1", Kind::Plain.command())).ok();
        cluster.write("work/logo", "\0ours");
    };
    // `log` finishes a killed pull, and says nothing of its conflicts.
    for between in ["true", "trunkline log"] {
        for killer in (1..).map(|count| killer("fsync", count)) {
            begin();
            let pull = cluster.shell(&format!("cd work; {killer} trunkline pull || exit"));
            if !has_reported_conflicts(&pull) {
                cluster.shell(&format!("cd work; {between}")).ok();
                cluster.write("work/logo", "\0ours again");
                let land = cluster.run_in("work", "land -m Ours");
                assert_eq!(land.code(), 3, "{killer}: {land}");
            }
            cluster.run("release --force work").ok();
            if pull.code() != 137 {
                break;
            }
        }
    }
    begin();
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.write("work/logo", "\0merged");
    cluster.run_in("work", "land -m Ours").ok();
}

/// Kills a pull after it has saved its move, and before it has changed a file. Then edits `file`.
fn edit_after_a_killed_pull(cluster: &Cluster, file: &str) {
    let killer = format!("{} -P $PWD/a", killer("renameat,renameat2", 1));
    assert!(was_killed(cluster, &killer, "pull"));
    assert_eq!(cluster.read(file), "ours\n");
    cluster.write(file, "ours\nlate\n");
}

fn assert_conflicts_and_waits(cluster: &Cluster, path: &str) {
    let status = cluster.run_in("work", "status --json").json();
    let waiting = &status["unfinished_pull"]["set_aside"];
    assert_eq!([&status["conflicts"], waiting], [&json!([path]); 2]);
    assert!(status["unfinished_pull"]["stopped_at"].is_null());
}

#[test]
fn a_late_edit_comes_back_when_an_uncommitted_conflict_is_resolved() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("a/new", "old\n")]);
    cluster.land("Theirs", &[("a/new", "theirs\n")]);
    Kind::Plain.make(&cluster, "work --at 1");
    cluster.write("work/a/new", "ours\n");
    edit_after_a_killed_pull(&cluster, "work/a/new");
    assert_conflicts_and_waits(&cluster, "a/new");
    cluster.write("work/a/new", "theirs\nours\n");
    cluster.run_in("work", "pull --continue").ok();
    assert_eq!(cluster.read("work/a/new"), "theirs\nours\nlate\n");
}

#[test]
fn a_late_edit_comes_back_after_its_waiting_file_has_moved_aside() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "old\n")]);
    cluster.land("Theirs", &[("a", "theirs\n")]);
    for choice in ["trunkline resolve a~local/new", "mv a~local/new b; trunkline pull --continue"] {
        Kind::Mount.make(&cluster, "work --at 1");
        cluster.shell("cd work; rm a; trunkline commit -m Ours; mkdir a; echo ours > a/new").ok();
        edit_after_a_killed_pull(&cluster, "work/a/new");
        let revert = cluster.run_in("work", "revert a");
        assert!([0, 3].contains(&revert.code()), "{revert}");
        assert_conflicts_and_waits(&cluster, "a~local/new");
        let run = cluster.shell(&format!("cd work; {choice}"));
        assert!(cluster.read("work/a~local/new").contains("ours\nlate\n"), "{run}");
        cluster.run("release --force work").ok();
    }
}

#[test]
fn a_killed_pull_in_a_mount_replaces_a_folder_by_a_file_without_a_conflict() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("other", "text")]);
    Kind::Mount.make(&cluster, "work");
    for count in 1.. {
        let folder = format!("folder{count}");
        let ours = format!("cd work; mkdir {folder}; echo 1 > {folder}/a; trunkline land -m Ours");
        cluster.shell(&ours).ok();
        elsewhere(&cluster, &format!("rm -r {folder}; printf theirs > {folder}"));
        let was_killed = was_killed(&cluster, &killer("fsync", count), "pull");
        let status = cluster.run_in("work", "status --json").json();
        assert_eq!([&status["conflicts"], &status["changes"]], [&json!([]); 2], "fsync {count}");
        cluster.run_in("work", "pull").ok();
        assert_eq!(cluster.read(&format!("work/{folder}")), "theirs");
        if !was_killed {
            break;
        }
    }
}

/// The pull stops at the first of two commits, and sets an uncommitted edit aside.
fn stopped_pull_survives_a_kill_anywhere(kind: Kind, command: &str) {
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 9 | tee list > plain");
    elsewhere(&cluster, "sed -i s/1/theirs/ list plain; touch new");
    let ours = "sed -i s/1/one/ list; trunkline commit -m One; sed -i s/5/five/ list; echo 1 > added
        trunkline commit -m Five; sed -i s/9/nine/ list plain; trunkline pull || sed -i '/^[<=>]/d' list";
    let begin = || cluster.shell(&format!("{} work --at 1; cd work; {ours}", kind.command())).ok();
    let finish = || {
        let again = cluster.run_in("work", command);
        assert!(again.code() == 0 || again.to_string().contains("no pull is waiting"), "{again}");
        let shown = "cd work; grep -r . * | sort -s -t: -k1,1; trunkline status; trunkline show -p
            cd ..; trunkline release --force work";
        super::masked(&cluster.shell(shown).ok())
    };
    begin();
    let undisturbed = finish();
    for line in ["list:one", "list:five", "list:nine", "plain:nine", "added:1"] {
        assert!(undisturbed.contains(line), "{undisturbed}");
    }
    at_every_point(|killer| {
        begin();
        let was_killed = was_killed(&cluster, killer, command);
        assert_eq!(finish(), undisturbed, "{killer}");
        was_killed
    });
}

#[test]
fn continuing_a_pull_survives_a_kill_anywhere() {
    if needs::programs(&["strace"]) {
        stopped_pull_survives_a_kill_anywhere(Kind::Plain, "pull --continue");
    }
}

#[test]
fn aborting_a_pull_in_a_checkout_survives_a_kill_anywhere() {
    if needs::programs(&["strace"]) {
        stopped_pull_survives_a_kill_anywhere(Kind::Plain, "pull --abort");
    }
}

#[test]
fn aborting_a_pull_in_a_mount_survives_a_kill_anywhere() {
    if needs::programs(&["strace"]) && needs::fuse() {
        stopped_pull_survives_a_kill_anywhere(Kind::Mount, "pull --abort");
    }
}

#[test]
fn land_killed_anywhere_in_a_checkout_lands_once() {
    if needs::programs(&["strace"]) {
        land_killed_anywhere_lands_once(Kind::Plain);
    }
}

#[test]
fn land_killed_anywhere_in_a_mount_lands_once() {
    if needs::programs(&["strace"]) && needs::fuse() {
        land_killed_anywhere_lands_once(Kind::Mount);
    }
}

#[test]
fn pull_killed_anywhere_in_a_checkout_is_finished() {
    if needs::programs(&["strace"]) {
        pull_killed_anywhere_is_finished(Kind::Plain, EDITS);
    }
}

#[test]
fn pull_killed_anywhere_in_a_mount_is_finished() {
    if needs::programs(&["strace"]) && needs::fuse() {
        pull_killed_anywhere_is_finished(Kind::Mount, EDITS);
    }
}

#[test]
fn pull_killed_anywhere_in_a_checkout_follows_renames() {
    if needs::programs(&["strace"]) {
        pull_killed_anywhere_is_finished(Kind::Plain, RENAMES);
    }
}

#[test]
fn pull_killed_anywhere_in_a_mount_follows_renames() {
    if needs::programs(&["strace"]) && needs::fuse() {
        pull_killed_anywhere_is_finished(Kind::Mount, RENAMES);
    }
}

#[test]
fn what_is_added_to_the_commit_of_an_unanswered_land_lands_separately() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "0")]);
    cluster.run("checkout work").ok();
    cluster.write("work/file", "1");
    // The request waits in the frozen replica's socket, and may land whenever that wakes.
    cluster.signal("replica-1", Signal::STOP);
    let unanswered = cluster.run_in("work", "land -m First --json").error_json(75);
    assert!(unanswered["hints"].to_string().contains("may have landed"), "{unanswered}");
    assert_eq!(cluster.run_in("work", "status --json").json()["land_unsettled"], true);
    cluster.write("work/file", "2");
    cluster.signal("replica-1", Signal::CONT);
    cluster.restart();

    // The amendment would withdraw a request that the restart has dropped, so a copy sends it again.
    cluster.shell("cp -a work copy && cd copy && trunkline land").ok();
    cluster.run_in("work", "commit --amend").ok();
    assert_eq!(cluster.run_in("work", "land -m Second --json").json()["seq"], 3);
    assert_eq!([2, 3].map(|at| cluster.run(&format!("cat file --at {at}")).ok()), ["1", "2"]);
}

/// One thread appends and fsyncs, another pulls, and the daemon is killed under both.
#[test]
fn a_mount_keeps_every_synced_edit_while_its_daemon_is_killed() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount
        .in_new_cluster("mkdir ours theirs; for n in $(seq 0 49); do echo start > ours/$n; done");
    let synced = Mutex::new(Vec::new());
    let append = |serial: usize| {
        let mut file = File::options()
            .append(true)
            .open(cluster.path(&format!("work/ours/{}", serial % 50)))?;
        file.write_all(format!("{serial}\n").as_bytes())?;
        file.sync_all().map(|()| synced.lock().unwrap().push(serial))
    };
    for round in 0..8 {
        let theirs = (format!("theirs/{round}"), round.to_string());
        cluster.land("Theirs", &[(&theirs.0, &theirs.1)]);
        let wanted = synced.lock().unwrap().len() + 1 + 5 * round;
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (round * 1_000_000..)
                    .find(|serial| is_over.load(Relaxed) || append(*serial).is_err())
            });
            scope.spawn(|| cluster.shell("cd work && trunkline pull"));
            wait_until("more edits are synced", || synced.lock().unwrap().len() >= wanted);
            kill_daemon(&cluster);
            is_over.store(true, Relaxed);
        });
        cluster.shell("trunkline mount work; cd work; trunkline pull").ok();
        assert_eq!(cluster.read(&format!("work/{}", theirs.0)), theirs.1);
    }
    cluster.run_in("work", "land -m Ours").ok();
    Kind::Plain.make(&cluster, "landed");
    for serial in synced.into_inner().unwrap() {
        let text = cluster.read(&format!("landed/ours/{}", serial % 50));
        assert!(text.starts_with("start\n") && text.contains(&format!("\n{serial}\n")), "{serial}");
    }
}

#[test]
fn an_overlay_comes_back_with_what_was_pulled_and_committed() {
    crate::harness::hide_mounts_from_other_tests();
    if !needs::root() {
        return;
    }
    let cluster = Kind::Overlay.in_new_cluster("echo 1 | tee a b > c");
    elsewhere(&cluster, "echo 2 | tee a > d; rm b");
    cluster
        .shell("cd work; trunkline pull; echo 3 > c; trunkline commit -m Three; cd ..; umount work")
        .ok();
    assert!(cluster.run_in("work", "status").to_string().contains("--resume"));
    let after =
        cluster.shell("trunkline checkout --resume work >&2; cd work; trunkline land; grep . *");
    assert_eq!(after.ok(), "Landed as 3.\na:2\nc:3\nd:2\n");
}

/// `strace` kills the command before one removal after another, and the daemon as it unmounts.
#[test]
fn release_can_be_finished_wherever_it_or_its_daemon_is_killed() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("folder/file", "1")]);
    let pid = || cluster.run("daemon status --json").json()["pid"].as_i64();
    for kind in Kind::all() {
        let mut kills = 0;
        for call in ["unlinkat", "?unlink", "?rmdir"] {
            for count in 1.. {
                kind.make(&cluster, "work");
                let release = format!("{} trunkline release --force work", killer(call, count));
                let first = cluster.shell(&format!("{release} || exit"));
                assert!([0, 137].contains(&first.code()), "{first}");
                if first.code() != 0 {
                    kills += 1;
                    cluster.run("release --force work").ok();
                }
                assert!(!cluster.path("work").exists(), "{call} {count}");
                if first.code() == 0 {
                    break;
                }
            }
        }
        assert!(kills >= 4, "only {kills} points were found");

        if kind == Kind::Plain || !needs::root() {
            continue;
        }
        kind.make(&cluster, "work");
        let (first, killer) = (pid().unwrap(), killer("umount2", 1).replace("-qq", ""));
        let script = format!(
            "rm -f attached; {killer} -p {first} 2> attached &
            until grep -qs attached attached; do sleep 0.01; done; trunkline release --force work"
        );
        cluster.shell(&script).ok();
        assert!(!cluster.path("work").exists() && pid() != Some(first), "{kind:?}");
    }
}

/// Stops `land` after one of its calls, replaces the mount beneath it, works in the new one, and
/// lets it go on.
#[test]
fn a_command_that_outlives_its_mount_changes_nothing_in_the_next() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("ours", "0"), ("theirs", "0"), ("later", "0")]);
    Kind::Mount.make(&cluster, "work");
    let was_stopped = |call: &str, count: u32| {
        let text = format!("{call} {count}");
        cluster.write("work/ours", &text);
        let stopper = killer(call, count).replace("KILL", "STOP").replace("/dev/null", "../trace");
        let script = format!(
            "cd work; exec {stopper} sh -c 'echo $$ > ../pid; exec trunkline land -m Ours'"
        );
        cluster.write("trace", "");
        let mut land = cluster.command("sh").args(["-c", &script]).spawn().unwrap();
        let is_stopped = || cluster.read("trace").contains("stopped by SIGSTOP");
        wait_until("it stops or ends", || is_stopped() || land.try_wait().unwrap().is_some());
        if !is_stopped() {
            return false;
        }
        let mut go_on = || {
            wait_until("it ends", || {
                let _ = cluster.shell("kill -CONT $(cat pid)");
                land.try_wait().unwrap().is_some()
            });
            assert!([0, 75].contains(&land.wait().unwrap().code().unwrap()), "{text}");
        };
        // Without the lock it has not begun, or has finished.
        if File::open(cluster.path("work/.trunkline")).unwrap().try_lock().is_ok() {
            go_on();
            return true;
        }
        kill_daemon(&cluster);
        cluster.land("Theirs", &[("theirs", &text)]);
        cluster.shell("trunkline mount work; cd work; trunkline pull").ok();
        cluster.write("work/later", &text);
        cluster.run_in("work", "commit -m Later").ok();
        let before = cluster.run_in("work", "status --json").json();

        go_on();
        assert_eq!(cluster.run_in("work", "status --json").json(), before, "{text}");
        assert_eq!(cluster.run("mount work --json").json()["seq"], before["base"], "{text}");
        cluster.run_in("work", "land").ok();
        for file in ["ours", "theirs", "later"] {
            assert_eq!(cluster.run(&format!("cat {file}")).ok(), text);
        }
        true
    };
    let stops = |call| (1..).take_while(|count| was_stopped(call, *count)).count();
    assert!(stops("fsync") + stops("sendmsg") >= 8);
}

/// A kernel that is short of memory forgets a mount's files, which then get new inode numbers.
/// Remounting has that effect on one mount alone.
#[test]
fn pull_goes_through_while_the_kernel_keeps_forgetting_the_files() {
    if !needs::programs(&["strace"]) || !needs::root() || !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("seq 9 > list");
    elsewhere(&cluster, "sed -i s/9/nine/ list");
    let slowly = "strace -f -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=100000";
    let script = format!(
        "while [ ! -e done ]; do mount -i -o remount work; done > /dev/null 2>&1 &
         trap 'touch ../done; wait' EXIT
         cd work; sed -i s/1/one/ list; {slowly} trunkline pull; xargs < list"
    );
    let expected = "At trunk 2; 1 file changed.\none 2 3 4 5 6 7 8 nine\n";
    assert_eq!(cluster.shell(&script).ok(), expected);
}

#[test]
fn a_release_that_is_killed_leaves_no_work_and_can_be_run_again() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "echo '*.o' > .gitignore; mkdir d; touch d/{1..20}");
    for kind in Kind::all() {
        kind.make(&cluster, "work");
        cluster.shell("touch work/d/{1..20}.o; trunkline daemon stop").ok();
        // The command removes five files, and is killed.
        let release = "trunkline release work; echo exit $?; trunkline daemon stop";
        let first = cluster.shell(&format!("{} sh -c '{release}'", killer("unlinkat", 6)));
        assert_ne!(cluster.run_in("work", "land -m Remains").code(), 0, "{kind:?}: {first}");
        cluster.run("release work").ok();
        assert!(!cluster.path("work").exists());
    }
}

/// Found by the fault suite. The kernel gives EIO for a request that a dying daemon has half read.
#[test]
fn a_mount_whose_daemon_dies_under_its_first_request_says_try_again() {
    if !needs::programs(&["strace"]) || !needs::fuse() {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo 1 > a");
    let fail = "strace -f -qq -o calls -P $PWD/new -e trace=statx -e inject=statx:error=EIO:when=2";
    let script = format!(
        "{fail} trunkline mount $PWD/new || echo exit $?
        grep -c INJECTED calls; trunkline mount new > /dev/null; cat new/a"
    );
    assert_eq!(cluster.shell(&script).ok(), "exit 75\n1\n1\n");
}

/// Found on separate machines. A daemon that is killed while it waits for its own answer never ends,
/// and keeps its socket, so that every later command hangs.
#[test]
fn release_and_resume_keep_the_daemon_out_of_its_own_mount() {
    if !(needs::programs(&["strace"]) && needs::root() && needs::fuse()) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo 1 > a");
    let pid = cluster.run("daemon status --json").json()["pid"].clone();
    let script = format!(
        "echo 2 > work/a
        strace -f -o calls -e trace=openat,statx,newfstatat,sendmsg -p {pid} 2> attached &
        until grep -qs attached attached; do sleep 0.01; done
        trunkline release work 2> /dev/null || echo exit $?
        trunkline checkout --resume work > /dev/null
        kill $!; wait $! || true
        grep -q sendmsg calls && echo traced
        # This one thread may, since it has given up the process's descriptors.
        apart=$(grep -lx refresh /proc/{pid}/task/*/comm | cut -d/ -f5)
        for thread in $apart; do find /proc/{pid}/task/$thread/fd -lname /dev/fuse -o -lname 'socket:*'; done
        grep -F \"$PWD/work\" calls | grep -v -e sendmsg -e \"^$apart \" || cat work/a"
    );
    assert_eq!(cluster.shell(&script).ok(), "exit 1\ntraced\n2\n");
}
