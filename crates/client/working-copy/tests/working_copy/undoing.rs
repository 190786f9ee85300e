//! The operation log: `undo`, shelves and amending, under random commands, kills and late edits.

use std::fs;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use trunkline_model::{Selection, Seq};
use trunkline_protocol::NewChangeset;
use trunkline_working_copy::{Command, Error, LandStatus, MarkerPolicy, Result, WorkingCopy};

use crate::rebasing::edit_at_random;
use crate::sandbox::{Sandbox, Texts, numbers, select};

/// What a command is unwound with, in place of a kill. No code of the crate cleans up on a panic.
struct Killed;

/// All that `undo` must bring back.
type Seen = (Texts, Vec<NewChangeset>, Seq);

fn look(sandbox: &Sandbox) -> Seen {
    let working_copy = sandbox.open();
    let stack = working_copy.stack().into_iter().cloned().collect();
    (sandbox.texts(), stack, working_copy.origin().base)
}

fn newest_operation(sandbox: &Sandbox) -> u64 {
    sandbox.open().operations().last().map_or(1, |entry| entry.number)
}

fn run_at_random(sandbox: &Sandbox, random: &mut StdRng) -> Result<()> {
    let mut working_copy = WorkingCopy::open(sandbox.root(), &sandbox.trunk)?;
    let path = sandbox.texts().into_keys().choose(random).filter(|_| random.random_bool(0.4));
    let paths = path.map_or(Selection::everything(), |path| select(&path));
    match random.random_range(0..16) {
        0..3 => working_copy.commit("Commit", &paths).map(drop),
        3..5 => {
            let index = random.random_range(0..=working_copy.stack().len().saturating_sub(1));
            working_copy.amend_into(index, None, &paths).map(drop)
        }
        5 => working_copy.drop_commit().map(drop),
        6 => working_copy.revert(&paths).map(drop),
        7..11 => working_copy.pull().map(drop),
        11 => working_copy.resolve(&paths, MarkerPolicy::Keep).map(drop),
        12 => working_copy.shelve("task"),
        13 => working_copy.unshelve("task").map(drop),
        14 => working_copy.abort_pull(),
        _ => working_copy.undo().map(drop),
    }
}

fn land_at_random(sandbox: &Sandbox, colleague: &Sandbox, random: &mut StdRng, author: &str) {
    let swap = || std::mem::swap(&mut *sandbox.trunk.history(), &mut *colleague.trunk.history());
    swap();
    edit_at_random(colleague, random, author);
    assert!(matches!(colleague.open().land(Some(author)), Ok(_) | Err(Error::NothingChanged)));
    swap();
}

/// Whether a file at or beneath `path` has this line.
fn is_in_a_file(path: &Path, line: &str) -> bool {
    match fs::read_dir(path) {
        Ok(_) if path.ends_with("objects") => false,
        Ok(mut entries) => entries.any(|entry| is_in_a_file(&entry.unwrap().path(), line)),
        Err(_) => fs::read_to_string(path).is_ok_and(|text| text.contains(line)),
    }
}

