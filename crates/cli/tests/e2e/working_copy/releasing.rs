//! Making and removing a working copy while other commands are at work in it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::process::{Child, Output, Stdio};

use insta::assert_snapshot;

use super::interrupted::killer;
use super::{Kind, elsewhere, in_every_kind, kill_daemon, transcript};
use crate::harness::{Cluster, needs, wait_until};

/// A command that `strace` has stopped just after one of its system calls.
pub(super) struct Paused<'a> {
    cluster: &'a Cluster,
    tracer: Child,
}

impl<'a> Paused<'a> {
    /// Runs `trunkline ARGUMENTS` in `folder` up to the `count`th of the `calls`, which may be
    /// followed by more flags for `strace`. Gives `None` if the command ends first.
    pub(super) fn at(
        cluster: &'a Cluster,
        calls: &str,
        count: u32,
        folder: &str,
        arguments: &str,
    ) -> Option<Self> {
        let (call, flags) = calls.split_once(' ').unwrap_or((calls, ""));
        let script = format!(
            "export top=$PWD; cd {folder}; exec strace -f -qq -o $top/trace -e trace={call} {flags} \
             -e inject={call}:signal=STOP:when={count} \
             sh -c 'echo $$ > $top/pid; exec trunkline {arguments}'"
        );
        cluster.write("trace", "");
        let mut command = cluster.command("sh");
        command.args(["-c", &script]).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut tracer = command.spawn().unwrap();
        let is_stopped = || cluster.read("trace").contains("stopped by SIGSTOP");
        wait_until("it stops or ends", || is_stopped() || tracer.try_wait().unwrap().is_some());
        is_stopped().then_some(Paused { cluster, tracer })
    }

    pub(super) fn finish(mut self) -> Output {
        wait_until("it ends", || {
            let _ = self.cluster.shell("kill -CONT $(cat pid)");
            self.tracer.try_wait().unwrap().is_some()
        });
        self.tracer.wait_with_output().unwrap()
    }
}

#[test]
fn a_forced_release_of_a_checkout_waits_for_a_land() {
    if !needs::programs(&["strace"]) {
        return;
    }
    for kind in Kind::all().into_iter().filter(|kind| *kind != Kind::Mount) {
        let cluster = kind.in_new_cluster("touch edited other");
        cluster.write("work/edited", "1");
        let land = Paused::at(&cluster, "fsync", 1, "work", "land -m Edit").unwrap();
        let mut release =
            cluster.trunkline("release --force work").stdout(Stdio::null()).spawn().unwrap();
        wait_until("the release waits for the lock", || {
            assert!(cluster.path("work/other").exists(), "{kind:?} was removed under the land");
            let mut open = fs::read_dir(format!("/proc/{}/fd", release.id())).unwrap().flatten();
            open.any(|fd| fd.path().read_link().ok() == Some(cluster.path("work/.trunkline")))
        });
        assert!(land.finish().status.success() && release.wait().unwrap().success());
        assert_eq!(cluster.run("ls").ok(), "edited\nother\n");
        assert!(!cluster.path("work").exists());
    }
}

#[test]
fn a_bypass_does_not_bring_back_a_mount_that_is_released_meanwhile() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo build/ > .gitignore");
    let bypass = Paused::at(&cluster, "mkdir,mkdirat", 1, "work", "bypass build/a/b").unwrap();
    cluster.run("release --force work").ok();
    assert!(!bypass.finish().status.success());
    assert!(!cluster.path("work").exists());
}

