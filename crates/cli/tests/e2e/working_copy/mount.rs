//! What only a mount does: fetching lazily, and outliving its daemon and its cluster.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use insta::assert_snapshot;
use rustix::fs::{AtFlags, CWD, OFlags, linkat};
use rustix::process::{Pid, Signal, kill_process};

use super::{elsewhere, kill_daemon, transcript};
use crate::harness::{Cluster, Network, needs, wait_until};

/// What the node cache has fetched, on the wire.
fn fetched_bytes(cluster: &Cluster) -> u64 {
    let status = cluster.run("daemon status --json").json();
    let lines = status["metrics"].as_str().unwrap().lines();
    let counts = lines.filter(|line| line.starts_with("trunkline_cache_upstream_bytes_total"));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// A mount on a node cache that holds nothing yet.
fn cold_mount(files: &str) -> Option<Cluster> {
    needs::fuse().then(|| {
        let cluster = Cluster::small();
        elsewhere(&cluster, files);
        cluster.shell("trunkline daemon stop; rm -r cache; trunkline mount work").ok();
        cluster
    })
}

#[test]
fn contents_are_fetched_only_when_read() {
    const SIZE: u64 = 100_000;
    let files = "mkdir a b; for n in a/{1..8} b/{1..8}; do head -c 100000 /dev/urandom > $n; done; \
                 head -c 30000000 /dev/urandom > large";
    let Some(cluster) = cold_mount(files) else { return };
    let files_fetched = || fetched_bytes(&cluster) / SIZE;
    cluster
        .shell("cd work; ls -lR; du -s; trunkline status; rm b/1; : > b/2; trunkline status")
        .ok();
    assert_eq!(files_fetched(), 0);
    cluster.shell("cat work/a/1 > /dev/null").ok();
    assert_eq!(files_fetched(), 1);
    cluster.shell("cat work/a/2 > /dev/null").ok();
    wait_until("the siblings have been fetched", || files_fetched() == 8);
    cluster.run_in("work", "prefetch b").ok();
    assert_eq!(files_fetched(), 16);

    let mut middle = [0; 100];
    File::open(cluster.path("work/large")).unwrap().read_exact_at(&mut middle, 20_000_000).unwrap();
    assert!(files_fetched() < 16 + 25, "at most two chunks");
    let whole = cluster.run("cat large").output.stdout;
    assert_eq!(middle, whole[20_000_000..][..100]);
    assert!(fs::read(cluster.path("work/large")).unwrap() == whole);
}

/// The link needs 20 s for these files, and the last reads wait behind all the others.
#[test]
fn fetches_over_a_slow_link_take_as_long_as_they_need() {
    Network::with(|network| {
        let files = "head -c 6000000 /dev/urandom > large
            for n in {1..8}; do mkdir $n; head -c 500000 /dev/urandom > $n/file; done; cp -a . ../model";
        let Some(cluster) = cold_mount(files) else { return };
        network.narrow(4);
        let script = "for n in {1..8}; do cmp {model,work}/$n/file & readers+=($!); done
            echo more | tee -a model/large >> work/large
            for reader in ${readers[@]}; do wait $reader; done; cmp {model,work}/large";
        cluster.shell(script).ok();
    });
}

#[test]
fn a_revoked_token_stops_reading_what_the_node_cache_holds() {
    let Some(cluster) = cold_mount("for n in {1..2000}; do echo same > $n; done") else { return };
    let token = cluster.run("token create --name ada --role read").ok();
    cluster.run(&format!("mount ada --token {token}")).ok();
    assert_eq!(cluster.read("work/1"), "same\n");
    fs::write(cluster.path("ada/own"), "mine").unwrap();

    cluster.run("token revoke ada").ok();
    // The kernel keeps a file once it has been read, so each try takes another.
    let mut unread = (1..=2000).map(|name| cluster.path(&format!("ada/{name}")));
    let mut read_next = || fs::read(unread.next().unwrap()).map_err(|error| error.kind());
    wait_until("the mount refuses", || read_next() == Err(ErrorKind::PermissionDenied));
    assert_eq!(cluster.read("ada/own"), "mine");
    assert_eq!(cluster.read("work/2"), "same\n");

    cluster.run("mount ada").ok();
    assert_eq!(read_next(), Ok(b"same\n".to_vec()), "a good token revives it");
}

#[test]
fn a_mount_of_a_draft_stops_reading_once_the_draft_has_expired() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    let save = "trunkline checkout author; cd author; for n in {1..2000}; do echo same > $n; done
        trunkline land -m Start; echo new > new; trunkline draft save -m Draft; trunkline mount ../work --at d1";
    cluster.shell(save).ok();
    assert_eq!(cluster.read("work/1"), "same\n");

    crate::garbage::set_week(&cluster, 1);
    wait_until("it expires", || cluster.run("cat 1 --at d1").to_string().contains("expired"));
    // The kernel keeps a file once it has been read, so each try takes another.
    let mut unread = (2..=2000).map(|name| cluster.path(&format!("work/{name}")));
    let mut read_next = || fs::read(unread.next().unwrap()).map_err(|error| error.kind());
    wait_until("the mount refuses", || read_next() == Err(ErrorKind::StaleNetworkFileHandle));
    cluster.run("release work").ok();
}

