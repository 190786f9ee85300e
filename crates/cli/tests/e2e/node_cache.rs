//! Checkouts, and the daemon that makes them.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Cluster, needs, numbered, wait_until};

/// Enough files for an overlay, where one can be mounted.
const FILES: usize = 300;

fn text(number: usize) -> String {
    format!("file {number}\n").repeat(number)
}

fn cluster_with_files() -> Cluster {
    let mut cluster = Cluster::small();
    cluster.set_variable("TRUNKLINE_CHECKOUT_METHOD", "volatile");
    let files: Vec<_> = (0..FILES).map(|n| (format!("src/{}/{n}", n % 7), text(n))).collect();
    let files: Vec<_> = files.iter().map(|(path, text)| (path.as_str(), text.as_str())).collect();
    cluster.land("Start", &files);
    cluster
}

#[track_caller]
fn expect_files(cluster: &Cluster, job: &str) {
    for n in 0..FILES {
        assert!(cluster.read(&format!("{job}/src/{}/{n}", n % 7)) == text(n), "file {n} of {job}");
    }
}

fn daemon_pid(cluster: &Cluster) -> Option<Pid> {
    Pid::from_raw(cluster.run("daemon status --json").json()["pid"].as_i64()? as i32)
}

fn fetched_bytes(cluster: &Cluster, arguments: &str) -> u64 {
    cluster.run(&format!("checkout --json {arguments}")).json()["fetched_bytes"].as_u64().unwrap()
}

fn segments(cluster: &Cluster) -> Vec<fs::DirEntry> {
    fs::read_dir(cluster.path("cache/node/segments")).unwrap().map(Result::unwrap).collect()
}

#[test]
fn a_daemon_whose_socket_was_deleted_makes_way_for_the_next() {
    let cluster = Cluster::small();
    cluster.run("checkout first").ok();
    let old = daemon_pid(&cluster);
    fs::remove_file(cluster.path("cache/node/socket")).unwrap();
    cluster.run("checkout second").ok();
    assert_ne!(daemon_pid(&cluster), old);
}

#[test]
fn checkout_and_release_say_what_is_wrong_and_change_nothing() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("src/a", "one"), ("docs/b", "two"), ("other", "three")]);
    cluster.write("list", "docs/b\nnowhere/\n");
    cluster.write("mine/precious", "keep");
    let steps = [
        "checkout work src/ --paths-from list",
        "checkout work",
        "checkout mine",
        "checkout mine/precious",
        "checkout new ../up",
        "checkout new --paths-from missing",
        "release mine --force",
    ];
    let mut transcript = steps.map(|step| format!("$ {step}\n{}", cluster.run(step))).concat();
    cluster.write("work/src/a", "edited");
    for step in ["release work", "release work --force"] {
        transcript += &format!("$ {step}\n{}", cluster.run(step));
    }
    insta::assert_snapshot!(transcript, @r#"
    $ checkout work src/ --paths-from list
    Checked out 2 files of trunk 1 into work.
    [stderr]
    warning: trunk 1 has no nowhere
    $ checkout work
    [stderr]
    Error: $ROOT/work exists and is not an empty folder
    Hint: name a new folder, or `trunkline release` the one that is there
    [exit 1]
    $ checkout mine
    [stderr]
    Error: $ROOT/mine exists and is not an empty folder
    Hint: name a new folder, or `trunkline release` the one that is there
    [exit 1]
    $ checkout mine/precious
    [stderr]
    Error: $ROOT/mine/precious exists and is not an empty folder
    Hint: name a new folder, or `trunkline release` the one that is there
    [exit 1]
    $ checkout new ../up
    [stderr]
    error: invalid value '../up' for '[PATH]...': "../up" is not a valid path: it may not contain `.` or `..`

    For more information, try '--help'.
    [exit 2]
    $ checkout new --paths-from missing
    [stderr]
    Error: cannot read missing: No such file or directory (os error 2)
    [exit 2]
    $ release mine --force
    [stderr]
    Error: $ROOT/mine is not the root of a working copy
    Hint: name the folder that was given to `checkout` or `mount`
    [exit 1]
    $ release work
    [stderr]
    Error: $ROOT/work holds work that has not landed
    Hint: see it with `trunkline status`; land it, or pass --force
    [exit 1]
    $ release work --force
    Released work.
    "#);
    assert_eq!(cluster.run("checkout new/deep --at 99").code(), 75);
    assert!(!cluster.path("new").exists() && !cluster.path("work").exists());
    assert_eq!(cluster.read("mine/precious"), "keep");
}

