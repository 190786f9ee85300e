//! Commands that move work to older files, or take a command back, lose none of that work.

use std::fs::{self, File};
use std::io::Write;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trunkline_model::{Selection, Seq};
use trunkline_working_copy::{Error, Result};

use crate::sandbox::{Sandbox, numbers, select};

/// Settings that lie far enough apart to merge, and have so few values that edits often undo each other.
fn change_a_setting(sandbox: &Sandbox, random: &mut StdRng) {
    if random.random_bool(0.2) {
        let [here, there] = ["here", "there"].map(|name| sandbox.path(name));
        return fs::rename(&here, &there).or_else(|_| fs::rename(&there, &here)).unwrap();
    }
    for _ in 0..random.random_range(1..3) {
        let mut lines = Vec::from_iter(sandbox.texts()["settings"].lines().map(str::to_owned));
        let at = 4 * random.random_range(0..3);
        lines[at] = format!("{}{}", at + 10, ["", " on", " off"][random.random_range(0..3)]);
        sandbox.write("settings", &(lines.join("\n") + "\n"));
    }
}

fn keep_our_side(sandbox: &Sandbox) {
    while !sandbox.open().unresolved().unwrap().is_empty() {
        let (text, mut is_ours) = (sandbox.texts()["settings"].clone(), true);
        let ours = text.split_inclusive('\n').filter(|line| {
            let is_marker = line.starts_with(['<', '=', '>']);
            is_ours = if is_marker { !line.starts_with('=') } else { is_ours };
            is_ours && !is_marker
        });
        sandbox.write("settings", &String::from_iter(ours));
        assert!(matches!(sandbox.open().continue_pull(), Ok(()) | Err(Error::Unresolved(..))));
    }
}

/// Moves the work to older files in one of four ways, and then back to where it was.
fn go_back_and_return(sandbox: &Sandbox, way: u64) -> Result<()> {
    match way {
        0 => drop(sandbox.open().undo()?),
        1 => drop(sandbox.open().pull_to(Some(Seq(1)))?),
        2 => {
            sandbox.open().shelve("task")?;
            sandbox.open().pull_to(Some(Seq(1)))?;
            let outcome = sandbox.open().unshelve("task");
            if outcome.is_err() {
                sandbox.open().pull()?;
                sandbox.open().unshelve("task")?;
            }
            outcome?;
        }
        _ => {
            let outcome = sandbox.open().amend_into(0, None, &Selection::everything()).map(drop);
            match outcome {
                Err(Error::Unresolved(..)) => drop(sandbox.open().undo()?),
                other => other?,
            }
        }
    }
    keep_our_side(sandbox);
    sandbox.open().pull()?;
    keep_our_side(sandbox);
    Ok(())
}

#[test]
fn random_work_survives_a_trip_to_older_files_or_the_trip_is_refused() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..std::env::var("TRUNKLINE_STEPS").map_or(300, |count| count.parse().unwrap()) {
        let (random, way) = (&mut StdRng::seed_from_u64(seed), seed % 4);
        let start = [("here", &*numbers(20)), ("settings", &*numbers(10))];
        let (sandbox, colleague) = (Sandbox::new(&start), Sandbox::new(&start));
        while colleague.trunk.history().head() < Seq(3) {
            change_a_setting(&colleague, random);
            let _ = colleague.open().land(Some("Theirs"));
        }
        std::mem::swap(&mut *sandbox.trunk.history(), &mut *colleague.trunk.history());
        sandbox.open().pull().unwrap();
        for _ in 0..if way == 0 { 0 } else { 2 } {
            change_a_setting(&sandbox, random);
            let _ = sandbox.open().commit("Ours", &Selection::everything());
        }
        change_a_setting(&sandbox, random);

        let wanted = sandbox.texts();
        match go_back_and_return(&sandbox, way) {
            Ok(()) => drop(outcomes.insert((way, "made"))),
            Err(Error::LostGoingBack(..)) => drop(outcomes.insert((way, "refused"))),
            Err(Error::NoCommit | Error::NothingChanged) => {}
            Err(error) => panic!("seed {seed}: {error}"),
        }
        assert_eq!(sandbox.texts(), wanted, "seed {seed}");
    }
    assert_eq!(outcomes.len(), 8, "{outcomes:?}");
}

