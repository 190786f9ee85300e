//! Pulls and backouts in which two pieces of the user's own work meet.

use std::fs;

use trunkline_model::{Selection, Seq};
use trunkline_working_copy::Error;

use crate::sandbox::{Sandbox, numbers};

#[test]
fn an_uncommitted_version_that_a_resolution_replaces_stays_in_the_log() {
    let sandbox = Sandbox::new(&[("list", "old\n"), ("logo", "\0old")]);
    sandbox.trunk.land_texts(&[("list", Some("theirs\n"), None), ("logo", Some("\0new"), None)]);
    sandbox.write("list", "ours\n");
    sandbox.commit("Edit");
    sandbox.write("logo", "\0before the pull");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 2);

    sandbox.write("logo", "\0during the stop");
    sandbox.resolve_all();
    sandbox.open().continue_pull().unwrap();
    assert_eq!(sandbox.texts()["logo"], "\0during the stop");
    let pull = sandbox.open().operations()[2].number;
    sandbox.open().restore(pull).unwrap();
    assert_eq!(sandbox.texts()["logo"], "\0before the pull");
}

/// A commit has a file of its own at the new name, so the commits do not follow the rename.
#[test]
fn an_edit_stays_with_its_commit_if_that_does_not_follow_a_rename() {
    let sandbox = Sandbox::new(&[("old", &numbers(1))]);
    sandbox.trunk.land_texts(&[("new", Some(&numbers(1)), Some("old")), ("old", None, None)]);
    sandbox.replace("old", "1", "first");
    sandbox.commit("Edit");
    sandbox.write("new", "another file\n");
    sandbox.commit("Add");
    sandbox.replace("old", "9", "uncommitted");
    let edited = sandbox.texts()["old"].clone();

    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 2);
    sandbox.resolve_all();
    sandbox.open().continue_pull().unwrap();
    assert_eq!(sandbox.texts()["old"], edited);
    assert_eq!(sandbox.texts()["new"], format!("another file\n{}", numbers(1)));
}

/// An ignored `secret`, where one commit adds a file that the next deletes. The pull has stopped at
/// the first commit, and brings `rules`.
fn stopped_beside_an_ignored_file(rules: &str) -> Sandbox {
    let sandbox = Sandbox::new(&[(".gitignore", "secret\n"), ("list", "old\n")]);
    sandbox.trunk.land_texts(&[(".gitignore", Some(rules), None), ("list", Some("new\n"), None)]);
    sandbox.write("list", "ours\n");
    sandbox.commit("Edit");
    sandbox.write("secret", "sample\n");
    sandbox.open().track(&Selection::everything()).unwrap();
    sandbox.commit("Add");
    fs::remove_file(sandbox.path("secret")).unwrap();
    sandbox.write("list", "ours again\n");
    sandbox.commit("Delete");
    sandbox.write("secret", "password\n");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox
}

#[test]
fn an_ignored_file_at_a_path_of_replayed_commits_stays_and_is_hidden() {
    for rules in ["secret\nmore\n", ""] {
        let sandbox = stopped_beside_an_ignored_file(rules);
        assert_eq!(sandbox.texts()["secret"], "password\n");
        sandbox.open().abort_pull().unwrap();
        assert_eq!(sandbox.texts()["secret"], "password\n");
        assert_eq!(sandbox.open().edits(&Selection::everything()).unwrap().len(), 0);

        let sandbox = stopped_beside_an_ignored_file(rules);
        while sandbox.open().unfinished_pull().is_some() {
            sandbox.resolve_all();
            assert!(matches!(sandbox.open().continue_pull(), Ok(()) | Err(Error::Unresolved(..))));
        }
        assert_eq!(sandbox.texts()["secret"], "password\n");
        assert_eq!(sandbox.open().edits(&Selection::everything()).unwrap().len(), 0);
    }
}

#[test]
fn a_tracked_file_that_a_backout_moves_aside_is_not_hidden_by_a_rule() {
    let sandbox = Sandbox::new(&[("out/x", "a file\n")]);
    sandbox.trunk.land_texts(&[("out/x", None, None)]);
    sandbox.open().pull().unwrap();
    sandbox.write("out/x/tracked", "work\n");
    sandbox.commit("Add");
    sandbox.write(".gitignore", "out\n");
    sandbox.write("out/x/ignored", "secret\n");

    assert!(matches!(sandbox.open().back_out(Seq(2), "Undo"), Err(Error::Unresolved(..))));
    let edits = sandbox.open().edits(&Selection::everything()).unwrap();
    let paths = Vec::from_iter(edits.iter().map(|edit| edit.path.to_string()));
    assert_eq!(paths, [".gitignore", "out/x~local"]);
    assert_eq!(sandbox.texts()["out/x/tracked"], "work\n");
}

#[test]
fn a_folder_is_not_moved_aside_to_a_name_that_an_abort_needs() {
    let sandbox = Sandbox::new(&[("out~local", "landed\n")]);
    sandbox.trunk.land_texts(&[("out", Some("theirs\n"), None), ("out~local", None, None)]);
    sandbox.write("out/new", "ours\n");
    let before = sandbox.texts();
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox.open().abort_pull().unwrap();
    assert_eq!(sandbox.texts(), before);
}