#[test]
fn jobs_that_start_together_share_one_daemon_and_one_fetch() {
    let cluster = cluster_with_files();
    assert_eq!(daemon_pid(&cluster), None);
    cluster
        .shell("for n in $(seq 12); do trunkline checkout job$n --method volatile & done; wait")
        .ok();
    (1..=12).for_each(|n| expect_files(&cluster, &format!("job{n}")));
    let status = cluster.run("daemon status --json").json();
    let misses = format!("trunkline_cache_misses_total {FILES}\n");
    assert!(status["metrics"].as_str().unwrap().contains(&misses), "{status}");
    let mode = cluster.path("cache/node").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o700);

    assert_eq!(cluster.run("daemon stop --json").json()["stopped"], true);
    assert_eq!(cluster.run("daemon stop --json").json()["stopped"], false);
    expect_files(&cluster, "job1");
    cluster.run("release job1").ok();
}

#[test]
fn a_killed_daemon_and_a_damaged_cache_cost_only_a_fetch() {
    let cluster = cluster_with_files();
    let cold = fetched_bytes(&cluster, "cold");
    let warm = fetched_bytes(&cluster, "warm");
    assert!(warm < cold);
    kill_process(daemon_pid(&cluster).unwrap(), Signal::KILL).unwrap();
    assert_eq!(fetched_bytes(&cluster, "restarted"), warm);
    for (job, kill) in [("a", false), ("b --method plain", false), ("c", true)] {
        for segment in segments(&cluster) {
            let segment = fs::File::options().write(true).open(segment.path()).unwrap();
            segment.write_all_at(b"rot", 0).unwrap();
        }
        if kill {
            kill_process(daemon_pid(&cluster).unwrap(), Signal::KILL).unwrap();
        }
        assert!(fetched_bytes(&cluster, job) > warm);
        expect_files(&cluster, &job[..1]);
    }
}

#[test]
fn a_copy_of_a_cache_folder_is_warm_at_another_path() {
    let mut cluster = cluster_with_files();
    let (cold, warm) = (fetched_bytes(&cluster, "cold"), fetched_bytes(&cluster, "warm"));
    cluster.shell("trunkline daemon stop; cp -r cache image; rm -r cache").ok();
    let image = cluster.path("image");
    cluster.set_variable("TRUNKLINE_CACHE_DIR", image.display());
    assert!(warm < cold && fetched_bytes(&cluster, "job") == warm);
    expect_files(&cluster, "job");
    cluster.shell("trunkline release job; trunkline daemon stop").ok();
}

#[test]
fn a_checkout_outlives_its_daemon_and_is_undone_if_it_is_interrupted() {
    let cluster = cluster_with_files();
    // Trunk 2 does not exist yet, so these wait with their folder claimed.
    let start = |job: &str| {
        let mut command = cluster.trunkline(&format!("checkout {job} --at 2"));
        let child = command.stdout(Stdio::null()).spawn().unwrap();
        wait_until("the folder is claimed", || {
            cluster.path(job).join(".trunkline/unfinished").exists()
        });
        child
    };
    for (signal, saves_file) in [(Signal::TERM, false), (Signal::HUP, false), (Signal::TERM, true)]
    {
        let mut interrupted = start("new/interrupted");
        if saves_file {
            cluster.write("new/interrupted/thesis", "work");
        }
        wait_until("the command is ready for signals", || {
            let status = fs::read_to_string(format!("/proc/{}/status", interrupted.id())).unwrap();
            !status.contains("SigBlk:\t0000000000000000")
        });
        kill_process(Pid::from_child(&interrupted), signal).unwrap();
        assert_eq!(interrupted.wait().unwrap().signal(), Some(signal.as_raw()));
        match saves_file {
            true => assert_eq!(cluster.shell("ls -A new/interrupted").ok(), "thesis\n"),
            false => assert!(!cluster.path("new").exists()),
        }
    }
    // Nothing can clean up after SIGKILL. A release then removes only what the checkout wrote.
    let mut killed = start("killed");
    killed.kill().unwrap();
    killed.wait().unwrap();
    cluster.write("killed/thesis", "work");
    assert_eq!(cluster.run("release killed").code(), 1);
    fs::remove_file(cluster.path("killed/thesis")).unwrap();
    cluster.run("release killed").ok();
    assert!(!cluster.path("killed").exists());

    let mut job = start("job");
    kill_process(daemon_pid(&cluster).unwrap(), Signal::KILL).unwrap();
    cluster.land("Second", &[("new", "file")]);
    assert!(job.wait().unwrap().success());
    expect_files(&cluster, "job");
}

