//! The shared node cache, with jobs in containers that see only its socket and their own folder.

mod hostile;
mod machine;

use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};

use insta::assert_snapshot;

use self::machine::{FILES, Machine, User};
use crate::harness::{Running, numbered, wait_until};

#[test]
fn a_job_without_privileges_or_network_gets_an_overlay_and_works_in_it() {
    let Some(machine) = Machine::start() else { return };
    let (edited, removed) = (numbered(1).0, numbered(2).0);
    let folder = numbered(3).0.rsplit_once('/').unwrap().0.to_owned();
    let mut job = machine.start_job(
        User::ALICE,
        &format!(
            "grep CapEff /proc/self/status
        trunkline checkout src --json | grep -o '\"method\":\"[a-z]*\"'
        grep ' /work/src ' /proc/self/mounts | cut -d' ' -f4 | cut -d, -f1-4
        cd src; find . ! -user 0 | wc -l
        echo edited > {edited}; rm {removed}; echo new > new
        trunkline commit -m First > /dev/null 2>&1
        perl -e 'rename \"{folder}\", \"moved\" and rename \"moved\", \"{folder}\" or die $!'
        touch ../committed; until [ -e ../landed ]; do sleep 0.01; done
        trunkline pull; cat elsewhere
        head -c 3000000 /dev/urandom > large; sha256sum < large > ../sum
        trunkline land -m Second 2> /dev/null
        trunkline cat large | sha256sum | cmp - ../sum
        trunkline head; cd ..; trunkline release src; ls"
        ),
    );
    job.wait_for_file("committed");
    machine.cluster.land("Elsewhere", &[("elsewhere", "pulled\n")]);
    job.create_file("landed");
    assert_snapshot!(job.finish(), @r#"
    CapEff:	0000000000000000
    "method":"volatile"
    rw,nosuid,nodev,noatime
    0
    At trunk 2; 1 file changed.
    pulled
    Landed 2 commits as 3 to 4.
    4
    Released src.
    committed
    landed
    sum
    "#);
    assert_eq!(machine.cluster.run(&format!("cat {edited}")).ok(), "edited\n");
    assert_eq!(machine.cluster.run(&format!("cat {removed}")).code(), 1);
    wait_until("nothing is held", || machine.metric("trunkline_cache_overlays") == 0.0);
}

#[test]
fn a_container_without_a_network_prewarms_the_shared_node_cache() {
    let Some(machine) = Machine::start() else { return };
    let other_machine = "export TRUNKLINE_CACHE_DIR=$PWD/other
        trunkline checkout elsewhere --method plain
        until trunkline prewarm --json | grep -q '\"held_bytes\":[1-9]'; do sleep 0.01; done
        trunkline daemon stop";
    machine.cluster.shell(other_machine).ok();
    machine.start_job(User::ALICE, "trunkline prewarm; trunkline checkout src").finish();
    assert!(machine.metric("trunkline_cache_prewarm_bytes_total") > 0.0);
    assert_eq!(machine.metric("trunkline_cache_misses_total"), 0.0);
}

#[test]
fn jobs_of_different_users_share_one_fetch_and_see_nothing_of_each_other() {
    let Some(machine) = Machine::start() else { return };
    let (path, text) = numbered(7);
    let script = |method: &str, folder: &str| {
        format!(
            "umask 027; trunkline checkout {folder} --method {method} > /dev/null; cd {folder}
            stat -c '%a %u' .; find . -type f ! -path './.trunkline/*' ! -name .git | wc -l
            cat {path}; echo mine > {path}; cd /; trunkline release --force {folder} > /dev/null"
        )
    };
    // The container's own tmpfs stores other user ids than the host's disk does.
    let places = [("overlay", "/work/a"), ("overlay", "/tmp/a"), ("plain", "/work/a")];
    let jobs = [User::ALICE, User::BOB, User(65534)].map(|user| {
        places.map(|(method, folder)| machine.start_job(user, &script(method, folder)))
    });
    for job in jobs.into_iter().flatten() {
        assert_eq!(job.finish(), format!("750 0\n{FILES}\n{text}"));
    }
    assert_eq!(machine.metric("trunkline_cache_misses_total"), FILES as f64);
}

#[test]
fn what_a_killed_container_held_is_freed_and_its_work_can_be_resumed() {
    let Some(machine) = Machine::start() else { return };
    let script =
        "trunkline checkout src --method volatile; echo kept > src/new; touch ready; sleep 600";
    let mut job = machine.start_job(User::ALICE, script);
    job.wait_for_file("ready");
    assert_eq!(machine.metric("trunkline_cache_overlays"), 1.0);
    let folder = job.kill();
    wait_until("the overlay is freed", || machine.metric("trunkline_cache_overlays") == 0.0);

    let script = "trunkline checkout --resume src > /dev/null; cat src/new; trunkline release --force src; ls";
    assert_eq!(
        machine.start_job_in(User::ALICE, folder, script).finish(),
        "kept\nReleased src.\nready\n"
    );
}

#[test]
fn a_checkout_outlives_its_daemon_and_the_next_daemon_releases_it() {
    let Some(mut machine) = Machine::start() else { return };
    let (path, text) = numbered(9);
    let mut job = machine.start_job(
        User::ALICE,
        &format!(
        "trunkline checkout src > /dev/null; touch ready; until [ -e killed ]; do sleep 0.01; done
        cat src/{path}; trunkline checkout other 2> /dev/null || echo exit $?
        touch tried; until [ -e back ]; do sleep 0.01; done; trunkline release src"
    ),
    );
    job.wait_for_file("ready");
    machine.kill_daemon();
    job.create_file("killed");
    job.wait_for_file("tried");
    machine.start_daemon();
    job.create_file("back");
    assert_eq!(job.finish(), format!("{text}exit 75\nReleased src.\n"));
}

#[test]
fn a_shared_daemon_refuses_mounts_and_stopping_and_ignores_a_jobs_cluster() {
    let Some(machine) = Machine::start() else { return };
    let script =
        "trunkline mount tree 2>&1 || echo exit $?; trunkline daemon stop 2>&1 || echo exit $?
        export TRUNKLINE_URL=https://example.invalid TRUNKLINE_CA=/missing TRUNKLINE_CACHE_BYTES=1
        trunkline checkout src; trunkline head; ls";
    assert_snapshot!(machine.start_job(User::ALICE, script).finish(), @"
    Error: a shared node cache does not serve mounts
    Hint: use `trunkline checkout`, or unset TRUNKLINE_DAEMON to use a node cache of your own
    exit 1
    Error: a shared node cache cannot be stopped through its socket
    Hint: send it SIGTERM, or unset TRUNKLINE_DAEMON to stop this cache folder's
    exit 1
    Checked out 300 files of trunk 1 into src.
    1
    src
    ");
    let second = machine.cluster.run("daemon run --shared run/socket --cache-dir cache-2");
    assert!(second.code() == 1 && second.to_string().contains("in use"), "{second}");
}

#[test]
fn a_job_checks_out_a_draft_through_the_shared_node_cache() {
    let Some(machine) = Machine::start() else { return };
    let save =
        "trunkline checkout work new; cd work; echo draft > new; trunkline draft save -m Draft";
    machine.cluster.shell(save).ok();
    let script = r#"for at in d1 head+d1; do
            trunkline checkout src --at $at --json | grep -o '"method":"[a-z]*"\|"revision":"[^"]*"' | sort
            cat src/new; trunkline release src
        done
        trunkline check d1 test --at 1+d1 --pass | head -1"#;
    assert_snapshot!(machine.start_job(User::ALICE, script).finish(), @r#"
    "method":"volatile"
    "revision":"1+d1"
    draft
    Released src.
    "method":"volatile"
    "revision":"1+d1"
    draft
    Released src.
    Recorded that test passed at 1+d1.
    "#);
}

#[test]
fn an_overlay_has_the_umask_of_its_job_even_after_a_resume() {
    let Some(machine) = Machine::start() else { return };
    let modes = "find src ! -type l ! -path 'src/.trunkline*' -perm /077 | wc -l";
    let script = format!("umask 077; trunkline checkout src --method overlay > /dev/null; {modes}");
    let folder = machine.folder_of(User::ALICE);
    assert_eq!(machine.start_job_in(User::ALICE, folder.clone(), &script).finish(), "0\n");
    let script = format!("umask 022; trunkline checkout src --resume > /dev/null; {modes}");
    assert_eq!(machine.start_job_in(User::ALICE, folder, &script).finish(), "0\n");
}

#[test]
fn small_files_that_other_jobs_have_cached_in_large_segments_are_written_plain() {
    let has_mkfs = crate::harness::needs::programs(&["mkfs.ext4"]);
    let Some(mut machine) = Machine::start().filter(|_| has_mkfs) else { return };
    // Each part takes 2.4 MB, and a container may hold half of the cache's disk, which has 8 MiB.
    let script = "trunkline checkout parts --method plain --cache-dir private a b; cd parts
        for part in a b; do mkdir $part; for n in $(seq 300); do
            printf '%-8000s' $part$n > $part/$n.large; echo $part$n > $part/$n.small
        done; done; trunkline land -m Parts";
    machine.cluster.shell(script).ok();
    machine.kill_daemon();
    machine.cluster.shell("mkfs.ext4 -q -O ^has_journal image 8m; mount image cache").ok();
    machine.cluster.set_variable("TRUNKLINE_CACHE_MEMORY_BYTES", 0);
    machine.start_daemon();
    // The first overlays keep their segments in the cache. Each container of a user has its own share.
    let jobs = ["a", "b"].map(|part| {
        let script = format!("trunkline checkout src {part}; touch ready; sleep 600");
        let mut job = machine.start_job(User::BOB, &script);
        job.wait_for_file("ready");
        job
    });
    let script = "trunkline checkout src {a,b}/{1..300}.small > /dev/null; cat src/b/7.small";
    assert_eq!(machine.start_job(User::ALICE, script).finish(), "b7\n");
    drop(jobs);
}

/// The daemon's memory is a tmpfs that is mounted nowhere. This descriptor keeps it, as an overlay would.
fn open_memory(machine: &Machine) -> std::fs::File {
    let open = std::fs::read_dir(format!("/proc/{}/fd", machine.daemon_pid())).unwrap().flatten();
    let mut roots = open.filter(|it| it.path().read_link().is_ok_and(|to| to.as_os_str() == "/"));
    std::fs::File::open(roots.next().unwrap().path()).unwrap()
}

#[test]
fn the_memory_of_a_killed_daemon_is_freed_but_for_the_files_of_overlays() {
    let Some(mut machine) = Machine::start() else { return };
    let script = "trunkline checkout parts --method plain --cache-dir private used idle; cd parts
        mkdir used idle; for n in $(seq 20); do
            printf '%-20000s' used$n > used/$n; printf '%-20000s' idle$n > idle/$n
        done; trunkline land -m Parts";
    machine.cluster.shell(script).ok();
    machine.kill_daemon();
    // This one has no PID namespace, whose end would take all its processes along.
    let mut command = machine.cluster.command("trunkline");
    let _daemon = Running::start(command.args(["daemon", "run", "--shared", "run/socket"]));
    wait_until("the daemon listens", || UnixStream::connect(machine.socket()).is_ok());
    let memory = open_memory(&machine);
    let script = "trunkline checkout gone idle --method overlay > /dev/null
        trunkline checkout src used --method overlay > /dev/null
        trunkline release --force gone > /dev/null
        trunkline checkout other idle --method plain > /dev/null
        touch ready; until [ -e freed ]; do sleep 0.01; done; cat src/used/* | wc -c";
    let mut job = machine.start_job(User::ALICE, script);
    job.wait_for_file("ready");
    wait_until("one tree is idle", || machine.metric("trunkline_cache_overlays") == 1.0);
    machine.signal_daemon("KILL");
    let list = format!(
        "cd /proc/{}/fd/{}; echo */files/*; ls | wc -l",
        std::process::id(),
        memory.as_raw_fd()
    );
    wait_until("only one tree is left", || {
        machine.cluster.shell(&list).ok().ends_with("/used\n1\n")
    });
    job.create_file("freed");
    assert_eq!(job.finish(), "400000\n");
}

/// A child process of a killed daemon holds that daemon's sockets until it next gets a core.
#[test]
fn a_daemon_starts_although_the_sockets_of_the_last_one_close_late() {
    let Some(mut machine) = Machine::start() else { return };
    machine.kill_daemon();
    let listeners = [machine.cluster.path("cache/node/socket"), machine.socket()].map(|path| {
        std::fs::remove_file(&path).unwrap();
        UnixListener::bind(path).unwrap()
    });
    let mut command = machine.cluster.command("trunkline");
    let mut daemon = Running::start(command.args(["daemon", "run", "--shared", "run/socket"]));
    let mut assert_runs = || assert!(daemon.child.try_wait().unwrap().is_none(), "it has exited");
    for listener in listeners {
        listener.set_nonblocking(true).unwrap();
        wait_until("the daemon has tried the socket", || {
            assert_runs();
            listener.accept().is_ok()
        });
    }
    wait_until("the daemon listens", || {
        assert_runs();
        UnixStream::connect(machine.socket()).is_ok()
    });
}

#[test]
fn a_daemon_that_is_stopped_beside_an_idle_connection_frees_its_idle_memory() {
    let Some(machine) = Machine::start() else { return };
    machine.start_job(User::ALICE, "trunkline checkout src --method plain").finish();
    let memory = open_memory(&machine);
    let file_count = || rustix::fs::Dir::read_from(&memory).unwrap().count() - 2;
    let address = trunkline_daemon::Address::Shared(machine.socket());
    let mut idle = trunkline_daemon::Connection::existing(&address).unwrap().unwrap();
    idle.call(&trunkline_daemon::calls::GetStatus {}, &[]).unwrap();
    assert!(file_count() > 0);
    machine.signal_daemon("TERM");
    wait_until("the memory is freed", || file_count() == 0);
}

#[test]
fn a_git_id_gets_a_final_answer_through_the_shared_node_cache() {
    let Some(machine) = Machine::start() else { return };
    let show = || machine.cluster.run("show abcdef012345 --daemon run/socket --json");
    wait_until("the gateway is known", || show().error_json(1)["error"] == "unsupported");
}

#[test]
fn a_user_who_owns_only_the_folder_reuses_and_releases_it_even_after_closing_it() {
    let Some(machine) = Machine::start() else { return };
    let folder = machine.folder_of(User::ALICE);
    let script = "work=$PWD; cd /
        for method in auto auto plain plain; do
            trunkline checkout $work --reuse --method $method; chmod -R 644 $work || true
        done
        trunkline release --force $work";
    machine.run_on_host(User::ALICE, &folder, "", script);
    assert_eq!(folder.read_dir().unwrap().count(), 0);
}