#[test]
fn a_release_never_destroys_a_commit_that_comes_between_its_steps() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "0")]);
    for kind in Kind::all() {
        for count in 1.. {
            kind.make(&cluster, "work");
            let Some(release) = Paused::at(&cluster, "flock,connect", count, ".", "release work")
            else {
                assert!(count > 1 && !cluster.path("work").exists());
                break;
            };
            let is_free =
                File::open(cluster.path("work/.trunkline")).is_ok_and(|it| it.try_lock().is_ok());
            let is_saved = is_free && cluster.shell("echo precious > work/file").code() == 0;
            let commit = "cd work; trunkline commit -m Between";
            let is_committed = is_saved && cluster.shell(commit).code() == 0;
            let is_released = release.finish().status.success();
            assert_ne!(is_saved, is_released, "{kind:?}, step {count}");
            if is_committed {
                assert!(cluster.run_in("work", "status").ok().contains("Between"));
            }
            if is_saved {
                cluster.shell("grep -rq precious work; trunkline release --force work").ok();
            }
        }
    }
}

/// The outer release does not take the inner lock. This is its first step, and some of its deletions.
#[test]
fn a_working_copy_lands_nothing_while_the_one_around_it_is_removed() {
    let cluster = Kind::Plain.in_new_cluster("touch a b");
    Kind::Plain.make(&cluster, "work/inner");
    cluster.shell("mv work/.trunkline/state work/.trunkline/released; rm work/inner/a").ok();
    assert_snapshot!(transcript(&cluster, ".", r"
        (cd work/inner; trunkline land -m Remains)
        trunkline release work; trunkline head
    "), @"
    $ (cd work/inner; trunkline land -m Remains)
    Error: $ROOT/work has been released, but its removal is not finished
    Hint: `trunkline release` with that folder finishes it
    [exit 1]
    $ trunkline release work; trunkline head
    Released work.
    1
    ");
}

#[test]
fn a_command_does_not_bring_back_a_mount_that_has_been_released() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("touch file");
    let status = Paused::at(&cluster, "connect", 1, "work", "status").unwrap();
    cluster.run("release work").ok();
    assert!(!status.finish().status.success());
    assert!(!cluster.path("work").exists());
}

#[test]
fn release_keeps_a_working_copy_in_an_ignored_folder() {
    assert_snapshot!(in_every_kind("echo build > .gitignore", r"
        trunkline checkout --method plain build/deep/inner; echo precious > build/deep/inner/new
        cd ..; trunkline release work
        trunkline release --force work/build/deep/inner; trunkline release work
    "), @"
    $ trunkline checkout --method plain build/deep/inner; echo precious > build/deep/inner/new
    Checked out 1 file of trunk 1 into build/deep/inner.
    $ cd ..; trunkline release work
    Error: there is another working copy at $ROOT/work/build/deep/inner
    Hint: release that one first, or pass --force
    [exit 1]
    $ trunkline release --force work/build/deep/inner; trunkline release work
    Released work/build/deep/inner.
    Released work.
    ");
}

#[test]
fn release_keeps_a_new_file_that_a_pulled_rule_has_begun_to_hide() {
    assert_snapshot!(in_every_kind("echo '*.o' > .gitignore", r#"
        touch built.o mine.txt; echo precious | tee notes.log > other.log
        elsewhere 'echo "*.log" >> .gitignore'; trunkline pull
        rm mine.txt; touch later.log; (cd ..; trunkline release work)
        trunkline track notes.log; trunkline track --undo other.log; trunkline land -m Notes
        cd ..; trunkline release work
    "#), @r#"
    $ touch built.o mine.txt; echo precious | tee notes.log > other.log
    $ elsewhere 'echo "*.log" >> .gitignore'; trunkline pull
    warning: a command has brought a `.gitignore` that hides these new files:
      notes.log
      other.log
    `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    At trunk 2; 1 file changed.
    $ rm mine.txt; touch later.log; (cd ..; trunkline release work)
    Error: these new files have not landed, and a `.gitignore` has begun to hide them: notes.log, other.log
    Hint: `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    Hint: or pass --force
    [exit 1]
    $ trunkline track notes.log; trunkline track --undo other.log; trunkline land -m Notes
    Tracking 1 ignored file.
    No longer tracking 1 ignored file.
    New files in this commit:
      notes.log
    Landed as 3.
    $ cd ..; trunkline release work
    Released work.
    "#);
}

#[test]
fn release_keeps_a_new_file_that_a_rule_above_the_checkouts_paths_has_begun_to_hide() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir src; touch src/file");
    cluster.shell("trunkline checkout work src; touch work/src/notes.log").ok();
    elsewhere(&cluster, "echo '*.log' > .gitignore");
    cluster.run_in("work", "pull").ok();
    let release = cluster.run("release work");
    assert!(release.code() == 1 && release.to_string().contains("src/notes.log"), "{release}");
}

#[test]
fn a_checkout_can_be_run_again_at_once_after_it_was_killed() {
    let cluster = Cluster::small();
    cluster.land_numbered(0..10);
    // It waits for a number that does not exist yet, and so is surely killed half way.
    for (round, kills_daemon) in [false, false, false, true].into_iter().enumerate() {
        let job = format!("job{round}");
        let mut first = cluster.trunkline(&format!("checkout {job} --at 2")).spawn().unwrap();
        let claim = cluster.path(&job).join(".trunkline/unfinished");
        wait_until("the folder is claimed", || claim.exists());
        (0..2000).for_each(|n| cluster.write(&format!("{job}/.trunkline/half/{n}"), ""));
        if kills_daemon {
            cluster.shell(&format!("kill -STOP {}", first.id())).ok();
            kill_daemon(&cluster);
        }
        first.kill().unwrap();
        first.wait().unwrap();
        assert_eq!(cluster.run(&format!("checkout {job} --json")).json()["files"], 10);
        assert!(!claim.exists() && !cluster.path(&job).join(".trunkline/half").exists());
    }
}

/// The signal comes after the last contents have arrived, while the command is still writing.
#[test]
fn a_checkout_can_be_run_again_at_once_after_a_late_interrupt() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land_numbered(0..10);
    cluster.run("checkout starts-the-node-cache").ok();
    let command = "checkout job --method plain";
    let first = Paused::at(&cluster, "?symlink,symlinkat", 1, ".", command).unwrap();
    cluster.shell("kill -TERM $(cat pid)").ok();
    assert!(!first.finish().status.success());
    assert_eq!(cluster.run(&format!("{command} --json")).json()["files"], 10);
}

#[test]
fn release_keeps_a_git_repository_and_files_that_only_the_users_own_rules_hide() {
    assert_snapshot!(in_every_kind("echo build > .gitignore; mkdir src; touch src/main.c", r"
        release() { (cd ..; trunkline release work); }
        rm .git; mkdir .git; touch .git/HEAD; release
        mv .git src; release
        mkdir -p build/clone; mv src/.git build/clone; release
        rm -r build/clone/.git; mkdir -p ~/.config/git; echo .env > ~/.config/git/ignore
        touch build/.env; echo secret > src/.env; release
        rm src/.env; cd ..; trunkline release work
    "), @r"
    $ release() { (cd ..; trunkline release work); }
    $ rm .git; mkdir .git; touch .git/HEAD; release
    Error: there is a Git repository at $ROOT/work/.git
    Hint: it may hold commits that exist nowhere else; move or remove it, or pass --force
    [exit 1]
    $ mv .git src; release
    Error: there is a Git repository at $ROOT/work/src/.git
    Hint: it may hold commits that exist nowhere else; move or remove it, or pass --force
    [exit 1]
    $ mkdir -p build/clone; mv src/.git build/clone; release
    Error: there is a Git repository at $ROOT/work/build/clone/.git
    Hint: it may hold commits that exist nowhere else; move or remove it, or pass --force
    [exit 1]
    $ rm -r build/clone/.git; mkdir -p ~/.config/git; echo .env > ~/.config/git/ignore
    $ touch build/.env; echo secret > src/.env; release
    Error: these files have not landed, and only your global ignore file hides them: src/.env
    Hint: move or remove them, or pass --force
    [exit 1]
    $ rm src/.env; cd ..; trunkline release work
    Released work.
    ");
}

#[test]
fn cleaning_up_after_a_killed_checkout_removes_only_what_it_wrote() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir d e; seq 9000 | tee d/cut d/edited d/shortened e/whole > empty");
    // The command has written all files, and is killed before it writes its state.
    let checkout = format!("{} trunkline checkout work", killer("?symlink,symlinkat", 1));
    for command in ["checkout", "release"] {
        assert_ne!(cluster.shell(&format!("{checkout} || exit")).code(), 0);
        let changes = "cd work; truncate -s 8192 d/cut; : > empty; sed -i s/5/6/ d/edited
            echo mine | tee d/shortened > thesis; mkdir -p project/.git/refs";
        cluster.shell(changes).ok();
        let refusal = cluster.run(&format!("{command} work"));
        assert!(refusal.code() == 1 && refusal.to_string().contains("work/thesis"), "{refusal}");
        assert_eq!(
            cluster.shell("cd work; find * | sort | xargs").ok(),
            "d d/cut d/edited d/shortened project project/.git project/.git/refs thesis\n"
        );
        cluster.shell(&format!("rm -r work/*; trunkline {command} work; rm -rf work")).ok();
    }
}

#[test]
fn a_file_that_a_killed_checkout_has_half_written_is_removed() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 500000 > large");
    // The node cache must not start under `strace`. Each write holds 1 MiB.
    cluster.shell("trunkline checkout warm --method plain").ok();
    let half_written = (1..20).any(|count| {
        let checkout = format!("{} trunkline checkout work || exit", killer("write", count));
        assert_ne!(cluster.shell(&checkout).code(), 0);
        let found = cluster.shell("find work -type f -size 2097152c").ok();
        cluster.shell("trunkline release work; test ! -e work").ok();
        !found.is_empty()
    });
    assert!(half_written);
}

#[test]
fn a_checkout_that_is_interrupted_as_it_claims_its_folder_leaves_nothing() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("touch file");
    let calls = "mkdir -P $top/early/.trunkline";
    let checkout = Paused::at(&cluster, calls, 1, ".", "checkout $top/early").unwrap();
    cluster.shell("kill -TERM $(cat pid)").ok();
    assert!(!checkout.finish().status.success());
    assert!(!cluster.path("early").exists());
}

#[test]
fn a_checkout_that_is_interrupted_as_it_finishes_succeeds() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("touch file");
    let checkout = Paused::at(&cluster, "unlinkat -P unfinished", 1, ".", "checkout late").unwrap();
    cluster.shell("kill -TERM $(cat pid)").ok();
    assert!(checkout.finish().status.success() && cluster.path("late/file").exists());
}

#[test]
fn a_release_never_deletes_a_file_that_is_saved_between_its_steps() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "0\n")]);
    for kind in Kind::all() {
        // The second pause falls between the check of the file and its removal.
        for calls in ["getdents64", "newfstatat -P file"] {
            for count in 1.. {
                kind.make(&cluster, "work");
                let Some(release) = Paused::at(&cluster, calls, count, ".", "release work") else {
                    assert!(!cluster.path("work").exists());
                    break;
                };
                cluster.shell("echo precious >> work/file").ok();
                assert!(!release.finish().status.success(), "{kind:?}, {calls} {count}");
                assert_eq!(cluster.run("release work").code(), 1);
                cluster
                    .shell("grep -rq precious work; trunkline release --force work || rm -r work")
                    .ok();
            }
        }
    }
}