/// A killed daemon's socket stays open until the kernel comes to it. This one goes on hanging up
/// for longer than any command would try again.
#[test]
fn every_command_waits_until_a_dying_daemon_has_gone() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "1")]);
    let commands =
        ["checkout work", "checkout --resume work", "daemon status", "release --force work"];
    cluster.run("checkout other").ok();
    let in_copies = [("other", "pull"), (".", "release other")];
    for (folder, command) in commands.map(|it| (".", it)).into_iter().chain(in_copies) {
        cluster.run("daemon stop").ok();
        let socket = cluster.path("cache/node/socket");
        fs::remove_file(&socket).unwrap();
        let dying = UnixListener::bind(socket).unwrap();
        std::thread::spawn(move || dying.incoming().take(10).for_each(drop));
        cluster.run_in(folder, command).ok();
    }
    assert!(!cluster.path("work").exists() && !cluster.path("other").exists());
}

#[test]
fn a_checkout_with_more_segments_than_the_daemon_may_open_files_is_written_plain() {
    let cluster = cluster_with_files();
    cluster.run("checkout work big").ok();
    let big = |n: usize| format!("{n:7}\n").repeat(1 << 17);
    (0..100).for_each(|n| cluster.write(&format!("work/big/{n}"), big(n)));
    cluster.run_in("work", "land -m Big").ok();
    cluster.run("daemon stop").ok();
    cluster.shell("ulimit -n 96; trunkline checkout job").ok();
    expect_files(&cluster, "job");
    assert!((0..100).all(|n| cluster.read(&format!("job/big/{n}")) == big(n)));
}

#[test]
fn a_revoked_token_reads_nothing_through_a_warm_cache() {
    let cluster = cluster_with_files();
    let token = cluster.run("token create --name ci --role read --json").json()["token"].clone();
    let checkout = format!("checkout job --at 1 --json --token {token}");
    wait_until("the token works", || cluster.run(&checkout).code() == 0);
    cluster.run("token revoke ci").ok();
    wait_until("the token is refused", || {
        let _ = cluster.run("release job");
        cluster.run(&checkout).code() != 0
    });
    assert_eq!(cluster.run(&checkout).error_json(1)["error"], "unauthenticated");
    assert!(!cluster.path("job").exists());
    cluster.run("checkout job").ok();
}

#[test]
fn the_cache_keeps_to_its_limit_and_its_daemon_ends_with_it() {
    let cluster = cluster_with_files();
    cluster.run("checkout job --cache-bytes 1000").ok();
    expect_files(&cluster, "job");
    cluster.run("release job").ok();
    wait_until("the cache is emptied", || segments(&cluster).is_empty());
    let lock = fs::File::open(cluster.path("cache/node/running.lock")).unwrap();
    fs::remove_dir_all(cluster.path("cache")).unwrap();
    wait_until("the daemon has ended", || lock.try_lock().is_ok());
}

#[test]
fn local_work_comes_back_after_a_reboot_that_lost_the_cache() {
    crate::harness::hide_mounts_from_other_tests();
    let cluster = cluster_with_files();
    let method = cluster.run("checkout work --json").json()["method"].clone();
    cluster.write("work/committed", "first");
    cluster.run_in("work", "commit -m First").ok();
    cluster.land("Elsewhere", &[("pulled", "second")]);
    cluster.run_in("work", "pull").ok();
    cluster.write("work/pending", "third");

    cluster.run("daemon stop").ok();
    fs::remove_dir_all(cluster.path("cache")).unwrap();
    if method == "overlay" {
        cluster.shell("umount --lazy work").ok();
        for refused in [cluster.run("release work"), cluster.run_in("work", "status")] {
            assert!(refused.code() == 1 && refused.to_string().contains("--resume"), "{refused}");
        }
    }
    cluster.run("checkout work --resume").ok();
    expect_files(&cluster, "work");
    cluster.run_in("work", "land -m Last").ok();
    for (path, text) in [("committed", "first"), ("pulled", "second"), ("pending", "third")] {
        assert_eq!(cluster.run(&format!("cat {path}")).ok(), text);
    }
    cluster.run("release work").ok();
}