/// Gives how many commands were killed, and how many late edits were merged.
fn work_at_random(seed: u64) -> (usize, usize) {
    let random = &mut StdRng::seed_from_u64(seed);
    let start = [("a", &*numbers(10)), ("b/x", &*numbers(20)), ("c", &*numbers(30))];
    let (sandbox, colleague) = (Sandbox::new(&start), Sandbox::new(&start));
    let (mut found, mut late_lines, mut kill_count) = (Vec::new(), Vec::new(), 0);
    for step in 0..25 {
        if random.random_bool(0.4) {
            land_at_random(&sandbox, &colleague, random, &format!("theirs{step}"));
        }
        match random.random_range(0..4) {
            0 => {}
            1 => sandbox.resolve_all(),
            _ => edit_at_random(&sandbox, random, &format!("ours{step}")),
        }
        let (number, before) = (newest_operation(&sandbox) + 1, look(&sandbox));
        let late_line = format!("late{step}\n");
        let late_path = sandbox.texts().into_keys().choose(random).map(|path| sandbox.path(&path));
        // The line is written only if the file exists, and is then remembered.
        let (sender, written) = std::sync::mpsc::channel();
        let write_late = move || {
            let file = late_path.and_then(|path| fs::File::options().append(true).open(path).ok());
            file.into_iter().for_each(|mut file| {
                file.write_all(late_line.as_bytes()).unwrap();
                sender.send(late_line.clone()).unwrap();
            });
        };
        let mut write_after_kill = None;
        match (random.random_range(0..3), random.random_range(0..8)) {
            (0, count) => {
                sandbox.trunk.interrupt_after(count, || resume_unwind(Box::new(Killed)));
                write_after_kill = Some(write_late).filter(|_| random.random_bool(0.7));
            }
            (1, count) => sandbox.trunk.interrupt_after(count, write_late),
            _ => {}
        }
        let outcome = catch_unwind(AssertUnwindSafe(|| run_at_random(&sandbox, random)));
        sandbox.trunk.cancel_interruption();
        match outcome {
            Ok(Err(
                error @ (Error::Io { .. }
                | Error::Trunk(_)
                | Error::PlanBlocked(_)
                | Error::KeepsChanging(_)),
            )) => {
                panic!("seed {seed}, step {step}: {error}")
            }
            Ok(_) => {}
            Err(cause) if cause.is::<Killed>() => {
                kill_count += 1;
                write_after_kill.into_iter().for_each(|write| write());
            }
            Err(cause) => resume_unwind(cause),
        }

        // Whatever was interrupted, the next command needs no trunk.
        sandbox.trunk.history().calls_left = Some(0);
        let has_appended = newest_operation(&sandbox) >= number;
        sandbox.trunk.history().calls_left = None;
        let late = written.try_recv().ok();
        if late.is_none() && !has_appended {
            assert_eq!(
                look(&sandbox),
                before,
                "seed {seed}, step {step}: a change is not in the log"
            );
        }
        found.extend(has_appended.then(|| (number, before, late.clone())));
        // The user may overwrite a line that is still in the files.
        late_lines.extend(late.filter(|line| !is_in_a_file(sandbox.root(), line)));
    }

    let operations = sandbox.open().operations().to_vec();
    let mut cross_off =
        |texts: &Texts| late_lines.retain(|line| !texts.values().any(|text| text.contains(line)));
    for operation in operations.iter().rev() {
        sandbox.open().restore(operation.number).unwrap();
        let mut restored = look(&sandbox);
        cross_off(&restored.0);
        if let Some((_, before, late)) =
            found.iter().find(|(number, ..)| *number == operation.number)
        {
            // The snapshot may or may not have come after the late edit.
            for text in restored.0.values_mut() {
                *text = late.as_ref().map_or(text.clone(), |line| text.replace(line, ""));
            }
            assert_eq!(restored, *before, "seed {seed}: {operation:?}");
        }
    }
    assert_eq!(late_lines, [""; 0], "seed {seed}: these are lost");
    (kill_count, operations.iter().filter(|entry| entry.command == Command::LateEdits).count())
}

#[test]
fn whatever_a_command_found_or_was_written_meanwhile_can_be_brought_back() {
    let seeds = std::env::var("TRUNKLINE_STEPS").map_or(40, |count| count.parse().unwrap());
    let (kills, merges): (Vec<_>, Vec<_>) = (0..seeds).map(work_at_random).unzip();
    assert!(
        kills.iter().sum::<usize>() > 10 && merges.iter().sum::<usize>() > 3,
        "{kills:?} {merges:?}"
    );
}

/// Three commits, which change lines 1, 4 and 7 of `list`.
fn stack_of_three() -> Sandbox {
    let sandbox = Sandbox::new(&[(".gitignore", "*.o\n"), ("list", &numbers(1))]);
    for (line, message) in [("1", "first"), ("4", "second"), ("7", "third")] {
        sandbox.replace("list", line, message);
        sandbox.commit(message);
    }
    sandbox
}

