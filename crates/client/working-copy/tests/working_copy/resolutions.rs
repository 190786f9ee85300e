//! Which files count as the resolution of a conflict, and what becomes of the others.

use std::fs;

use trunkline_model::{Selection, Seq};
use trunkline_working_copy::{Error, MarkerPolicy};

use crate::sandbox::{Sandbox, numbers, select};

/// A commit and the trunk have changed one line of `list`, and the pull has stopped there.
fn stopped_after(later_work: impl FnOnce(&Sandbox)) -> Sandbox {
    let sandbox = Sandbox::new(&[("list", &numbers(1))]);
    sandbox.trunk.land_texts(&[("list", Some(&format!("theirs\n{}", numbers(1))), None)]);
    sandbox.write("list", &format!("ours\n{}", numbers(1)));
    sandbox.commit("Edit");
    later_work(&sandbox);
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox
}

fn rename(sandbox: &Sandbox, from: &str, to: &str) {
    fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
}

fn uncommitted(sandbox: &Sandbox) -> Vec<String> {
    let edits = sandbox.open().edits(&Selection::everything()).unwrap();
    edits.iter().map(|edit| edit.path.to_string()).collect()
}

#[track_caller]
fn assert_unclear(sandbox: &Sandbox, expected: &[&str]) {
    match sandbox.open().continue_pull() {
        Err(Error::UnclearRenames { files: paths, .. }) => {
            assert_eq!(Vec::from_iter(paths.iter().map(ToString::to_string)), expected);
        }
        other => panic!("the pull did not ask about {expected:?}: {other:?}"),
    }
}

/// Takes the unclear file away while the pull continues, as the refusal advises.
#[track_caller]
fn continue_without(sandbox: &Sandbox, path: &str) {
    assert_unclear(sandbox, &[path]);
    let text = fs::read_to_string(sandbox.path(path)).unwrap();
    fs::remove_file(sandbox.path(path)).unwrap();
    sandbox.open().continue_pull().unwrap();
    sandbox.write(path, &text);
}

/// Gives `list` its old name back while the pull continues, as the refusal advises.
#[track_caller]
fn continue_under_the_old_name(sandbox: &Sandbox, new_name: &str) {
    assert_unclear(sandbox, &[new_name]);
    rename(sandbox, new_name, "list");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(sandbox), [""; 0]);
    assert!(sandbox.texts().contains_key("list"));
}

#[test]
fn a_conflicted_file_that_is_reverted_and_then_renamed_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|_| {});
    sandbox.open().revert(&Selection::everything()).unwrap();
    rename(&sandbox, "list", "moved");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["list", "moved"]);
    assert!(sandbox.open().stack()[0].changes.is_empty());
}

#[test]
fn a_conflicted_file_that_is_renamed_to_a_path_whose_edit_waits_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|sandbox| rename(sandbox, "list", "moved"));
    sandbox.remove_markers();
    rename(&sandbox, "list", "moved");
    assert_unclear(&sandbox, &["moved"]);
    rename(&sandbox, "moved", "list");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["list", "moved"]);
    assert!(sandbox.open().stack()[0].changes[0].file.is_some(), "the commit lacks the file");
}

#[test]
fn a_file_from_before_a_pull_stays_uncommitted_although_it_is_renamed() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    rename(&sandbox, "notes", "kept");
    fs::remove_file(sandbox.path("list")).unwrap();
    continue_without(&sandbox, "kept");
    assert_eq!(uncommitted(&sandbox), ["kept"]);
}

#[test]
fn a_file_from_an_earlier_stop_stays_uncommitted_although_it_is_renamed() {
    let sandbox = stopped_after(|sandbox| {
        sandbox.replace("list", "ours", "ours again");
        sandbox.commit("Edit again");
    });
    sandbox.write("list", &format!("both\n{}", numbers(1)));
    sandbox.write("notes", &format!("both\nours again\n{}private\n", numbers(1)));
    assert!(matches!(sandbox.open().continue_pull(), Err(Error::Unresolved(..))));
    rename(&sandbox, "notes", "kept");
    fs::remove_file(sandbox.path("list")).unwrap();
    continue_without(&sandbox, "kept");
    assert_eq!(uncommitted(&sandbox), ["kept"]);
}