/// The jobs' folders are on another disk, which has room.
#[test]
fn a_full_disk_under_the_cache_gives_no_wrong_file_and_is_forgotten_once_there_is_room() {
    if !needs::root() {
        return;
    }
    fill_the_disk_under_the_cache(Cluster::small());
    let mut without_memory = Cluster::small();
    without_memory.set_variable("TRUNKLINE_CACHE_MEMORY_BYTES", 0);
    fill_the_disk_under_the_cache(without_memory);
}

fn fill_the_disk_under_the_cache(cluster: Cluster) {
    cluster.land_numbered(0..300);
    cluster.shell("mkdir -p cache && mount -t tmpfs -o size=64m cache cache").ok();
    let mut jobs = (0..).map(|job| format!("job{job}"));
    let check_out = |job: &str, method: &str, seq: u64| {
        let run = cluster.run(&format!("checkout {job} --at {seq} --method {method}"));
        if run.code() == 0 {
            for (path, text) in (0..300 * seq).map(numbered) {
                assert_eq!(cluster.read(&format!("{job}/{path}")), text, "{job}/{path}");
            }
        } else {
            assert!(run.to_string().contains("space") && !cluster.path(job).exists(), "{run}");
        }
        run.code() == 0
    };
    assert!(check_out("before", "plain", 1));
    for (seq, free_kib) in (2..).zip([0, 64, 256]) {
        cluster.land_numbered(300 * (seq - 1)..300 * seq);
        let fill = format!("cat /dev/zero >cache/filler || truncate -s -{free_kib}K cache/filler");
        cluster.shell(&fill).ok();
        for method in ["plain", "volatile"] {
            check_out(&jobs.next().unwrap(), method, seq);
        }
        fs::remove_file(cluster.path("cache/filler")).unwrap();
        for method in ["plain", "volatile"] {
            assert!(check_out(&jobs.next().unwrap(), method, seq));
        }
    }
}

/// The server seeks so many paths in several parts.
#[test]
fn a_long_list_of_paths_gives_those_files_and_moves_with_them() {
    let cluster = Cluster::small();
    let paths = Vec::from_iter((0..3000).map(|number| format!("{}/{number}", number % 7)));
    let write_all = |text: &str, step: usize| {
        let files = paths.iter().step_by(step).map(|path| (path.as_str(), text));
        cluster.land(text, &Vec::from_iter(files));
    };
    write_all("old", 1);
    let wanted = Vec::from_iter(paths.iter().enumerate().filter(|(number, _)| number % 3 > 0));
    cluster.write("list", String::from_iter(wanted.iter().map(|(_, path)| format!("{path}\n"))));
    assert_eq!(cluster.run("checkout job --paths-from list --json").json()["files"], 2000);
    write_all("new", 100);
    assert_eq!(cluster.run_in("job", "pull --json").json()["files"], 20);
    for (number, path) in wanted {
        assert_eq!(
            cluster.read(&format!("job/{path}")),
            if number % 100 == 0 { "new" } else { "old" }
        );
    }
}

#[test]
fn the_first_jobs_umask_limits_and_environment_govern_no_later_job() {
    let cluster = cluster_with_files();
    let first = "umask 077; ulimit -f 64; SECRET=1 nice -n 5 trunkline checkout first src/0/7";
    cluster.shell(first).ok();
    let environment =
        fs::read(format!("/proc/{}/environ", daemon_pid(&cluster).unwrap().as_raw_nonzero()));
    assert!(!String::from_utf8_lossy(&environment.unwrap()).contains("SECRET"));

    let later = "umask 002; trunkline checkout plain --method plain > /dev/null
        trunkline checkout volatile > /dev/null; stat -c %a first/src/0/7 plain plain/src plain/src/0/7 volatile";
    assert_eq!(cluster.shell(later).ok(), "600\n775\n775\n664\n775\n");
    ["plain", "volatile"].into_iter().for_each(|job| expect_files(&cluster, job));
    let daemon = daemon_pid(&cluster);
    let nice = |process| rustix::process::getpriority_process(process).unwrap();
    assert_eq!(nice(daemon), nice(None));

    // A limited job is held to its own limit, and does not replace the daemon.
    assert_ne!(cluster.shell("ulimit -f 1; trunkline checkout limited --method plain").code(), 0);
    assert_eq!(daemon_pid(&cluster), daemon);
}

