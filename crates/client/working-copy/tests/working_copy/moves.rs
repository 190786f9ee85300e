//! A file counts if it is tracked, or if no ignore rule matches it now. No command takes over any other file.

use std::fs;

use trunkline_model::{RepoPath, Selection, Seq};
use trunkline_working_copy::Error;

use crate::sandbox::{Sandbox, numbers, select};

fn with_ignored_files() -> Sandbox {
    Sandbox::new(&[
        (".gitignore", "*.log\n*~\nbuild/\n/app/.env\n"),
        ("app/main.c", &numbers(10)),
        ("old/build/rules", "rules"),
        ("old/expected.log", &numbers(1)),
        ("src/only.c", "only"),
    ])
}

fn rename(sandbox: &Sandbox, from: &str, to: &str) {
    fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
}

#[test]
fn a_move_to_an_ignored_name_is_a_deletion_unless_the_new_name_is_tracked() {
    for (from, to, deleted) in [
        ("old", "new", &["old/build/rules", "old/expected.log"][..]),
        ("old/expected.log", "old/wanted.log", &["old/expected.log"]),
        ("src", "build", &["src/only.c"]),
    ] {
        let sandbox = with_ignored_files();
        rename(&sandbox, from, to);
        let mut working_copy = sandbox.open();
        working_copy.commit("Move", &Selection::everything()).unwrap();
        assert_eq!(texts_of(working_copy.just_deleted()), deleted);
        drop(working_copy);

        let mut working_copy = sandbox.open();
        working_copy.undo().unwrap();
        working_copy.track(&select(to)).unwrap();
        working_copy.land(Some("Move")).unwrap();
        assert_eq!(working_copy.just_deleted(), []);
        assert_eq!(sandbox.trunk.texts_at(Seq(2)), sandbox.texts());
    }
}

fn texts_of(paths: &[RepoPath]) -> Vec<String> {
    paths.iter().map(RepoPath::to_string).collect()
}

#[test]
fn a_file_that_has_moved_away_from_its_rule_is_a_new_file() {
    let sandbox = with_ignored_files();
    sandbox.write("app/.env", "settings");
    sandbox.open().status(&Selection::everything()).unwrap();
    rename(&sandbox, "app", "service");
    let mut working_copy = sandbox.open();
    working_copy.land(Some("Move")).unwrap();
    assert_eq!(texts_of(working_copy.just_added()), ["service/.env"]);
    assert_eq!(sandbox.trunk.texts_at(Seq(2)), sandbox.texts());
}

#[test]
fn an_edited_rename_that_was_committed_offline_is_recorded_before_it_lands() {
    let sandbox = Sandbox::new(&[("old", &numbers(1))]);
    std::fs::remove_file(sandbox.path("old")).unwrap();
    sandbox.write("new", &(numbers(1) + "more\n"));
    sandbox.trunk.history().calls_left = Some(0);
    sandbox.commit("Move");
    assert!(sandbox.open().land(None).is_err());
    sandbox.trunk.history().calls_left = None;
    sandbox.open().land(None).unwrap();
    assert_eq!(sandbox.trunk.history().lands[1].1[0].copied_from, "old".parse().ok());
}

#[test]
fn a_pulled_rule_hides_new_files_with_a_warning_and_never_a_renamed_one() {
    for is_shelved in [false, true] {
        let sandbox = with_ignored_files();
        rename(&sandbox, "app/main.c", "src/moved.out");
        sandbox.write("src/new.out", "new");
        if is_shelved {
            sandbox.open().shelve("task").unwrap();
        }
        let edited = numbers(10) + "theirs\n";
        sandbox.trunk.land_texts(&[
            ("app/main.c", Some(&edited), None),
            ("src/.gitignore", Some("*.out\n"), None),
        ]);
        sandbox.open().pull().unwrap();
        if is_shelved {
            sandbox.open().unshelve("task").unwrap();
        }
        assert_eq!(sandbox.open().newly_ignored().unwrap(), select("src/new.out").paths());
        sandbox.open().land(Some("Move")).unwrap();
        assert_eq!(sandbox.trunk.texts_at(Seq(3))["src/moved.out"], edited);
    }
}

#[test]
fn shelve_refuses_to_put_a_file_in_the_place_of_a_folder_with_ignored_files() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.log\n"), ("tool", "a file")]);
    fs::remove_file(sandbox.path("tool")).unwrap();
    sandbox.write("tool/main", "main");
    sandbox.write("tool/run.log", "ignored");
    let before = sandbox.texts();
    let Err(Error::IgnoredInTheWay(files)) = sandbox.open().shelve("task") else {
        panic!("`shelve` was not refused");
    };
    assert_eq!(texts_of(&files), ["tool/run.log"]);
    assert_eq!(sandbox.texts(), before);
}

#[test]
fn undo_brings_back_a_new_file_that_the_first_part_of_a_revert_has_hidden() {
    let sandbox = with_ignored_files();
    sandbox.write(".gitignore", "");
    sandbox.write("notes.log", "notes\n");
    sandbox.write("src/only.c", "edited");
    sandbox.open().revert(&Selection::everything()).unwrap();
    sandbox.write("notes.log", "later notes\n");
    sandbox.open().undo().unwrap();
    sandbox.open().land(Some("Notes")).unwrap();
    assert_eq!(sandbox.trunk.texts_at(Seq(2))["notes.log"], "later notes\n");
    assert_eq!(sandbox.trunk.texts_at(Seq(2)), sandbox.texts());
}

#[test]
fn a_new_file_that_a_conflicted_pull_has_hidden_is_not_in_the_way_of_undo() {
    let sandbox = with_ignored_files();
    sandbox.write("src/only.c", "ours");
    sandbox.write("src/new.out", "new");
    sandbox.trunk.land_texts(&[
        ("src/.gitignore", Some("*.out\n"), None),
        ("src/only.c", Some("theirs"), None),
    ]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved, select("src/only.c").paths());
    sandbox.write("app/main.c", "edited");
    let before = sandbox.texts();
    sandbox.open().revert(&select("app")).unwrap();
    sandbox.open().undo().unwrap();
    assert_eq!(sandbox.texts(), before);
}