#[test]
fn a_release_that_is_run_again_keeps_what_was_saved_or_moved_in_since_it_was_killed() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir d; touch d/{1..20}");
    cluster.shell("mkdir -p older/src; touch older/src/main.c").ok();
    let killed = format!("{} trunkline release work", killer("unlinkat", 2));
    assert_ne!(cluster.shell(&format!("{killed} || exit")).code(), 0);
    cluster
        .shell("test -e work/.trunkline/released; mv older work; touch work/{thesis,older/new}")
        .ok();
    assert_eq!(cluster.run("release work").code(), 1);
    assert_eq!(
        cluster.shell("cd work; find * -type f | sort | xargs").ok(),
        "older/new older/src/main.c thesis\n"
    );
}

#[test]
fn a_release_keeps_a_folder_that_takes_the_place_of_another_while_it_runs() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir a b; touch a/file b/file");
    cluster.write("older/thesis", "work");
    // The release has listed both folders, and has marked the one that it has entered.
    let release = Paused::at(&cluster, "fchmod", 1, ".", "release work").unwrap();
    cluster
        .shell("test -k work/a && other=b || other=a; rm -r work/$other; mv older work/$other")
        .ok();
    assert_eq!(release.finish().status.code(), Some(1));
    assert_eq!(cluster.shell("cat work/*/thesis").ok(), "work");
}