#[test]
fn a_file_from_before_a_pull_stays_uncommitted_although_it_is_edited() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    sandbox.replace("notes", "private", "secret");
    fs::remove_file(sandbox.path("list")).unwrap();
    continue_without(&sandbox, "notes");
    assert_eq!(uncommitted(&sandbox), ["notes"]);
}

#[test]
fn a_file_from_before_a_pull_stays_uncommitted_although_it_is_renamed_and_edited() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    rename(&sandbox, "notes", "kept");
    sandbox.replace("kept", "private", "secret");
    fs::remove_file(sandbox.path("list")).unwrap();
    continue_without(&sandbox, "kept");
    assert_eq!(uncommitted(&sandbox), ["kept"]);
}

#[test]
fn a_file_from_before_a_pull_stays_uncommitted_although_the_conflicted_file_takes_its_name() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    sandbox.write("list", &format!("both\n{}", numbers(1)));
    rename(&sandbox, "notes", "kept");
    rename(&sandbox, "list", "notes");
    assert_unclear(&sandbox, &["kept", "notes"]);
    rename(&sandbox, "notes", "list");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["kept"]);
}

#[test]
fn an_edited_file_from_before_a_pull_stays_uncommitted_although_it_has_a_backup() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    sandbox.write("notes.bak", &notes);
    sandbox.replace("notes", "private", "secret");
    fs::remove_file(sandbox.path("list")).unwrap();
    assert_unclear(&sandbox, &["notes", "notes.bak"]);
}

#[test]
fn a_backup_of_a_file_from_before_a_pull_stays_uncommitted() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    sandbox.write("notes.bak", &notes);
    fs::remove_file(sandbox.path("list")).unwrap();
    assert_unclear(&sandbox, &["notes", "notes.bak"]);
}

#[test]
fn a_conflicted_file_that_is_moved_over_a_similar_file_is_not_committed_as_deleted() {
    let attempt = format!("an older attempt\n{}", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("moved", &attempt));
    sandbox.remove_markers();
    rename(&sandbox, "list", "moved");
    continue_under_the_old_name(&sandbox, "moved");
}

#[test]
fn a_conflicted_file_that_is_moved_over_an_equal_file_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|sandbox| sandbox.write("moved", &sandbox.texts()["list"]));
    sandbox.write("list", &sandbox.texts()["moved"]);
    rename(&sandbox, "list", "moved");
    continue_under_the_old_name(&sandbox, "moved");
}

#[test]
fn a_conflicted_file_that_is_renamed_with_only_one_short_side_is_not_committed_as_deleted() {
    for (ours, theirs, kept) in
        [("ours\n", &*numbers(1), "ours\n"), (&*numbers(1), "theirs\n", "theirs\n")]
    {
        let sandbox = Sandbox::new(&[("list", "first\n")]);
        sandbox.trunk.land_texts(&[("list", Some(theirs), None)]);
        sandbox.write("list", ours);
        sandbox.commit("Edit");
        assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
        sandbox.write("list", kept);
        rename(&sandbox, "list", "moved");
        continue_under_the_old_name(&sandbox, "moved");
    }
}

#[test]
fn a_conflicted_file_that_is_renamed_among_many_new_files_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|_| {});
    sandbox.remove_markers();
    rename(&sandbox, "list", "moved");
    (0..250).for_each(|number| sandbox.write(&format!("logs/{number}"), "started\n"));
    let mut files = Vec::from_iter((0..250).map(|number| format!("logs/{number}")));
    files.sort();
    assert_unclear(&sandbox, &Vec::from_iter(files.iter().map(String::as_str).chain(["moved"])));
}

#[test]
fn a_copy_of_a_renamed_conflicted_file_is_not_taken_for_its_new_name() {
    let sandbox = stopped_after(|_| {});
    sandbox.remove_markers();
    sandbox.write("copy", &sandbox.texts()["list"]);
    sandbox.replace("list", "9", "nine");
    rename(&sandbox, "list", "moved");
    assert_unclear(&sandbox, &["copy", "moved"]);
}