#[test]
fn local_work_outlives_the_daemon_and_the_cache() {
    let Some(cluster) = cold_mount("mkdir d e; echo 1 | tee a b d/c > e/f") else { return };
    cluster
        .shell(
            "cd work; echo 2 > a; trunkline commit -m Two; echo 3 >> a; rm b; mv d moved; sync a .",
        )
        .ok();
    kill_daemon(&cluster);
    assert_snapshot!(transcript(&cluster, ".", r"
        cat work/e/f
        rm -r cache; trunkline mount work
        cd work; grep -r . * | sort; trunkline status
        trunkline daemon stop; cd ../work; trunkline land -m Three
        cd ..; trunkline mount work --at 1
    "), @r#"
    $ cat work/e/f
    cat: work/e/f: Transport endpoint is not connected
    [exit 1]
    $ rm -r cache; trunkline mount work
    Mounted trunk 1 at work.
    $ cd work; grep -r . * | sort; trunkline status
    a:2
    a:3
    e/f:1
    moved/c:1
    Based on trunk 1.
    Local commits, oldest first:
      <id> Two (1 file)
    Not committed:
      modified a
      deleted  b
      renamed  d/c -> moved/c
    $ trunkline daemon stop; cd ../work; trunkline land -m Three
    Stopped the node cache.
    Mounted $ROOT/work again. A shell that is in it must `cd "$PWD"`.
    Deleted files in this commit:
      b
    Landed 2 commits as 2 to 3.
    $ cd ..; trunkline mount work --at 1
    Error: $ROOT/work is a mount of trunk 3 already
    Hint: leave out --at to use it, or name a new folder
    [exit 1]
    "#);
    kill_daemon(&cluster);
    cluster.run("release work").ok();
    assert!(!cluster.path("work").exists());
}

#[test]
fn without_the_cluster_cached_files_and_local_work_go_on_and_a_miss_fails() {
    let Some(cluster) = cold_mount("mkdir a b; echo cached > a/file; echo remote > b/file") else {
        return;
    };
    cluster
        .shell("cat work/a/file; ls work/b; trunkline daemon stop; trunkline down --dir cluster")
        .ok();
    assert_snapshot!(transcript(&cluster, ".", r"
        trunkline mount work; cd work
        echo edited >> a/file; cat a/file; echo new > b/new; trunkline commit -m Offline
        cat b/file & trunkline land 2> /dev/null; echo $?; wait
        trunkline commit --amend -m 'Still offline'
    ").replace("75\ncat: b/file: Input/output error", "cat: b/file: Input/output error\n75"), @"
    $ trunkline mount work; cd work
    Mounted trunk 1 at work.
    $ echo edited >> a/file; cat a/file; echo new > b/new; trunkline commit -m Offline
    cached
    edited
    Committed <id> Offline (2 files).
    $ cat b/file & trunkline land 2> /dev/null; echo $?; wait
    cat: b/file: Input/output error
    75
    $ trunkline commit --amend -m 'Still offline'
    Amended <id> Still offline (2 files).
    ");
    cluster.restart();
    assert_eq!(cluster.read("work/b/file"), "remote\n");
    cluster.run_in("work", "land").ok();
}

#[test]
fn a_pull_reaches_whatever_the_kernel_has_cached() {
    let Some(cluster) =
        cold_mount("mkdir d gone; echo old | tee d/same d/size gone/f > open; ln -s old link")
    else {
        return;
    };
    let mut open = File::open(cluster.path("work/open")).unwrap();
    assert_snapshot!(transcript(&cluster, "work/d", r"
        grep -r . ../* 2> /dev/null | wc -l; readlink ../link; test -e new || touch ../../built
        elsewhere 'echo new | tee d/size d/new > open; rm -r gone; ln -sfn new link'
        trunkline pull; pwd -P
        cd ..; grep -r . d open | sort; ls; readlink link; find d -type f -newer ../built | sort
    "), @"
    $ grep -r . ../* 2> /dev/null | wc -l; readlink ../link; test -e new || touch ../../built
    4
    old
    $ elsewhere 'echo new | tee d/size d/new > open; rm -r gone; ln -sfn new link'
    New files in this commit:
      d/new
    Deleted files in this commit:
      gone/f
    $ trunkline pull; pwd -P
    At trunk 2; 5 files changed.
    $ROOT/work/d
    $ cd ..; grep -r . d open | sort; ls; readlink link; find d -type f -newer ../built | sort
    d/new:new
    d/same:old
    d/size:new
    open:new
    d
    link
    open
    new
    d/new
    d/size
    ");
    let mut text = String::new();
    open.read_to_string(&mut text).unwrap();
    assert_eq!(text, "old\n", "a file that is open stays as it was");
}

#[test]
fn a_bypassed_build_folder_goes_around_fuse_until_that_is_undone() {
    let files = "mkdir src; echo 1 > src/main.c; echo out/ > .gitignore";
    let Some(cluster) = needs::root().then(|| cold_mount(files)).flatten() else { return };
    assert_snapshot!(transcript(&cluster, "work", r#"
        on_fuse() { stat -f -c %T "$@" | sed '/fuse/{s/.*/yes/;b};s/.*/no/' | xargs; }
        trunkline bypass src
        mkdir src/out; echo old > src/out/a; ls src/out; trunkline bypass src/out; on_fuse src src/out
        echo newer | tee src/out/a > src/out/b; trunkline status
        trunkline daemon stop; cd ..; trunkline mount work; cd work; on_fuse src/out
        trunkline bypass --undo src/out; on_fuse src/out; cat src/out/*
        trunkline bypass src/out; echo newest > src/out/a; rm src/out/b; trunkline bypass --undo src/out; cat src/out/*
        trunkline bypass out; cd ..; trunkline release work; ls -d work*
    "#), @r#"
    $ on_fuse() { stat -f -c %T "$@" | sed '/fuse/{s/.*/yes/;b};s/.*/no/' | xargs; }
    $ trunkline bypass src
    Error: src is not ignored, or holds tracked files
    Hint: name it in a `.gitignore` first
    [exit 1]
    $ mkdir src/out; echo old > src/out/a; ls src/out; trunkline bypass src/out; on_fuse src src/out
    a
    src/out now goes around FUSE.
    yes no
    $ echo newer | tee src/out/a > src/out/b; trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ trunkline daemon stop; cd ..; trunkline mount work; cd work; on_fuse src/out
    Stopped the node cache.
    Mounted trunk 1 at work.
    no
    $ trunkline bypass --undo src/out; on_fuse src/out; cat src/out/*
    src/out now goes through FUSE.
    yes
    newer
    newer
    $ trunkline bypass src/out; echo newest > src/out/a; rm src/out/b; trunkline bypass --undo src/out; cat src/out/*
    src/out now goes around FUSE.
    src/out now goes through FUSE.
    newest
    $ trunkline bypass out; cd ..; trunkline release work; ls -d work*
    out now goes around FUSE.
    Released work.
    ls: cannot access 'work*': No such file or directory
    [exit 2]
    "#);
}

#[test]
fn a_failed_mount_points_to_checkout_and_leaves_nothing() {
    if !needs::root() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "1")]);
    let without_fuse = "mount --bind /dev/null /dev/fuse; trunkline mount work --json; code=$?; trunkline daemon stop >&2; exit $code";
    let refusal = cluster
        .finish(cluster.command("unshare").args(["--mount", "sh", "-c", without_fuse]))
        .error_json(1);
    assert!(refusal["hints"][0].as_str().unwrap().contains("trunkline checkout"), "{refusal}");
    assert!(!cluster.path("work").exists());

    cluster.write("full/file", "mine");
    assert_eq!(cluster.run("mount full").code(), 1);
    assert_eq!(cluster.run("mount work --at 9").code(), 75);
    assert!(!cluster.path("work").exists());
}

/// `/dev/fuse` is open to all on most machines, but not on all that run these tests. So the test
/// has a mount namespace of its own, with such a device.
#[test]
fn it_mounts_without_root() {
    if !(needs::root() && needs::fuse() && needs::programs(&["fusermount3", "setpriv"])) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("folder/file", "1\n")]);
    let as_nobody = "trap './trunkline daemon stop' EXIT; mkdir work; cd work; ../trunkline mount .
        touch beneath 2>&1 | grep 'Permission denied'; ../trunkline daemon stop
        touch beneath 2>&1 | grep 'Permission denied'; ../trunkline mount .; cd ../work; echo 2 >> folder/file
        mkdir -p held/in; echo 1 > held/in/f; ../trunkline land -m Held; cd ..; ./trunkline mount other
        chmod 555 other/held; chmod -R a-w other/held; test $(stat -c %a other/held) = 555; ./trunkline release other; cd work
        (umask 222; echo locked > locked); mv folder moved; ../trunkline land -m Unprivileged; cd ..; ./trunkline release work";
    cluster.write("user/script", as_nobody);
    let script = "chmod 755 .; cd user; mkdir dev; mount -t tmpfs none dev; mknod -m 666 dev/fuse c 10 229
        mount --bind dev/fuse /dev/fuse; cp \"$(command -v trunkline)\" .; chown 65534 .
        HOME=$PWD TRUNKLINE_CACHE_DIR=$PWD/cache setpriv --reuid 65534 --regid 65534 --clear-groups sh -e script";
    cluster.finish(cluster.command("unshare").args(["--mount", "sh", "-ec", script])).ok();
    assert_eq!(cluster.run("cat moved/file").ok(), "1\n2\n");
}

#[test]
fn a_new_mount_starts_over_if_its_daemon_is_killed() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one\n")]);
    // With the caches paused, the daemon claims the folder and then waits for the head.
    let caches = cluster.names("cache");
    caches.iter().for_each(|cache| cluster.signal(cache, Signal::STOP));
    let mut mount = cluster.trunkline("mount work").spawn().unwrap();
    wait_until("the folder is claimed", || cluster.path("work/.trunkline/unfinished").exists());
    let daemon = cluster.run("daemon status --json").json()["pid"].as_i64().unwrap();
    kill_process(Pid::from_raw(daemon as i32).unwrap(), Signal::KILL).unwrap();
    caches.iter().for_each(|cache| cluster.signal(cache, Signal::CONT));
    assert!(mount.wait().unwrap().success());
    assert_eq!(cluster.read("work/a"), "one\n");
}

#[test]
fn a_bypassed_folder_shows_the_tracked_files_that_come_into_it() {
    let files = "mkdir src; echo 1 > src/main.c; printf 'out/\\nbin/\\n' > .gitignore";
    let Some(cluster) = needs::root().then(|| cold_mount(files)).flatten() else { return };
    cluster.shell("cd work; trunkline bypass src/out; trunkline bypass bin").ok();
    cluster.shell("cd work; echo built | tee bin/a > src/out/a; mv src lib").ok();
    cluster
        .land("Tracked", &[("lib/out/keep", "1\n"), ("lib/out/sub/gone", "1\n"), ("bin", "1\n")]);
    assert_snapshot!(transcript(&cluster, "work", r"
        trunkline pull; grep -r . bin* lib/out | sort; rm -r bin~local
        echo 2 > lib/out/keep; trunkline revert lib/out/keep; cat lib/out/keep
        echo 3 > lib/out/keep; rm -r lib/out/sub; trunkline land -m Edited; trunkline cat lib/out/keep
        trunkline daemon stop; cd ..; trunkline mount work; cd work; grep -r . lib/out | sort; trunkline status
    "), @"
    $ trunkline pull; grep -r . bin* lib/out | sort; rm -r bin~local
    warning: these files have lost their ignore rule, and stay hidden:
      bin~local/a
    `trunkline track PATH` makes one count as new; otherwise remove it, or name it in a `.gitignore`
    Error: moved to trunk 2, but these files did not merge
      bin~local
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    bin:1
    bin~local/a:built
    lib/out/a:built
    lib/out/keep:1
    lib/out/sub/gone:1
    $ echo 2 > lib/out/keep; trunkline revert lib/out/keep; cat lib/out/keep
    Reverted 1 file.
    1
    $ echo 3 > lib/out/keep; rm -r lib/out/sub; trunkline land -m Edited; trunkline cat lib/out/keep
    Deleted files in this commit:
      lib/out/sub/gone
    Landed as 3.
    3
    $ trunkline daemon stop; cd ..; trunkline mount work; cd work; grep -r . lib/out | sort; trunkline status
    Stopped the node cache.
    Mounted trunk 3 at work.
    lib/out/a:built
    lib/out/keep:3
    Based on trunk 3.
    Nothing to commit.
    ");
}

#[test]
fn a_mount_that_was_detached_while_in_use_is_replaced() {
    let Some(cluster) = needs::root().then(|| cold_mount("echo 1 > a")).flatten() else { return };
    let old = File::options().append(true).open(cluster.path("work/a")).unwrap();
    cluster.shell("umount -l work; trunkline mount work; echo 2 >> work/a").ok();
    assert!(old.write_at(b"3", 0).is_err(), "only one mount may change the folder");
    drop(old);
    cluster.run_in("work", "land -m Two").ok();
    assert_eq!(cluster.run("cat a").ok(), "1\n2\n");
}

#[test]
fn moving_files_and_landing_that_fetches_none_of_them() {
    let files =
        "mkdir -p a/deep; for n in a/{1..4} a/deep/5 b; do head -c 100000 /dev/urandom > $n; done
        head -c 3000000 /dev/urandom > a/large; chmod +x a/2; ln -s 1 a/link; cp -a . ../model";
    let Some(cluster) = cold_mount(files) else { return };
    let in_both = |script: &str| {
        cluster.shell(&format!("for it in model work; do (cd $it; {script}); done")).ok()
    };
    in_both("mv a moved; mv b moved/b; rm moved/3; mv moved/deep deep; echo new > moved/4");
    kill_daemon(&cluster);
    cluster.land("Theirs", &[("other", "1")]);
    cluster.shell("trunkline mount work; cd work; trunkline pull; trunkline land -m Moved").ok();
    assert!(
        fetched_bytes(&cluster) < 3 * 100_000,
        "the two dropped files are searched for renames"
    );
    assert!(cluster.run("log moved/large").ok().contains("Elsewhere"));

    in_both("echo -n 1 > other; mv moved again; echo more >> again/1");
    cluster
        .shell("diff -r --no-dereference -x .trunkline -x .git model work; test -x work/again/2")
        .ok();
    cluster.shell("cd work; trunkline land -m Again; cd ..; trunkline checkout landed").ok();
    cluster.shell("diff -r --no-dereference -x .trunkline -x .git model landed").ok();
}

#[test]
fn a_command_that_meets_a_dead_mount_may_be_tried_again() {
    if !needs::fuse() {
        return;
    }
    let cluster = super::Kind::Mount.in_new_cluster("echo old > file");
    cluster.run("checkout work/first").ok();
    // The kernel gives this error for a request that the dying node cache has half read.
    let is_lost = || {
        let cause = rustix::io::Errno::IO.into();
        let error = trunkline_working_copy::Error::io(&cluster.path("work/file"), cause);
        matches!(error, trunkline_working_copy::Error::MountLost)
    };
    assert!(!is_lost());
    super::kill_daemon(&cluster);
    let commands = ["checkout work/second", "release work/first"];
    assert_eq!((commands.map(|it| cluster.run(it).code()), is_lost()), ([75, 75], true));
    cluster.run("mount work").ok();
    commands.iter().for_each(|command| drop(cluster.run(command).ok()));
}

#[test]
fn a_mount_is_not_taken_for_the_one_whose_path_it_has_come_to() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "old")]);
    let swap = "mkdir a b; trunkline mount a/work; trunkline mount b/work; echo edit > b/work/file
        mv a c; mv b a";
    cluster.shell(swap).ok();
    assert_eq!(cluster.run_in("a/work", "status --json").json()["changes"][0]["path"], "file");
    let refusal = cluster.run("release a/work");
    assert!(refusal.code() == 1 && refusal.to_string().contains("has not landed"), "{refusal}");
    cluster.run("daemon stop").ok();
    assert!(cluster.run("release a/work").to_string().contains("has not landed"));
    assert_eq!(cluster.read("a/work/file"), "edit\n");
}

#[test]
fn a_mount_goes_on_working_after_a_folder_above_it_is_renamed() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "old\n")]);
    let script = "set -e; mkdir a; trunkline mount a/work; echo edit > a/work/file; mv a b
        mkdir a; trunkline mount a/work; (cd b/work; trunkline land -m Edit)
        trunkline release b/work; test ! -e b/work
        mv a c; (cd c/work; trunkline pull); grep edit c/work/file
        mv c d; trunkline daemon stop; test -d d/work/.trunkline/upper";
    cluster.shell(script).ok();
}

#[test]
fn status_answers_without_the_cluster_although_a_deleted_file_is_not_cached() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("unread", "never fetched\n")]);
    cluster.shell("trunkline mount work; rm work/unread; echo other > work/added").ok();
    let nodes = [cluster.names("replica"), cluster.names("cache")].concat();
    nodes.iter().for_each(|node| cluster.signal(node, rustix::process::Signal::STOP));
    let status = cluster.run_in("work", "status");
    nodes.iter().for_each(|node| cluster.signal(node, rustix::process::Signal::CONT));
    assert_eq!(
        status.ok(),
        "Based on trunk 1.\nNot committed:\n  added    added\n  deleted  unread\n"
    );
    assert!(status.to_string().contains("the cluster does not answer"), "{status}");
}

#[test]
fn files_that_root_saves_beneath_a_mount_are_reported_and_kept() {
    let Some(cluster) = needs::root().then(|| cold_mount("echo old > file")).flatten() else {
        return;
    };
    assert_snapshot!(transcript(&cluster, ".", r#"
        echo mine > work/file; trunkline daemon stop; cd work; ls -A; trunkline mount .
        echo beneath | tee file > new; trunkline land -m Beneath
        cd "$PWD"; grep -r . *; trunkline land -m Above; trunkline cat file
        cd ..; trunkline release work
        trunkline daemon stop; mkdir saved; mv work/* saved; trunkline release work; grep -r . saved | sort
    "#), @r#"
    $ echo mine > work/file; trunkline daemon stop; cd work; ls -A; trunkline mount .
    Stopped the node cache.
    .trunkline
    A shell that is in it must `cd "$PWD"` to see the files.
    Mounted trunk 1 at ..
    $ echo beneath | tee file > new; trunkline land -m Beneath
    warning: these files were saved beneath the mount, and are no part of the working copy: file, new. Run `trunkline daemon stop` to uncover them, and move them elsewhere.
    Error: the current folder lies beneath a mount that was made after it was entered
    Hint: enter it again with `cd "$PWD"`
    [exit 75]
    $ cd "$PWD"; grep -r . *; trunkline land -m Above; trunkline cat file
    mine
    warning: these files were saved beneath the mount, and are no part of the working copy: file, new. Run `trunkline daemon stop` to uncover them, and move them elsewhere.
    Landed as 2.
    mine
    $ cd ..; trunkline release work
    Error: these files were saved beneath the mount, and are no part of the working copy: file, new. Run `trunkline daemon stop` to uncover them, and move them elsewhere
    Hint: `trunkline release --force` deletes them
    [exit 1]
    $ trunkline daemon stop; mkdir saved; mv work/* saved; trunkline release work; grep -r . saved | sort
    Stopped the node cache.
    Mounted $ROOT/work again. A shell that is in it must `cd "$PWD"`.
    Released work.
    saved/file:beneath
    saved/new:beneath
    "#);
}

#[test]
fn a_folder_that_another_container_serves_is_not_mounted_or_changed() {
    if !(needs::root() && needs::fuse() && needs::programs(&["unshare"])) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "old\n")]);
    let script = r#"trap 'trunkline daemon stop >&2' EXIT; trunkline mount work >&2
        second() {
            unshare --mount bash -c "umount -lq work; export TRUNKLINE_CACHE_DIR=$PWD/cache2
                (cd work; trunkline $*) 2>&1 | head -1; trunkline daemon stop >&2"
        }
        second pull; second pull --reattach
        (cd work; echo mine > file; trunkline land -m Mine)
        trunkline daemon stop >&2; (cd work/.trunkline/upper; trunkline status 2>&1 | head -1)
        trunkline mount work >&2; trunkline daemon stop >&2; second mount ."#;
    let shown = cluster.finish(cluster.command("unshare").args(["--mount", "bash", "-ec", script]));
    assert_snapshot!(shown.ok().replace(cluster.path("work").to_str().unwrap(), "work"), @r#"
    Error: work is mounted by another node cache
    Error: work is mounted by another node cache
    Landed as 2.
    Error: work/.trunkline/upper holds only the changed files of a mount
    A shell that is in it must `cd "$PWD"` to see the files.
    "#);
}

#[test]
fn a_time_changes_only_with_the_content_even_if_the_node_cache_misses_the_pull() {
    if !(needs::fuse() && needs::programs(&["strace"])) {
        return;
    }
    let cluster = super::Kind::Mount.in_new_cluster("mkdir d; echo 0 | tee d/kept > d/changed");
    let times = || {
        cluster.run("mount work").ok();
        let time = |name| cluster.path(name).metadata().unwrap().modified().unwrap();
        ["work/d/kept", "work/d/changed"].map(time)
    };
    let mut before = times();
    // Some of these kills come after the pull is saved, and before the mount has moved.
    for count in 1.. {
        cluster.land("Change", &[("d/changed", &count.to_string())]);
        let killer = super::interrupted::killer("sendmsg", count);
        let was_killed = super::interrupted::was_killed(&cluster, &killer, "pull");
        cluster.shell("trunkline daemon stop; trunkline mount work; cd work; trunkline pull").ok();
        let after = times();
        assert!(
            after[0] == before[0] && after[1] > before[1],
            "kill {count}: {before:?} {after:?}"
        );
        kill_daemon(&cluster);
        assert_eq!(times(), after);
        before = after;
        if !was_killed {
            assert!(count > 3, "the pull makes more calls than that");
            break;
        }
    }
}

#[test]
fn a_new_folder_inherits_the_set_group_id_bit() {
    let Some(cluster) = cold_mount("touch file") else { return };
    let script = "cd work; umask 022; mkdir a; chmod g+s a; mkdir a/b; stat -c %a a/b";
    assert_eq!(cluster.shell(script).ok(), "2755\n");
}

#[test]
fn an_edit_beneath_a_set_group_id_folder_changes_no_group() {
    let files = "mkdir -p a/b; touch a/b/file";
    let Some(cluster) = needs::root().then(|| cold_mount(files)).flatten() else { return };
    let script = "cd work; chgrp 1 a; chmod g+s a; echo >> a/b/file; ls a > /dev/null
        mount -i -o remount .; stat -c %g a/b a/b/file";
    assert_eq!(cluster.shell(script).ok(), "0\n0\n");
}

#[test]
fn a_nameless_file_can_be_written_and_given_a_name() {
    let Some(cluster) = cold_mount("mkdir d; touch d/file") else { return };
    let make = || {
        let flags = OFlags::TMPFILE | OFlags::RDWR;
        let file =
            File::from(rustix::fs::open(cluster.path("work/d"), flags, 0o600.into()).unwrap());
        file.write_all_at(b"new", 0).unwrap();
        file
    };
    let (named, _discarded) = (make(), make());
    let nameless = format!("/proc/self/fd/{}", named.as_raw_fd());
    linkat(CWD, nameless, CWD, cluster.path("work/d/named"), AtFlags::SYMLINK_FOLLOW).unwrap();
    named.write_all_at(b"er\n", 3).unwrap();
    let script = "cd work; ls d; stat -c '%h %a' d/named; trunkline land -m Named >&2; trunkline cat d/named";
    assert_eq!(cluster.shell(script).ok(), "file\nnamed\n1 600\nnewer\n");
}