#[test]
fn a_release_that_is_run_again_keeps_a_sticky_folder_that_was_moved_in() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("touch {1..20}");
    cluster.write("shared/thesis", "work");
    let killed = format!("{} trunkline release work", killer("unlinkat", 2));
    assert_ne!(cluster.shell(&format!("{killed} || exit")).code(), 0);
    cluster.shell("test -e work/.trunkline/released; chmod 1777 shared; mv shared work").ok();
    assert_eq!(cluster.run("release work").code(), 1);
    assert_eq!(cluster.read("work/shared/thesis"), "work");
}

#[test]
fn a_release_that_was_killed_between_two_names_of_a_file_can_be_finished() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo out > .gitignore");
    cluster.shell("mkdir work/out; touch work/out/a; ln work/out/a work/out/b").ok();
    let killed =
        format!("{} -P $PWD/work/out trunkline release work", killer("?renameat,renameat2", 2));
    assert_ne!(cluster.shell(&format!("{killed} || exit")).code(), 0);
    cluster.shell("test -e work/.trunkline/released; trunkline release work; test ! -e work").ok();
}

#[test]
fn a_release_removes_a_file_that_gains_a_name_elsewhere_but_none_that_is_linked_in() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("printf 'packages\nout' > .gitignore");
    cluster.shell("mkdir work/{packages,out}; touch store thesis; ln store work/packages/one").ok();
    // The release has checked the working copy, and has marked it.
    let release =
        Paused::at(&cluster, "?renameat,renameat2 -P state", 1, ".", "release work").unwrap();
    cluster.shell("ln store of-another-job; ln thesis work/out").ok();
    assert_eq!(release.finish().status.code(), Some(1));
    assert_eq!(cluster.shell("cd work; find * -type f").ok(), "out/thesis\n");
}

