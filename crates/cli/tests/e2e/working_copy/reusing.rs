//! Checkouts into a folder that holds a working copy already.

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
fn a_process_that_has_the_last_checkout_open_cannot_write_into_the_next() {
    for (earlier, next) in Kind::all().into_iter().zip([Kind::Plain, Kind::Overlay, Kind::Plain]) {
        let cluster = earlier.in_new_cluster(FILES);
        let mut leftovers = ["work", "work/old"].map(|folder| {
            let mut shell = Command::new("sh");
            shell.args(["-c", "read line; echo late | tee late ../old/a old/a"]);
            shell.current_dir(cluster.path(folder)).stdin(Stdio::piped()).stdout(Stdio::null());
            shell.spawn().unwrap()
        });
        cluster.shell(&format!("{} work --reuse", next.command())).ok();
        leftovers.iter_mut().for_each(|shell| drop(shell.wait()));
        let status = cluster.run_in("work", "status").ok();
        assert_eq!(status, "Based on trunk 1.\nNothing to commit.\n", "{earlier:?}");
    }
}

#[test]
fn a_folder_that_cannot_be_replaced_is_refused_while_a_process_of_the_last_job_is_in_it() {
    if !needs::root() {
        return;
    }
    hide_mounts_from_other_tests();
    for (setup, reuse) in [
        ("true", "cd work; trunkline checkout . --reuse"),
        ("mount --bind work work", "trunkline checkout work --reuse"),
    ] {
        let cluster = Kind::Plain.in_new_cluster(FILES);
        cluster.shell(&format!("{setup}; echo kept > work/edit")).ok();
        let mut cat = Command::new("cat");
        let mut leftover =
            cat.current_dir(cluster.path("work")).stdin(Stdio::piped()).spawn().unwrap();
        let run = cluster.shell(reuse);
        leftover.wait().unwrap();
        assert!(run.to_string().contains(&format!("{} (cat)", leftover.id())), "{run}");
        assert_eq!(cluster.read("work/edit"), "kept\n");
        // The next job's own processes do not count.
        let said = cluster.shell(&format!("{reuse} 2>&1 | cat | cat")).ok();
        assert!(said.starts_with("Checked out"), "{said}");
        cluster.shell("! mountpoint -q work || umount work").ok();
    }
}

#[test]
fn a_shell_that_reuses_its_current_folder_sees_the_new_files() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    assert_eq!(cluster.shell("cd work; trunkline checkout . new --reuse >&2; ls").ok(), "new\n");
}