/// Outside the checkout's paths, a commit has a file where the trunk has made a folder.
#[test]
fn an_edit_does_not_follow_a_rename_to_a_path_beneath_a_committed_file() {
    let sandbox = Sandbox::new(&[("in/old", &numbers(1)), ("other/file", "text\n")]);
    let select = |path: &str| Selection::from(vec![path.parse().unwrap()]);
    sandbox.open().narrow(&Selection::everything()).unwrap();
    sandbox.open().widen(&select("in")).unwrap();
    let moved = ("out/new", Some(&*numbers(1)), Some("in/old"));
    sandbox.trunk.land_texts(&[("in/old", None, None), moved]);
    sandbox.write("out", "a file\n");
    sandbox.commit("Add");
    sandbox.replace("in/old", "1", "first");

    assert_eq!(sandbox.open().pull().unwrap().unresolved, ["in/old".parse().unwrap()]);
    assert_eq!(sandbox.texts()["out"], "a file\n");
}

#[test]
fn a_folder_at_the_old_name_of_a_renamed_file_is_set_aside_with_that_rename() {
    let sandbox = Sandbox::new(&[("list", "old\n"), ("old", &numbers(1))]);
    sandbox.trunk.land_texts(&[("list", Some("theirs\n"), None), ("new/file", Some("x\n"), None)]);
    sandbox.write("list", "ours\n");
    sandbox.commit("Edit");
    fs::rename(sandbox.path("old"), sandbox.path("new")).unwrap();
    sandbox.write("old/inner", "work\n");
    let before = sandbox.texts();

    let unresolved = sandbox.open().pull().unwrap().unresolved;
    sandbox.open().abort_pull().unwrap();
    assert_eq!(sandbox.texts(), before);
    assert_eq!(unresolved, ["list", "new~local"].map(|path| path.parse().unwrap()));
}

#[test]
fn an_abort_leaves_no_copy_of_an_uncommitted_file_that_was_moved_aside() {
    let sandbox = Sandbox::new(&[("in/list", "old\n"), ("in/old", &numbers(1))]);
    sandbox.open().narrow(&Selection::everything()).unwrap();
    sandbox.open().widen(&vec!["in".parse().unwrap()].into()).unwrap();
    let moved = ("out/new", Some(&*format!("first\n{}", numbers(1))), Some("in/old"));
    sandbox.trunk.land_texts(&[("in/list", Some("theirs\n"), None), ("in/old", None, None), moved]);
    sandbox.write("in/list", "ours\n");
    sandbox.commit("Edit");
    fs::remove_file(sandbox.path("in/old")).unwrap();
    sandbox.write("out", "a file\n");
    let before = sandbox.texts();

    sandbox.open().pull().unwrap();
    sandbox.resolve_all();
    sandbox.open().abort_pull().unwrap();
    assert_eq!(sandbox.texts(), before);
}

/// No other place has that edit, because the pull does not store the file.
#[test]
fn an_abort_keeps_an_edit_of_an_ignored_file_that_was_moved_aside() {
    let sandbox = Sandbox::new(&[(".gitignore", "out\n")]);
    sandbox.trunk.land_texts(&[("out/new", Some("theirs\n"), None)]);
    sandbox.write("out", "before the pull\n");
    assert_eq!(sandbox.open().pull().unwrap().unresolved, ["out~local".parse().unwrap()]);
    sandbox.write("out~local", "during the pull\n");
    sandbox.open().abort_pull().unwrap();
    assert_eq!(sandbox.texts()["out"], "during the pull\n");
}

/// Land 2 changed `list` and `other`, and land 3 deleted `list`. A commit has added `text` there.
fn with_a_new_file_at_a_deleted_name(text: &str) -> Sandbox {
    let sandbox = Sandbox::new(&[("list", &numbers(1)), ("other", "good\n")]);
    let bad = format!("bad\n{}", numbers(1));
    sandbox.trunk.land_texts(&[("list", Some(&bad), None), ("other", Some("bad\n"), None)]);
    sandbox.trunk.land_texts(&[("list", None, None)]);
    sandbox.open().pull().unwrap();
    sandbox.write("list", text);
    sandbox.commit("Add");
    sandbox
}

#[test]
fn a_backout_does_not_follow_the_rename_of_another_file_that_had_the_same_name() {
    for new_name in ["moved", "other"] {
        let sandbox = with_a_new_file_at_a_deleted_name("unrelated\n");
        fs::remove_file(sandbox.path("other")).unwrap();
        sandbox.commit("Delete");
        fs::rename(sandbox.path("list"), sandbox.path(new_name)).unwrap();
        sandbox.commit("Rename");
        match sandbox.open().back_out(Seq(2), "Undo") {
            Err(Error::Unresolved(paths, _)) => {
                assert_eq!(paths, ["list".parse().unwrap(), "other".parse().unwrap()]);
            }
            other => panic!("the backout did not report the deleted files: {other:?}"),
        }
    }
}

#[test]
fn a_backout_follows_the_rename_of_a_file_that_was_deleted_and_restored() {
    let sandbox = with_a_new_file_at_a_deleted_name(&format!("bad\n{}more\n", numbers(1)));
    fs::rename(sandbox.path("list"), sandbox.path("moved")).unwrap();
    sandbox.commit("Rename");
    sandbox.open().back_out(Seq(2), "Undo").unwrap();
    assert_eq!(sandbox.texts()["moved"], format!("{}more\n", numbers(1)));
}