#[test]
fn undo_goes_back_one_command_at_a_time_and_keeps_later_edits() {
    let sandbox = stack_of_three();
    let before_pull = sandbox.texts()["list"].clone();
    sandbox.trunk.land_texts(&[("list", Some(&format!("{}theirs\n", numbers(1))), None)]);
    sandbox.open().pull().unwrap();
    sandbox.open().drop_commit().unwrap();
    sandbox.replace("list", "2", "later");

    let undone = [(); 3].map(|()| sandbox.open().undo().unwrap().command);
    assert_eq!(undone, [Command::Drop, Command::Pull, Command::Commit]);
    let (texts, stack, base) = look(&sandbox);
    assert_eq!(
        (&texts["list"], stack.len(), base),
        (&before_pull.replace('2', "later"), 2, Seq(1))
    );
}

#[test]
fn undo_refuses_a_land_and_local_commands_go_on_while_one_is_unanswered() {
    let unanswered = |calls| {
        let sandbox = stack_of_three();
        sandbox.trunk.history().calls_left = Some(calls);
        let _ = sandbox.open().land(None);
        let has_arrived = sandbox.trunk.history().head() == Seq(4);
        let status = sandbox.open().land_status();
        (has_arrived && status == LandStatus::Unanswered).then_some(sandbox)
    };
    let sandbox = (0..20).find_map(unanswered).unwrap();
    sandbox.replace("list", "9", "offline");
    sandbox.commit("Offline");
    assert_eq!(sandbox.open().undo().unwrap().command, Command::Commit);
    assert!(matches!(sandbox.open().undo(), Err(Error::UndoOfLand(None))));
    let amend = || sandbox.open().amend(None, &Selection::everything()).map(drop);
    assert!(matches!(amend(), Err(Error::LandMayArrive(_))));

    sandbox.trunk.history().calls_left = None;
    amend().unwrap();
    assert_eq!(sandbox.open().land(None).unwrap().seq, Seq(5));
    assert_eq!(sandbox.trunk.texts_at(Seq(5)), sandbox.texts());
    assert!(!sandbox.trunk.texts_at(Seq(4))["list"].contains("offline"));
    assert!(matches!(sandbox.open().undo(), Err(Error::UndoOfLand(Some(Seq(5))))));
}

#[test]
fn an_amendment_of_a_lower_commit_follows_a_later_rename() {
    let sandbox = stack_of_three();
    fs::rename(sandbox.path("list"), sandbox.path("moved")).unwrap();
    sandbox.commit("Rename");
    sandbox.replace("moved", "first", "fixed");
    sandbox.write("notes", "left out\n");
    let files = sandbox.texts();
    sandbox.open().amend_into(0, None, &select("moved")).unwrap();
    assert_eq!(sandbox.texts(), files);
    sandbox.open().land(None).unwrap();
    assert_eq!(sandbox.trunk.texts_at(Seq(2))["list"], numbers(1).replace('1', "fixed"));
    assert_eq!(sandbox.trunk.texts_at(Seq(5))["moved"], files["moved"]);
    assert!(!sandbox.trunk.texts_at(Seq(5)).contains_key("notes"));
}

#[test]
fn an_amendment_of_a_later_commits_line_is_a_conflict_that_cannot_land() {
    let sandbox = stack_of_three();
    sandbox.replace("list", "third", "too early");
    let before = look(&sandbox);
    let amended = sandbox.open().amend_into(0, None, &Selection::everything()).map(drop);
    assert!(matches!(amended, Err(Error::Unresolved(..))));
    assert!(matches!(sandbox.open().land(None), Err(Error::Unresolved(..))));
    sandbox.open().undo().unwrap();
    assert_eq!(look(&sandbox), before);
}