#[test]
fn an_overlay_runs_no_setuid_program_and_opens_no_device() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_files();
    let flags = "trunkline checkout job --method overlay; grep \" $PWD/job \" /proc/self/mounts";
    assert!(cluster.shell(flags).ok().contains("nosuid,nodev"));
}

#[test]
fn the_first_command_in_an_overlay_knows_which_files_were_checked_out() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_files();
    let leak = cluster.land("Leak", &[("key", "secret\n")]);
    assert_eq!(cluster.run("checkout job --method memory --json").json()["method"], "volatile");
    cluster.land("Clean", &[("key", "clean\n")]);
    cluster.purge("key", leak);
    let script = "trunkline daemon stop >&2; cd job; rm src/1/1
        trunkline pull >&2; trunkline status; cat key; cd ..; trunkline release --force job >&2";
    let expected = "Based on trunk 3.\nNot committed:\n  deleted  src/1/1\nclean\n";
    assert_eq!(cluster.shell(script).ok(), expected);
}

#[test]
fn a_bind_mount_on_a_containers_host_reaches_no_file_of_the_containers_next_job() {
    if !needs::root() {
        return;
    }
    let cluster = cluster_with_files();
    let container = "trunkline checkout job --method volatile >&2; echo > ready; read line < bound
        trunkline release --force job >&2; trunkline checkout next --method volatile >&2
        echo > ready; read line < written; head -1 next/src/1/1";
    let host = "mkdir private; mkfifo ready bound written; exec 3<>ready
        mount --make-rshared /; mount -t tmpfs --make-private tmpfs private; mkdir private/view
        unshare --pid --fork --mount-proc --propagation unchanged sh -e container &
        read line <&3; mount --bind job/src/1 private/view; echo > bound
        read line <&3; echo scribble > private/view/1 || true; echo > written; wait $!";
    fs::write(cluster.path("container"), container).unwrap();
    fs::write(cluster.path("host"), host).unwrap();
    let script = "trunkline daemon stop >&2; unshare --mount sh -e host";
    assert_eq!(cluster.shell(script).ok(), "file 1\n");
}

/// Earlier releases had a method that put the whole working copy into a tmpfs, with this mark.
#[test]
fn a_checkout_that_is_a_tmpfs_is_released_only_once_it_holds_no_work() {
    if !(needs::root() && needs::programs(&["python3"])) {
        return;
    }
    let cluster = cluster_with_files();
    cluster.land("Ignore", &[(".gitignore", "out\n")]);
    let script = r#"make() {
            mkdir -p job/.trunkline; mount -t tmpfs trunkline job; trunkline checkout job --method plain >&2
            python3 -c 'import os; os.setxattr("job", "trusted.trunkline.owner", bytes(12))'
        }
        make; echo edited >> job/src/1/1; trunkline release job || echo refused
        (cd job; trunkline land -m Edit >&2); mkdir disk job/out; mount --bind disk job/out
        echo built > job/out/program; trunkline release job || echo refused
        umount job/out; trunkline release job >&2; test ! -e job; cat disk/program
        make; trunkline release --force job >&2; test ! -e job
        make; trunkline checkout job --reuse --method plain >&2; ! mountpoint -q job"#;
    assert_eq!(cluster.shell(script).ok(), "refused\nrefused\nbuilt\n");
}

#[test]
fn the_files_of_an_overlay_differ_in_numbers_that_any_program_can_hold() {
    if !needs::overlays() {
        return;
    }
    let cluster = cluster_with_files();
    // The second node cache has no memory, so it mounts an image.
    for setting in ["", "export TRUNKLINE_CACHE_MEMORY_BYTES=0"] {
        let script = format!(
            "trunkline daemon stop >&2; {setting}
            trunkline checkout job --method overlay --reuse >&2; cd job; echo more | tee -a src/1/1 > src/new
            mkdir ../packed; tar c --one-file-system src | tar x -C ../packed; cp -ax src ../copied
            diff -r src ../packed/src; diff -r src ../copied; rm -r ../packed ../copied
            test $(find src | wc -l) = $(find src -xdev | wc -l); find src -printf '%D %i\\n'"
        );
        let listed = cluster.shell(&script).ok();
        let identities = std::collections::HashSet::<_>::from_iter(listed.lines());
        assert_eq!(identities.len(), listed.lines().count());
        let inode = |line: &str| line.split(' ').nth(1).unwrap().parse::<u64>().unwrap();
        assert!(listed.lines().all(|line| inode(line) <= u32::MAX.into()), "{listed}");
    }
}

