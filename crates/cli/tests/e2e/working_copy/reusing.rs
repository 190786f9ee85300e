//! Checkouts into a folder that holds a working copy already.

use std::fs::File;
use std::process::{Command, Stdio};

use super::Kind;
use super::interrupted::at_every_point;
use crate::harness::{hide_mounts_from_other_tests, needs};

const FILES: &str = "mkdir old both new; echo 1 | tee old/a both/b > new/c; ln -s b both/link";

#[test]
fn a_resumed_overlay_keeps_all_its_times() {
    if !(needs::root() && needs::overlays()) {
        return;
    }
    hide_mounts_from_other_tests();
    let cluster = Kind::Overlay.in_new_cluster(FILES);
    cluster.write("work/both/built", "output");
    let times = || cluster.shell("find work/* -printf '%p %T@\\n' | sort").ok();
    let before = times();
    // The second node cache has no memory, so it mounts an image.
    for restart in ["", "trunkline daemon stop; export TRUNKLINE_CACHE_MEMORY_BYTES=0"] {
        cluster.shell(&format!("umount work; {restart}\ntrunkline checkout --resume work")).ok();
        assert_eq!(times(), before, "{restart}");
    }
}

#[test]
fn a_refused_reuse_leaves_the_earlier_working_copy() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(FILES);
        cluster.write("work/old/a", "edited");
        let token = cluster.run("token create --name gone --role read --json").json();
        cluster.run("token revoke gone").ok();
        let revoked = format!("TRUNKLINE_TOKEN={}", token["token"].as_str().unwrap());
        for (setting, flag) in [(&*revoked, ""), ("TRUNKLINE_TOKEN=bad", ""), ("", "--at 1+d99")] {
            let run = cluster.shell(&format!("{setting} trunkline checkout work --reuse {flag}"));
            assert_ne!(run.code(), 0, "{run}");
            assert_eq!(cluster.read("work/old/a"), "edited", "{kind:?}: {run}");
        }
    }
}

fn a_killed_reuse_is_finished_by_the_next(earlier: Kind, next: Kind) {
    if !(earlier.is_possible() && next.is_possible() && needs::programs(&["strace"])) {
        return;
    }
    let cluster = earlier.in_new_cluster(FILES);
    cluster.run("checkout expected both new --method plain").ok();
    let (earlier, next) = (earlier.command(), next.command());
    at_every_point(|killer| {
        let script = format!(
            "{earlier} work old both --reuse > /dev/null; echo edit | tee work/both/b > work/built
            {killer} env {next} work both new --reuse > /dev/null || echo $?
            {next} work both new --reuse > /dev/null
            diff -r -x .trunkline work expected; cd work; trunkline diff"
        );
        let code = cluster.shell(&script).ok();
        assert!(["", "137\n"].contains(&&*code), "{killer}: {code}");
        !code.is_empty()
    });
}

#[test]
fn a_killed_reuse_of_plain_files_is_finished_by_the_next() {
    a_killed_reuse_is_finished_by_the_next(Kind::Plain, Kind::Plain);
}

#[test]
fn a_killed_reuse_of_an_overlay_is_finished_by_the_next() {
    a_killed_reuse_is_finished_by_the_next(Kind::Overlay, Kind::Overlay);
}

#[test]
fn reuse_is_refused_while_a_process_of_the_last_job_uses_the_folder() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(FILES);
        let mut cases = [Command::new("cat"), Command::new("cat")];
        cases[0].current_dir(cluster.path("work/old"));
        cases[1].stdout(File::create(cluster.path("work/log")).unwrap());
        for mut command in cases {
            let mut leftover = command.stdin(Stdio::piped()).spawn().unwrap();
            let run = cluster.run("checkout work --reuse");
            leftover.wait().unwrap();
            assert!(run.to_string().contains(&format!("{} (cat)", leftover.id())), "{run}");
            assert_eq!(cluster.read("work/log"), "");
        }
        cluster.run("checkout work --reuse --method plain").ok();
        // The next job's own processes do not count.
        let said = cluster.shell("cd work; trunkline checkout . --reuse 2>&1 | cat | cat").ok();
        assert!(said.starts_with("Checked out"), "{said}");
    }
}

#[test]
fn reuse_is_refused_while_a_process_of_the_last_job_has_the_folder_as_an_argument() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mut command = Command::new("sh");
    command.args(["-c", "read line"]).arg(cluster.path("work/output"));
    let mut leftover = command.stdin(Stdio::piped()).spawn().unwrap();
    let run = cluster.run("checkout work --reuse");
    leftover.wait().unwrap();
    assert!(run.to_string().contains(&format!("{} (sh)", leftover.id())), "{run}");
    let pipeline = "trunkline checkout work --reuse 2>&1 | sh -c 'cat; true' $PWD/work";
    assert!(cluster.shell(pipeline).ok().starts_with("Checked out"));
}

#[test]
fn reuse_is_refused_while_a_process_names_the_folder_through_a_symlink() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    cluster.shell("ln -s . jobs").ok();
    let mut command = Command::new("sh");
    command.args(["-c", "read line"]).arg(cluster.path("jobs/work/output"));
    let mut leftover = command.stdin(Stdio::piped()).spawn().unwrap();
    let run = cluster.run("checkout work --reuse");
    leftover.wait().unwrap();
    assert!(run.to_string().contains(&format!("{} (sh)", leftover.id())), "{run}");
}

#[test]
fn reuse_ignores_a_process_to_which_the_path_means_another_folder() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mut command = Command::new("unshare");
    command.args(["-rm", "sh", "-c", "mount -t tmpfs own $0 && echo && read line"]);
    command.arg(cluster.path("work")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut stranger = command.spawn().unwrap();
    std::io::Read::read_exact(stranger.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let run = cluster.run("checkout work --reuse");
    stranger.wait().unwrap();
    run.ok();
}
