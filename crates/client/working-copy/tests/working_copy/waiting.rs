//! Which edits wait behind a conflict, when a command replays work that was already in the files.

use std::fs;

use trunkline_working_copy::MarkerPolicy;

use crate::sandbox::{Sandbox, numbers, select};

/// A commit that conflicts at `folder/file` and at `other`.
fn two_conflicts() -> Sandbox {
    let start = [(".gitignore", "*.o\n"), ("folder/file", "old\n"), ("other", "old\n")];
    let sandbox = Sandbox::new(&start);
    for path in ["folder/file", "other"] {
        sandbox.write(path, "ours\n");
        sandbox.trunk.land_texts(&[(path, Some("theirs\n"), None)]);
    }
    sandbox.commit("Ours");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 2);
    sandbox
}

/// The user has put a file above or beneath the conflicted `folder/file`.
fn with_conflict_replaced_by(path: &str) -> Sandbox {
    let sandbox = two_conflicts();
    fs::remove_dir_all(sandbox.path("folder")).unwrap();
    sandbox.write(path, "new\n");
    sandbox
}

/// The user has put a file at the new name of a rename that waits.
fn with_waiting_name_taken() -> Sandbox {
    let sandbox = Sandbox::new(&[(".gitignore", "*.o\n"), ("source", "old\n")]);
    sandbox.write("source", "ours\n");
    sandbox.commit("Edit");
    fs::rename(sandbox.path("source"), sandbox.path("target")).unwrap();
    sandbox.commit("Rename");
    sandbox.trunk.land_texts(&[("source", Some("theirs\n"), None)]);
    sandbox.open().pull().unwrap();
    sandbox.write("target", "new\n");
    sandbox
}

fn scenes() -> [Sandbox; 3] {
    let [above, beneath] = ["folder", "folder/file/inner"].map(with_conflict_replaced_by);
    [above, beneath, with_waiting_name_taken()]
}

#[test]
fn a_file_that_has_replaced_a_conflicted_one_stays_when_another_is_resolved() {
    for path in ["folder", "folder/file/inner"] {
        let sandbox = with_conflict_replaced_by(path);
        sandbox.remove_markers();
        let before = sandbox.texts();
        for conflict in ["other", "folder/file"] {
            sandbox.open().resolve(&select(conflict), MarkerPolicy::Refuse).unwrap();
            assert_eq!(sandbox.texts(), before);
        }
    }
}

#[test]
fn a_shelf_comes_back_on_its_own_base_exactly_as_it_was() {
    for sandbox in scenes() {
        let before = sandbox.texts();
        sandbox.open().shelve("task").unwrap();
        sandbox.open().unshelve("task").unwrap();
        assert_eq!(sandbox.texts(), before);
    }
}

#[test]
fn going_back_is_exact_although_an_ignored_file_must_move_aside() {
    for sandbox in scenes() {
        sandbox.write("build", "script\n");
        let mut before = sandbox.texts();
        sandbox.open().shelve("task").unwrap();
        let number = sandbox.open().operations().last().unwrap().number;
        sandbox.write("build/main.o", "output\n");

        sandbox.open().restore(number).unwrap();
        before.insert("build~local/main.o".to_owned(), "output\n".to_owned());
        assert_eq!(sandbox.texts(), before);
    }
}

#[test]
fn unshelving_tells_of_the_renames_that_it_follows_and_of_the_edits_that_wait() {
    let sandbox = Sandbox::new(&[("source", &numbers(1))]);
    fs::rename(sandbox.path("source"), sandbox.path("target")).unwrap();
    sandbox.replace("target", "1", "ours");
    sandbox.commit("Rename");
    sandbox.replace("target", "9", "later");
    sandbox.open().shelve("task").unwrap();
    sandbox.trunk.land_texts(&[("source", Some(&numbers(1).replace('1', "theirs")), None)]);
    sandbox.open().pull().unwrap();

    let mut working_copy = sandbox.open();
    working_copy.unshelve("task").unwrap();
    let rename = ("source".parse().unwrap(), "target".parse().unwrap());
    assert_eq!(*working_copy.just_followed(), [rename].into());
    assert_eq!(working_copy.waiting_paths(), [&"target".parse().unwrap()].into());
}

#[test]
fn a_committed_file_shows_in_place_of_a_conflicted_deletion_and_either_side_can_be_kept() {
    for (path, aside) in
        [("folder", "folder~local"), ("folder/file/inner", "folder/file~local/inner")]
    {
        let sandbox = Sandbox::new(&[("folder/file", "\0old")]);
        fs::remove_dir_all(sandbox.path("folder")).unwrap();
        sandbox.write(path, "new\n");
        sandbox.commit("Replace");
        let ours = sandbox.texts();
        sandbox.trunk.land_texts(&[("folder/file", Some("\0theirs"), None)]);
        assert_eq!(sandbox.open().pull().unwrap().unresolved, select("folder/file").paths());
        assert_eq!(sandbox.texts(), ours);

        sandbox.resolve_all();
        assert_eq!(sandbox.texts(), ours);
        sandbox.open().undo().unwrap();
        sandbox.open().revert(&select("folder/file")).unwrap();
        let both = [("folder/file", "\0theirs"), (aside, "new\n")];
        assert_eq!(sandbox.texts(), both.map(|(path, text)| (path.into(), text.into())).into());
    }
}