#[test]
fn a_shelf_follows_the_trunk_and_leaves_build_outputs() {
    let sandbox = stack_of_three();
    sandbox.replace("list", "9", "uncommitted");
    sandbox.write("list.o", "built");
    let ours = sandbox.texts()["list"].clone();
    sandbox.open().shelve("task").unwrap();
    assert_eq!((&sandbox.texts()["list"], &sandbox.texts()["list.o"][..]), (&numbers(1), "built"));
    assert!(sandbox.open().has_unlanded_work().unwrap(), "a release would lose the shelf");

    sandbox.trunk.land_texts(&[("list", None, None), ("moved", Some(&numbers(1)), Some("list"))]);
    sandbox.open().pull().unwrap();
    assert_eq!(sandbox.open().unshelve("task").unwrap(), []);
    assert_eq!((&sandbox.texts()["moved"], sandbox.open().stack().len()), (&ours, 3));
    assert_eq!(sandbox.open().shelves().count(), 0);
}

#[test]
fn a_file_that_replaces_a_conflicted_folder_still_waits_after_another_replay() {
    let sandbox = Sandbox::new(&[("name/inner", "old\n")]);
    fs::remove_dir_all(sandbox.path("name")).unwrap();
    sandbox.write("name", "ours\n");
    sandbox.trunk.land_texts(&[("name/inner", Some("theirs\n"), None)]);
    let conflicts = sandbox.open().pull().unwrap().unresolved;
    sandbox.open().shelve("task").unwrap();
    assert_eq!(sandbox.open().unshelve("task").unwrap(), conflicts);

    fs::remove_dir_all(sandbox.path("name")).unwrap();
    sandbox.open().continue_pull().unwrap();
    assert_eq!(sandbox.texts(), [("name".into(), "ours\n".into())].into());
}

#[test]
fn going_back_moves_an_ignored_file_out_of_the_way() {
    let sandbox = Sandbox::new(&[(".gitignore", "")]);
    sandbox.write("data", "\0reverted");
    sandbox.open().revert(&Selection::everything()).unwrap();
    sandbox.write(".gitignore", "data\n");
    sandbox.write("data", "\0built");
    let revert = newest_operation(&sandbox);
    sandbox.open().restore(revert).unwrap();
    let texts = sandbox.texts();
    assert_eq!([&texts["data"], &texts["data~local"]], ["\0reverted", "\0built"]);
    assert_eq!(sandbox.open().edits(&Selection::everything()).unwrap().len(), 1);
}