#[test]
fn an_amend_refuses_to_lose_a_deletion_or_a_restored_file() {
    for restores in [false, true] {
        let sandbox = Sandbox::new(&[("old", "old\n")]);
        sandbox.write("first", "first\n");
        sandbox.commit("First");
        sandbox.write("new", "new\n");
        fs::remove_file(sandbox.path("old")).unwrap();
        sandbox.commit("Second");
        match restores {
            true => sandbox.write("old", "old\n"),
            false => fs::remove_file(sandbox.path("new")).unwrap(),
        }
        let wanted = sandbox.texts();
        let outcome = sandbox.open().amend_into(0, None, &Selection::everything()).map(drop);
        assert!(matches!(outcome, Err(Error::LostGoingBack(..))), "{outcome:?}");
        assert_eq!(sandbox.texts(), wanted);
    }
}

#[test]
fn an_undo_does_not_put_back_on_the_shelf_what_was_deleted_since() {
    let sandbox = Sandbox::new(&[("a", "a\n")]);
    sandbox.write("secret", "secret\n");
    sandbox.open().shelve("task").unwrap();
    sandbox.open().unshelve("task").unwrap();
    fs::remove_file(sandbox.path("secret")).unwrap();
    assert!(matches!(sandbox.open().undo(), Err(Error::LostGoingBack(..))));
}

#[test]
fn what_is_taken_out_of_a_landed_commit_stays_out() {
    for (is_shelved, is_version_logged) in [(false, true), (true, true), (false, false)] {
        let (sandbox, fixed) =
            (Sandbox::new(&[("a", &numbers(1))]), numbers(1).replace('1', "fix"));
        sandbox.write("a", &fixed.replace('9', "debug"));
        sandbox.write("debug.sh", "set -x\n");
        sandbox.commit("Fix");
        sandbox.open().land(None).unwrap();
        let land = sandbox.open().operations().last().unwrap().number;
        sandbox.open().restore(land).unwrap();
        if !is_version_logged {
            // A copy of the working copy has landed the commit with one more file.
            let changes = &mut sandbox.trunk.history().lands[1].1;
            let more =
                trunkline_model::Change { path: "more".parse().unwrap(), ..changes[1].clone() };
            *changes = [&changes[..], &[more]].concat().try_into().unwrap();
        }
        sandbox.write("a", &fixed);
        fs::remove_file(sandbox.path("debug.sh")).unwrap();
        sandbox.open().amend(None, &Selection::everything()).unwrap();

        if is_shelved {
            sandbox.open().shelve("task").unwrap();
        }
        sandbox.open().pull().unwrap();
        if is_shelved {
            sandbox.open().unshelve("task").unwrap();
        }
        assert_eq!((&sandbox.texts()["a"], sandbox.texts().get("debug.sh")), (&fixed, None));
        assert_eq!(sandbox.open().unresolved().unwrap().is_empty(), is_version_logged);
    }
}

#[test]
fn an_undo_protects_the_files_that_were_untracked_again() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.pem\n")]);
    sandbox.write("notes.tmp", "notes\n");
    sandbox.trunk.land_texts(&[(".gitignore", Some("*.pem\n*.tmp\n"), None)]);
    sandbox.open().pull().unwrap();
    sandbox.write("key.pem", "old\n");
    sandbox.open().track(&select("key.pem")).unwrap();
    assert_eq!(sandbox.open().untrack(&Selection::everything()).unwrap().len(), 2);
    sandbox.write("key.pem", "new\n");

    let wanted = sandbox.texts();
    sandbox.open().undo().unwrap();
    let edits = sandbox.open().edits(&Selection::everything()).unwrap();
    assert_eq!(Vec::from_iter(edits.into_iter().map(|edit| edit.path)), select("key.pem").paths());
    assert_eq!(sandbox.open().newly_ignored().unwrap(), select("notes.tmp").paths());
    assert_eq!(sandbox.texts(), wanted);
}

#[test]
fn a_write_to_a_file_that_was_open_during_a_pull_is_kept() {
    let sandbox = Sandbox::new(&[("idle", "old\n"), ("written", "old\n")]);
    let [idle, mut written] = ["idle", "written"]
        .map(|name| File::options().append(true).open(sandbox.path(name)).unwrap());
    sandbox.trunk.land_texts(&[("idle", None, None), ("written", Some("new\n"), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved, []);
    assert!(sandbox.open().sole_copies().unwrap().is_empty());

    written.write_all(b"late\n").unwrap();
    drop((idle, written));
    let [folder] = &sandbox.open().sole_copies().unwrap()[..] else { panic!("nothing was kept") };
    assert_eq!(fs::read_to_string(folder.join("written")).unwrap(), "old\nlate\n");
    assert!(!folder.join("idle").exists());
}