#[test]
fn a_lock_that_is_no_file_is_named() {
    let cluster = Cluster::small();
    let script = "export TRUNKLINE_CACHE_DIR=$PWD/other; mkdir -m 700 other other/node
        mkdir other/node/starting.lock; trunkline checkout job 2>&1 || true";
    assert!(cluster.shell(script).ok().contains("other/node/starting.lock: Is a directory"));
}

#[test]
fn an_object_that_the_blob_store_has_lost_is_a_retryable_error() {
    let cluster = Cluster::small();
    cluster.shell("trunkline checkout --method plain old").ok();
    cluster.wait_until_only_stored(cluster.land("Add", &[("lost", "contents")]));
    let (file, _) = trunkline_model::pack_content(b"contents", trunkline_model::Mode::File);
    let object =
        cluster.path("cluster/blobs").join(trunkline_store::BlobStore::key(file.content.into()));
    cluster.land_numbered(0..1);
    cluster.run("down --dir cluster").ok();
    fs::remove_dir_all(cluster.node("cache-1").data_dir).unwrap();
    fs::rename(&object, cluster.path("away")).unwrap();
    cluster.restart();
    for (folder, command) in [(".", "checkout new"), ("old", "pull"), (".", "cat lost")] {
        let error = cluster.run_in(folder, &format!("{command} --json")).error_json(75);
        assert!(error["message"].as_str().unwrap().contains("trunkline verify"), "{error}");
    }
    fs::rename(cluster.path("away"), &object).unwrap();
    wait_until("the object is found again", || cluster.run_in("old", "pull").code() == 0);
    assert_eq!(cluster.read("old/lost"), "contents");
}

#[test]
fn a_folder_is_reused_whatever_kind_of_working_copy_it_was() {
    let cluster = cluster_with_files();
    let mut earlier = vec![
        "checkout job src/1 src/2 --method plain --reuse",
        "checkout job src/2 --method plain",
    ];
    earlier.extend(needs::root().then_some("checkout job src/2 --method overlay"));
    earlier.extend(needs::fuse().then_some("mount job"));
    cluster.run("checkout expected src/1 src/3 --method plain").ok();
    for command in earlier {
        let script = format!(
            "trunkline {command}; cd job; echo edited > src/2/2; trunkline commit -m Edit; touch built; cd ..
            trunkline checkout job src/1 src/3 --reuse; diff -r -x .trunkline job expected
            trunkline release job"
        );
        cluster.shell(&script).ok();
    }
    cluster.shell("mkdir home; touch home/mine").ok();
    assert_eq!(cluster.run("checkout home src/1 --reuse").code(), 1);
    assert!(cluster.path("home/mine").exists());
}

#[test]
fn a_mount_is_not_reused_from_within_where_the_old_files_would_stay_in_sight() {
    let cluster = cluster_with_files();
    let overlay = needs::root().then_some("checkout job src/2 --method overlay");
    for command in overlay.into_iter().chain(needs::fuse().then_some("mount job")) {
        let script = format!(
            "trunkline {command} >&2; cd job; trunkline checkout . src/1 --reuse || echo exit $?
            cd src; trunkline checkout .. src/1 --reuse || echo exit $?
            cd ../..; head -1 job/src/2/2; trunkline release job >&2"
        );
        assert_eq!(cluster.shell(&script).ok(), "exit 1\nexit 1\nfile 2\n");
    }
}