#[test]
fn a_file_from_before_a_pull_stays_uncommitted_although_a_folder_takes_its_name() {
    let notes = format!("theirs\nours\n{}private\n", numbers(1));
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", &notes));
    fs::remove_file(sandbox.path("notes")).unwrap();
    sandbox.write("notes/kept", &notes);
    fs::remove_file(sandbox.path("list")).unwrap();
    continue_without(&sandbox, "notes/kept");
    assert_eq!(uncommitted(&sandbox), ["notes/kept"]);
}

#[test]
fn a_conflicted_file_is_deleted_beside_an_unrelated_file_only_by_name() {
    let sandbox = stopped_after(|sandbox| sandbox.write("notes", "private\n"));
    fs::remove_file(sandbox.path("list")).unwrap();
    sandbox.resolve_all();
    assert_unclear(&sandbox, &["notes"]);
    sandbox.open().resolve(&select("list"), MarkerPolicy::Refuse).unwrap();
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["notes"]);
}

#[test]
fn a_conflicted_file_that_is_only_moved_goes_into_its_commit_under_the_new_name() {
    let sandbox = Sandbox::new(&[("other", "text\n")]);
    sandbox.trunk.land_texts(&[("name/inner", Some("theirs\n"), None)]);
    for text in ["first\n", "second\n"] {
        sandbox.write("name", text);
        sandbox.commit(text);
    }
    sandbox.open().pull().unwrap();
    rename(&sandbox, "name~local", "ours");
    sandbox.open().land(None).unwrap();
    let landed = [3, 4].map(|seq| sandbox.trunk.texts_at(Seq(seq))["ours"].clone());
    assert_eq!(landed, ["first\n", "second\n"]);
}

#[test]
fn a_conflicted_file_that_is_moved_over_a_file_from_an_earlier_stop_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|sandbox| {
        sandbox.replace("list", "ours", "ours again");
        sandbox.commit("Edit again");
    });
    sandbox.write("list", &format!("both\n{}", numbers(1)));
    sandbox.write("moved", "scratch\n");
    assert!(matches!(sandbox.open().continue_pull(), Err(Error::Unresolved(..))));
    sandbox.remove_markers();
    rename(&sandbox, "list", "moved");
    assert_unclear(&sandbox, &["moved"]);
}

#[test]
fn a_conflicted_file_that_is_moved_over_an_unrelated_file_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|sandbox| sandbox.write("moved", "scratch\n"));
    sandbox.remove_markers();
    rename(&sandbox, "list", "moved");
    continue_under_the_old_name(&sandbox, "moved");
}

#[test]
fn a_conflicted_file_that_is_restored_from_a_copy_and_renamed_is_not_committed_as_deleted() {
    let sandbox = stopped_after(|sandbox| sandbox.write("copy", &sandbox.texts()["list"]));
    rename(&sandbox, "copy", "list");
    rename(&sandbox, "list", "moved");
    continue_under_the_old_name(&sandbox, "moved");
}

#[test]
fn a_conflicted_file_that_is_resolved_as_deleted_obeys_the_rules_again() {
    let sandbox = Sandbox::new(&[("secret", "sample\n")]);
    sandbox.trunk.land_texts(&[(".gitignore", Some("secret\n"), None), ("secret", None, None)]);
    sandbox.write("secret", "another sample\n");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    fs::remove_file(sandbox.path("secret")).unwrap();
    sandbox.resolve_all();
    sandbox.write("secret", "password\n");
    assert_eq!(uncommitted(&sandbox), [""; 0]);
}

#[test]
fn a_file_made_during_a_stop_is_noted_if_a_waiting_commit_hides_it() {
    let sandbox = Sandbox::new(&[(".gitignore", "old\n")]);
    sandbox.trunk.land_texts(&[(".gitignore", Some("theirs\n"), None)]);
    for rules in ["ours\n", "notes\nours\n"] {
        sandbox.write(".gitignore", rules);
        sandbox.commit("Ignore");
    }
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox.write("notes", "dear\n");
    sandbox.write("other", "stays listed\n");
    sandbox.resolve_all();
    sandbox.open().continue_pull().unwrap();
    let hidden = sandbox.open().newly_ignored().unwrap();
    assert_eq!(Vec::from_iter(hidden.iter().map(ToString::to_string)), ["notes"]);
}