#[test]
fn conflicts_in_several_commits_are_resolved_in_any_order() {
    let sandbox = Sandbox::new(&[("a", "old\n"), ("b", "old\n")]);
    for path in ["a", "b"] {
        sandbox.write(path, "ours\n");
        sandbox.commit(path);
    }
    sandbox.trunk.land_texts(&[("a", Some("theirs\n"), None), ("b", Some("theirs\n"), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 2);
    for path in ["b", "a"] {
        assert!(matches!(sandbox.open().land(None), Err(Error::Unresolved(..))));
        sandbox.write(path, "both\n");
        sandbox.open().resolve(&select(path), MarkerPolicy::Refuse).unwrap();
    }
    sandbox.open().land(None).unwrap();
    let texts = |seq| Vec::from_iter(sandbox.trunk.texts_at(Seq(seq)).into_values());
    assert_eq!([texts(3), texts(4)], [["both\n", "theirs\n"], ["both\n", "both\n"]]);
}

#[test]
fn a_snapshot_holds_neither_an_ignored_file_nor_a_huge_new_one() {
    let sandbox = stack_of_three();
    let object_count = || fs::read_dir(sandbox.path(".trunkline/objects")).unwrap().count();
    let before = object_count();
    sandbox.write("secret.o", "secret");
    fs::File::create(sandbox.path("core")).unwrap().set_len(101 << 20).unwrap();
    sandbox.open().drop_commit().unwrap();
    assert!(matches!(
        sandbox.open().revert(&Selection::everything()),
        Err(Error::LargeNewFiles(_))
    ));
    assert!(matches!(sandbox.open().shelve("task"), Err(Error::LargeNewFiles(_))));
    assert_eq!(object_count(), before);
    assert!(sandbox.path("core").exists());
}

#[test]
fn old_operations_expire_with_the_contents_that_only_they_needed() {
    let sandbox = stack_of_three();
    sandbox.write("list", "reverted long ago");
    sandbox.open().revert(&Selection::everything()).unwrap();
    let count_in = |folder| fs::read_dir(sandbox.path(folder)).unwrap().count();
    let (before, mut working_copy) = (count_in(".trunkline/objects"), sandbox.open());
    for _ in 0..1000 {
        working_copy.untrack(&Selection::everything()).unwrap();
    }
    assert_eq!(count_in(".trunkline/operations"), working_copy.operations().len());
    assert!((500..600).contains(&working_copy.operations().len()));
    assert_eq!(count_in(".trunkline/objects"), before - 1);
    assert_eq!(working_copy.land(None).unwrap().seq, Seq(4));
}

#[test]
fn a_pull_in_a_large_checkout_keeps_the_edits_that_it_does_not_meet() {
    let (names, text) =
        (Vec::from_iter((0..2100).map(|number| format!("many/{number}"))), numbers(1));
    let sandbox = Sandbox::new(&Vec::from_iter(names.iter().map(|name| (&name[..], &text[..]))));
    let read = |path| std::fs::read_to_string(sandbox.path(path)).unwrap();
    sandbox.write("many/0", "unseen");
    sandbox.trunk.land_texts(&[("many/1", Some("theirs"), None)]);
    for goes_by_number in [false, true] {
        sandbox.open().pull().unwrap();
        assert_eq!([read("many/0"), read("many/1")], ["unseen", "theirs"]);
        let number = sandbox.open().operations().last().unwrap().number;
        if goes_by_number {
            sandbox.write("many/0", "overwritten");
            sandbox.open().restore(number).unwrap();
        } else {
            sandbox.open().undo().unwrap();
        }
        assert_eq!([read("many/0"), read("many/1")], ["unseen", &text]);
    }

    // Work that no snapshot has seen is still followed, and still moves out of the way.
    std::fs::rename(sandbox.path("many/2"), sandbox.path("moved")).unwrap();
    sandbox.trunk.land_texts(&[("many/2", Some("followed"), None)]);
    sandbox.open().pull().unwrap();
    assert_eq!(read("moved"), "followed");
    sandbox.write("name", "ours");
    sandbox.trunk.land_texts(&[("name/inner", Some("theirs"), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    assert_eq!(read("name~local"), "ours");
}

#[test]
fn taking_back_a_pull_gives_back_a_hidden_file_that_it_has_merged() {
    for (is_abort, loses_rule) in [(false, false), (false, true), (true, false), (true, true)] {
        let sandbox = Sandbox::new(&[(".gitignore", ".env\n")]);
        sandbox.write(".env", "secret\n");
        if loses_rule {
            sandbox.trunk.land_texts(&[(".gitignore", Some(""), None)]);
            sandbox.open().pull().unwrap();
        }
        let before = look(&sandbox);
        sandbox.trunk.land_texts(&[(".env", Some("example\n"), None)]);
        assert_eq!(sandbox.open().pull().unwrap().unresolved, select(".env").paths());

        match is_abort {
            true => sandbox.open().abort_pull().unwrap(),
            false => assert_eq!(sandbox.open().undo().unwrap().command, Command::Pull),
        }
        assert_eq!(look(&sandbox), before);
        let status = sandbox.open().status(&Selection::everything()).unwrap();
        assert!(status.edits.is_empty() && status.unresolved.is_empty(), "{:?}", status.edits);
    }
}

/// An edit of the last line of `list`, which conflicts with the trunk's.
fn conflicted() -> Sandbox {
    let sandbox = Sandbox::new(&[("list", &numbers(1))]);
    sandbox.replace("list", "9", "ours");
    sandbox.trunk.land_texts(&[("list", Some(&numbers(1).replace('9', "theirs")), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox
}

#[test]
fn undoing_a_conflict_copies_the_edits_of_its_file_aside() {
    let sandbox = conflicted();
    sandbox.replace("list", "3", "unrelated");
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.texts()["list"], numbers(1).replace('9', "ours"));
    assert!(is_in_a_file(&sandbox.path(".trunkline/displaced"), "unrelated"));
    sandbox.open().revert(&Selection::everything()).unwrap();
    assert!(matches!(sandbox.open().release(), Err(Error::HoldsSoleCopies(_))));
}

#[test]
fn refused_commands_take_one_snapshot_which_undo_skips() {
    let sandbox = conflicted();
    let snapshot = newest_operation(&sandbox) + 1;
    sandbox.write("notes", "wanted");
    for _ in 0..2 {
        let mut working_copy = sandbox.open();
        working_copy.promise_snapshot();
        working_copy.commit("Refused", &Selection::everything()).unwrap_err();
    }
    assert_eq!(newest_operation(&sandbox), snapshot);
    sandbox.write("notes", "overwritten");
    assert_eq!(sandbox.open().undo().unwrap().command, Command::Pull);
    assert_eq!(sandbox.texts()["notes"], "overwritten");
    sandbox.open().restore(snapshot).unwrap();
    assert_eq!(sandbox.texts()["notes"], "wanted");
}

#[test]
fn going_back_keeps_each_shelf_whose_work_it_does_not_bring_back() {
    let sandbox = Sandbox::new(&[("list", "old")]);
    let shelve = |name, text| {
        sandbox.write("list", text);
        sandbox.open().shelve(name).unwrap();
        newest_operation(&sandbox)
    };
    let names = || Vec::from_iter(sandbox.open().shelves()).join(" ");
    let unshelve = shelve("task", "first") + 1;
    sandbox.open().unshelve("task").unwrap();
    shelve("task", "second");
    let last_shelve = shelve("other", "third");
    sandbox.open().restore(unshelve).unwrap();
    assert_eq!(names(), "other task task~3");
    sandbox.open().unshelve("task").unwrap();
    assert_eq!(sandbox.texts()["list"], "second");
    sandbox.open().restore(last_shelve).unwrap();
    assert_eq!([&names(), &sandbox.texts()["list"]], ["task task~3", "third"]);
}

#[test]
fn a_shelf_takes_along_its_exceptions_to_the_ignore_rules() {
    let sandbox = Sandbox::new(&[(".gitignore", ".env\n")]);
    let edit_count = || sandbox.open().edits(&Selection::everything()).unwrap().len();
    sandbox.write(".env", "example");
    sandbox.open().track(&select(".env")).unwrap();
    sandbox.open().shelve("task").unwrap();
    sandbox.write(".env", "secret");
    assert_eq!(edit_count(), 0);
    fs::remove_file(sandbox.path(".env")).unwrap();
    sandbox.open().unshelve("task").unwrap();
    assert_eq!((edit_count(), &sandbox.texts()[".env"][..]), (1, "example"));
}

#[test]
fn an_edit_during_a_conflicting_pull_comes_back_whichever_way_the_pull_ends() {
    for way in ["undo", "abort", "resolve"] {
        let sandbox = Sandbox::new(&[("list", &numbers(1))]);
        sandbox.replace("list", "9", "ours");
        sandbox.commit("Ours");
        sandbox.trunk.land_texts(&[("list", Some(&numbers(1).replace('9', "theirs")), None)]);
        let (path, text) = (sandbox.path("list"), sandbox.texts()["list"].replace('1', "late"));
        sandbox.trunk.interrupt_after(0, move || fs::write(path, text).unwrap());
        sandbox.open().pull().unwrap();
        assert_eq!(sandbox.open().unfinished_pull().unwrap().set_aside, select("list").paths());
        match way {
            "undo" => sandbox.open().undo().map(drop).unwrap(),
            "abort" => sandbox.open().abort_pull().unwrap(),
            _ => sandbox.resolve_all(),
        }
        assert!(sandbox.texts()["list"].starts_with("late\n"), "{way}");
    }
}
