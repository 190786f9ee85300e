//! Uncommitted work that undoes a commit, so that a mount looks untouched there.

use super::interrupted::{at_every_point, was_killed};
use super::{ELSEWHERE, Kind, elsewhere, in_every_kind, kill_daemon, masked};
use crate::harness::{Cluster, needs};

const START: &str = "mkdir old; seq 9 | tee list gone > old/a";
const SHOW: &str = "find * | sort; grep -r '' * | sort; trunkline status | grep '^  '";

/// What is committed, and what is then done to the files.
const UNDOINGS: [[&str; 2]; 9] = [
    ["echo 1 > q", "rm q"],
    ["echo 1 > old/q", "mv old/q old/r"],
    ["mkdir -p d/e; echo 1 | tee d/e/q > d/r", "rm -r d"],
    ["mkdir -p f/e; echo 2 | tee f/e/q > f/r", "mv f/e moved"],
    ["mkdir g; echo 3 > g/q", "rm -r g; echo file > g"],
    ["echo 4 > h", "rm h; mkdir h; echo inner > h/q"],
    ["ln -s list link", "rm link"],
    ["mv old/a renamed", "mv renamed old/a"],
    ["rm gone; echo 10 >> list", "seq 9 | tee gone > list"],
];

fn undoings() -> [String; 2] {
    [0, 1].map(|part| UNDOINGS.map(|it| it[part]).join("; "))
}

/// Runs `work`, lands its commits, and expects that to change neither the files nor the status.
fn expect_land_to_change_nothing(work: &str) {
    let script = format!(
        "{work}
         show() {{ {SHOW} | grep -v Ours; }}; show > ../before
         trunkline land > /dev/null
         show | diff ../before - && echo Same"
    );
    let shown = in_every_kind(START, &script);
    assert!(shown.ends_with("\nSame\n") && !shown.contains("[exit"), "{shown}");
}

#[test]
fn land_keeps_what_undoes_its_commits() {
    let [committed, undone] = undoings();
    expect_land_to_change_nothing(&format!("{committed}; trunkline commit -m Ours; {undone}"));
}

/// The pull finds that the file equals the new base, so a mount drops its own copy.
#[test]
fn land_keeps_a_file_that_a_pull_has_made_equal_to_the_base() {
    expect_land_to_change_nothing(
        "sed -i s/1/one/ list; trunkline commit -m Ours; seq 9 | sed s/9/nine/ > list
         elsewhere 'sed -i s/9/nine/ list'; trunkline pull",
    );
}

#[test]
fn a_deleted_folder_comes_back_only_with_what_others_have_put_there() {
    let shown = in_every_kind(
        START,
        "mkdir d; echo 1 > d/ours; trunkline commit -m Ours; rm -r d
         elsewhere 'mkdir d; echo 2 > d/theirs'
         trunkline land; ls d",
    );
    assert!(shown.ends_with("\ntheirs\n") && !shown.contains("\nours\n"), "{shown}");
}

/// Compares a mount with a plain checkout. `before` runs before the land, and `between` after the kill.
fn land_killed_anywhere(before: &str, between: impl Fn(&Cluster)) {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, START);
    let round = |kind: Kind, killer: &str| {
        kind.make(&cluster, "work");
        let [committed, _] = undoings();
        cluster.shell(&format!("cd work; {committed}; trunkline commit -m Ours; {before}")).ok();
        let was_killed = was_killed(&cluster, killer, "land");
        between(&cluster);
        let finish = format!(
            "{ELSEWHERE}\ncd work; {{ trunkline land; trunkline pull; }} >&2 || true; {SHOW}; cd ..
             trunkline release --force work; elsewhere 'rm -r *; {START}'"
        );
        (masked(&cluster.shell(&finish).ok()), was_killed)
    };
    let (expected, _) = round(Kind::Plain, "");
    at_every_point(|killer| {
        let (shown, was_killed) = round(Kind::Mount, killer);
        assert_eq!(shown, expected, "{killer}");
        was_killed
    });
}

#[test]
fn a_land_killed_anywhere_with_its_daemon_keeps_what_undoes_it() {
    land_killed_anywhere(&undoings()[1], |cluster| {
        kill_daemon(cluster);
        // A plain checkout refuses.
        let _ = cluster.run("mount work");
    });
}

#[test]
fn a_file_that_is_deleted_after_land_was_killed_stays_deleted() {
    land_killed_anywhere("true", |cluster| drop(cluster.shell("rm work/q work/d/r").ok()));
}