/// A daemon that is killed while it waits for one of its own mounts never ends.
#[test]
fn the_daemon_does_no_work_inside_its_own_mounts() {
    if !(needs::root() && needs::fuse() && needs::programs(&["strace"])) {
        return;
    }
    let cluster = cluster_with_files();
    cluster.run("mount outer").ok();
    let pid = daemon_pid(&cluster).unwrap().as_raw_nonzero();
    let script = format!(
        "strace -f -o calls -e trace=%file -p {pid} 2> attached &
        until grep -qs attached attached; do sleep 0.01; done
        trunkline checkout outer/inner src/1 --json | grep -o plain
        trunkline checkout outer/second --method overlay 2> /dev/null || echo exit $?
        trunkline mount outer/third 2>&1 | grep -o 'one inside the other' || true
        cat outer/inner/src/1/1; trunkline release --force outer/inner
        kill $!; wait $! || true
        # This one thread may, since it has given up the process's descriptors.
        apart=$(grep -lx refresh /proc/{pid}/task/*/comm | cut -d/ -f5)
        for thread in $apart; do find /proc/{pid}/task/$thread/fd -lname /dev/fuse -o -lname 'socket:*'; done
        grep -q openat calls; ! grep -v \"^$apart \" calls | grep -F $PWD/outer/"
    );
    let expected = "plain\nexit 1\none inside the other\nfile 1\nReleased outer/inner.\n";
    assert_eq!(cluster.shell(&script).ok(), expected);
}

#[test]
fn files_beneath_an_overlay_are_neither_hidden_by_a_resume_nor_deleted_by_a_release() {
    if !needs::root() {
        return;
    }
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    cluster.land("Start", &[("notes", "old")]);
    cluster.shell("trunkline checkout work --method overlay; umount work").ok();
    cluster.write("work/notes", "saved");
    let refusal = cluster.run("checkout --resume work");
    assert!(refusal.code() == 1 && refusal.to_string().contains("work/notes"), "{refusal}");

    let stays_beneath = "cd work; rm notes; trunkline checkout --resume $PWD; echo saved > README";
    cluster.shell(stays_beneath).ok();
    for _ in 0..2 {
        let refusal = cluster.run("release work");
        assert!(refusal.code() == 1 && refusal.to_string().contains("work/README"), "{refusal}");
        assert_eq!(cluster.read("work/README"), "saved\n");
    }
    cluster.shell("mv work/README .; trunkline release work; test ! -e work").ok();
}

#[test]
fn a_checkout_that_is_mounted_in_another_namespace_is_not_resumed() {
    if !(needs::root() && needs::programs(&["unshare"])) {
        return;
    }
    crate::harness::hide_mounts_from_other_tests();
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "old\n")]);
    let script = "trunkline checkout work --method overlay >&2
        unshare --mount sh -c 'umount work; trunkline checkout --resume work; echo exit $?'
        echo new >> work/file; cat work/file";
    assert_eq!(cluster.shell(script).ok(), "exit 75\nold\nnew\n");
}

#[test]
fn a_full_disk_never_gives_a_read_only_overlay() {
    if !(needs::root() && needs::programs(&["mkfs.ext4"])) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "old\n")]);
    // The disk gets one more free inode for each attempt, until a checkout succeeds.
    let script = "mkdir disk; mkfs.ext4 -q -N 64 image 8m >&2; mount image disk
        for n in $(seq 100); do touch disk/$n 2> /dev/null || break; done
        until trunkline checkout disk/job --method overlay >&2; do rm disk/$((--n)); done
        rm disk/[0-9]*; echo new > disk/job/file; trunkline release --force disk/job";
    cluster.shell(script).ok();
}

#[test]
fn a_job_without_privileges_needs_no_threads_few_descriptors_and_no_writable_folders() {
    if !(needs::root() && needs::programs(&["prlimit", "setpriv"])) {
        return;
    }
    let cluster = cluster_with_files();
    cluster.land("Deep", &[(&("d/".repeat(300) + "file"), "deep"), ("d/d/sibling", "near")]);
    // A limit on processes counts all of a user's, so no other test may use this one.
    let script =
        "chmod 755 .; mkdir job; cp $(command -v trunkline) job; chown -R 401000 job; cd job
        export TRUNKLINE_CACHE_DIR=$PWD/../cache-job TRUNKLINE_CHECKOUT_METHOD=plain
        mkdir $TRUNKLINE_CACHE_DIR; chown 401000 $TRUNKLINE_CACHE_DIR
        job() { setpriv --reuid 401000 --regid 401000 --clear-groups prlimit \"$@\" >&2; }
        job --nofile=200 ./trunkline checkout deep
        cat deep/d/d/sibling; job --nofile=200 ./trunkline release deep
        job --nofile=200 --nproc=1 ./trunkline checkout single src
        chmod -R a-w single; job ./trunkline release --force single; ls";
    assert_eq!(cluster.shell(script).ok(), "neartrunkline\n");
}

#[test]
fn a_plain_checkout_reports_the_bytes_of_a_last_file_that_fills_whole_messages() {
    let cluster = Cluster::small();
    let make = "trunkline checkout work; cd work; head -c $((4 << 17)) /dev/urandom > large
        trunkline land -m Large; trunkline daemon stop; rm -r ../cache";
    cluster.shell(make).ok();
    assert!(fetched_bytes(&cluster, "job --method plain") > 4 << 17);
}

/// A cluster whose node cache keeps everything on an ext4 disk of 16 MiB, in the file `image`.
fn cluster_with_small_cache_disk() -> Option<Cluster> {
    (needs::root() && needs::programs(&["mkfs.ext4"])).then(|| {
        let mut cluster = Cluster::small();
        cluster.set_variable("TRUNKLINE_CACHE_MEMORY_BYTES", 0);
        cluster.shell("mkdir -p cache; mkfs.ext4 -q -m 0 image 16m; mount image cache").ok();
        cluster
    })
}

#[test]
fn an_overlay_shows_no_bytes_that_the_caches_disk_has_damaged() {
    let Some(cluster) = cluster_with_small_cache_disk() else { return };
    let text = "allow_login = false\n".repeat(20);
    cluster.land("Start", &[("config", &text)]);
    cluster.shell("trunkline checkout first --method plain; sync -f cache").ok();
    let blocks = fs::read(cluster.path("image")).unwrap();
    let at = blocks.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
    let disk = fs::File::options().write(true).open(cluster.path("image")).unwrap();
    disk.write_all_at(b"allow_login = true ", at as u64).unwrap();
    let open = format!("/proc/{}/fd", daemon_pid(&cluster).unwrap().as_raw_nonzero());
    for path in fs::read_dir(open).unwrap().map(|entry| entry.unwrap().path()) {
        if let Some(file) = path.is_file().then(|| fs::File::open(path).ok()).flatten() {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
    cluster.run("checkout second --method overlay").ok();
    assert_eq!(cluster.read("second/config"), text);
}

#[test]
fn a_node_cache_whose_disk_is_full_drops_what_no_job_uses() {
    let Some(cluster) = cluster_with_small_cache_disk() else { return };
    for job in 0..4 {
        let files = (0..4).map(|n| (format!("{job}/{n}"), format!("{job} {n}\n").repeat(125_000)));
        let files = Vec::from_iter(files);
        cluster.land("Part", &Vec::from_iter(files.iter().map(|(path, text)| (&**path, &**text))));
    }
    // Each job needs 2 MB. Another program leaves 5 MB, which is less than the cache's capacity.
    let script = "cat /dev/zero > cache/filler || truncate -s -5M cache/filler
        for job in 0 1 2 3; do trunkline checkout job$job $job --method plain; done";
    cluster.shell(script).ok();
}

#[test]
fn a_daemon_that_was_started_without_a_network_makes_way() {
    if !(needs::root() && needs::programs(&["unshare"])) {
        return;
    }
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "text")]);
    assert_eq!(cluster.shell("unshare --net trunkline checkout inside").code(), 75);
    cluster.run("checkout outside").ok();
    let daemon = daemon_pid(&cluster);
    cluster.shell("unshare --net trunkline checkout inside").ok();
    assert_eq!(daemon_pid(&cluster), daemon);
}

#[test]
fn a_less_restricted_command_accepts_the_next_daemon_whoever_starts_it() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("file", "text")]);
    let (cache, manifest) = (cluster.path("cache"), cluster.manifest());
    let address = trunkline_daemon::Address::Private(cache.clone());
    // Each daemon is as if a job under a limit had been the first to start it.
    let launcher = move || {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", "ulimit -n 200; exec \"$@\"", "sh", env!("CARGO_BIN_EXE_trunkline")]);
        command.args(["daemon", "serve", "--cache-dir"]).arg(&cache).env_clear();
        command.env("TRUNKLINE_CONFIG", "/dev/null");
        Ok(command)
    };
    let urls = vec![cluster.node("cache-1").url];
    let (token, ca_file, cache_bytes) = (manifest.token, None, None);
    let access =
        trunkline_daemon::calls::Access { token, urls, ca_file, cache_bytes, login_file: None };
    let mut client = trunkline_daemon::DaemonClient::new(address, Some(access), Box::new(launcher));
    let (at, everything) = (Default::default(), trunkline_model::Selection::everything());
    client
        .check_out(
            &cluster.path("job"),
            at,
            &everything,
            Default::default(),
            trunkline_daemon::EarlierCheckout::Refuse,
        )
        .unwrap();
}