/// A commit and the trunk have each replaced the only line of `list`, and the pull has stopped there.
fn stopped_at_a_short_file(ours: Option<&str>) -> Sandbox {
    let sandbox = Sandbox::new(&[("list", "first\n"), ("tracked", "tracked\n")]);
    sandbox.trunk.land_texts(&[("list", Some("theirs\n"), None)]);
    match ours {
        Some(text) => sandbox.write("list", text),
        None => fs::remove_file(sandbox.path("list")).unwrap(),
    }
    sandbox.commit("Change");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox
}

#[test]
fn a_conflicted_file_that_is_rewritten_and_renamed_is_not_committed_as_deleted() {
    let sandbox = stopped_at_a_short_file(Some("ours\n"));
    sandbox.write("list", "both\n");
    rename(&sandbox, "list", "moved");
    continue_under_the_old_name(&sandbox, "moved");
}

#[test]
fn a_conflicted_file_that_is_moved_over_a_tracked_file_is_not_committed_as_deleted() {
    let sandbox = stopped_at_a_short_file(Some("ours\n"));
    sandbox.write("list", "ours\n");
    rename(&sandbox, "list", "tracked");
    assert_unclear(&sandbox, &["tracked"]);
    rename(&sandbox, "tracked", "list");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["tracked"]);
}

#[test]
fn a_conflicted_file_may_be_deleted_once_the_files_written_since_are_out_of_the_way() {
    let sandbox = stopped_at_a_short_file(Some("ours\n"));
    fs::remove_file(sandbox.path("list")).unwrap();
    sandbox.write("tracked", "edited\n");
    continue_without(&sandbox, "tracked");
    let seq = sandbox.open().land(None).unwrap().seq;
    let landed = sandbox.trunk.texts_at(seq);
    assert_eq!(Vec::from_iter(landed), [("tracked".to_owned(), "tracked\n".to_owned())]);
}

#[test]
fn a_commit_keeps_its_own_deletion_although_other_files_are_written_during_the_stop() {
    let sandbox = stopped_at_a_short_file(None);
    fs::remove_file(sandbox.path("list")).unwrap();
    sandbox.write("tracked", "tracked\ntheirs\n");
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["tracked"]);
}

/// A commit has edited `list`, the trunk has deleted it, and the pull has stopped there.
fn stopped_at_a_deletion_by_the_trunk() -> Sandbox {
    let sandbox = Sandbox::new(&[("list", "first\n"), ("tracked", "tracked\n")]);
    sandbox.trunk.land_texts(&[("list", None, None)]);
    sandbox.write("list", "ours\n");
    sandbox.commit("Change");
    assert_eq!(sandbox.open().pull().unwrap().unresolved.len(), 1);
    sandbox
}

#[test]
fn a_moved_file_that_the_trunk_has_deleted_is_not_left_out_of_its_commit() {
    for name in ["tracked", "new"] {
        let sandbox = stopped_at_a_deletion_by_the_trunk();
        sandbox.write("list", "rewritten\n");
        rename(&sandbox, "list", name);
        sandbox.resolve_all();
        assert_unclear(&sandbox, &[name]);
        rename(&sandbox, name, "list");
        sandbox.open().continue_pull().unwrap();
        assert!(!uncommitted(&sandbox).contains(&"list".to_owned()));
    }
}

#[test]
fn revert_confirms_a_deletion_by_the_trunk_although_other_files_are_written_during_the_stop() {
    let sandbox = stopped_at_a_deletion_by_the_trunk();
    fs::remove_file(sandbox.path("list")).unwrap();
    sandbox.write("tracked", "edited\n");
    sandbox.resolve_all();
    assert_unclear(&sandbox, &["tracked"]);
    sandbox.open().revert(&Selection::from_iter(["list".parse().unwrap()])).unwrap();
    sandbox.open().continue_pull().unwrap();
    assert_eq!(uncommitted(&sandbox), ["tracked"]);
}