#[test]
fn a_release_keeps_the_last_name_of_a_file_that_is_saved_with_an_old_mtime() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("mkdir notes; touch notes/{one,two}");
    cluster.shell("echo work > thesis; ln -f work/notes/one work/notes/two").ok();
    // The release has checked the working copy, and has marked it.
    let release =
        Paused::at(&cluster, "?renameat,renameat2 -P state", 1, ".", "release work").unwrap();
    cluster.shell("cp -p thesis work/notes/one").ok();
    assert_eq!(release.finish().status.code(), Some(1));
    assert_eq!(cluster.shell("cat work/notes/* | uniq").ok(), "work\n");
}

#[test]
fn a_release_sees_an_edit_from_beneath_its_mount_that_comes_just_before_its_check() {
    if !(needs::fuse() && needs::programs(&["strace"])) {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("echo old > file");
    cluster.run("daemon stop").ok();
    let beneath = File::open(cluster.path("work")).unwrap();
    let file = format!("/proc/{}/fd/{}/file", std::process::id(), beneath.as_raw_fd());
    cluster.shell("trunkline mount work; echo old > work/file; cat work/file").ok();
    let locks = "flock -P $top/work/.trunkline";
    let release = Paused::at(&cluster, locks, 1, ".", "release work").unwrap();
    fs::write(file, "new\n").unwrap();
    assert_eq!(release.finish().status.code(), Some(1));
    assert_eq!(cluster.read("work/file"), "new\n");
}

#[test]
fn release_removes_ignored_files_with_several_names() {
    let cluster = Kind::Plain.in_new_cluster("echo '*.o' > .gitignore");
    cluster.shell("touch work/a.o; ln work/a.o work/b.o; trunkline release work").ok();
}

#[test]
fn release_keeps_the_work_that_an_abort_or_a_drop_has_set_aside() {
    let cluster = Kind::Plain.in_new_cluster("echo old > a");
    elsewhere(&cluster, "echo theirs > a");
    let conflict = "echo mine > a; trunkline commit -m Mine; echo > z; trunkline commit -m Second
        trunkline pull || true; echo both > a; echo precious > new; trunkline commit --amend
        trunkline pull --abort; trunkline pull || true; echo both > a; trunkline land";
    let drop = "echo precious > a; trunkline commit -m Dropped; echo > a; trunkline drop
        trunkline revert a; echo > later; trunkline land -m Later";
    for (script, name) in [(conflict, "aborted"), (drop, "dropped")] {
        cluster.shell(&format!("cd work; {script}")).ok();
        assert!(cluster.run_in("work", "status").to_string().contains(name));
        let refusal = cluster.run("release work");
        assert!(refusal.code() == 1 && refusal.to_string().contains(name), "{refusal}");
        cluster.shell(&format!("rm -r work/.trunkline/displaced/*/*{name}")).ok();
    }
    // The log still has the versions that met a conflict, which are no reason to refuse.
    cluster.shell(" trunkline release work").ok();
}

/// A test cannot set the clock back, so it moves the recorded time of the check forward.
#[test]
fn a_release_keeps_what_is_saved_after_the_clock_has_been_set_back() {
    if !needs::programs(&["strace"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("echo old | tee edited > untouched");
        // The release has checked the working copy, and has marked it.
        let release =
            Paused::at(&cluster, "?renameat,renameat2 -P state", 1, ".", "release work").unwrap();
        let save =
            "cd work; touch -d '1 hour' .trunkline/checked; echo precious | tee new > edited";
        cluster.shell(save).ok();
        assert_eq!(release.finish().status.code(), Some(1), "{kind:?}");
        assert_eq!(cluster.shell("grep -rlx precious work | wc -l").ok(), "2\n", "{kind:?}");
    }
}

#[test]
fn a_release_keeps_a_folder_that_another_release_has_entered_and_that_is_moved_in() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("touch file");
    // These bits are all that a removal leaves on a folder in which it has kept a file.
    cluster.shell("mkdir kept; echo work > kept/thesis; chmod 5755 kept").ok();
    let release =
        Paused::at(&cluster, "?renameat,renameat2 -P state", 1, ".", "release work").unwrap();
    cluster.shell("mv kept work").ok();
    assert_eq!(release.finish().status.code(), Some(1));
    assert_eq!(cluster.read("work/kept/thesis"), "work\n");
}

#[test]
fn a_release_removes_nothing_if_its_list_of_files_does_not_fit_on_the_disk() {
    if !needs::root() || !needs::programs(&["unshare"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo old > file");
    let script = "mkdir disk; mount -t tmpfs -o size=1m small disk
        trunkline checkout disk/work --method plain > /dev/null; cat /dev/zero > disk/filler
        release() { trunkline release disk/work 2>&1 | grep -o 'not landed\\|no room\\|Released'; }
        touch disk/work/new; release; rm disk/work/new; release
        cat disk/work/file; rm disk/filler; release";
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-c", script]));
    assert_eq!(shown.ok(), "not landed\nno room\nold\nReleased\n");
}

#[test]
fn a_second_drop_beside_a_conflict_copies_the_version_that_it_gives_up() {
    let cluster = Kind::Plain.in_new_cluster("echo old > a; echo old > b");
    let script = "set -e; echo first > a; quietly commit -m First
        echo second > a; quietly commit -m Second
        echo ours > b; elsewhere 'echo theirs > b'; quietly shelve; quietly pull; code unshelve
        quietly drop; quietly drop; cat a .trunkline/displaced/*/*-dropped/a";
    assert_eq!(super::printed(&cluster, script), "3\nsecond\nfirst\n");
}
