//! No command takes over an ignored file.

use super::{Kind, printed};

const FILES: &str = "echo shared > .env; seq 20 > code";
const UNTRACK: &str = "rm .env; echo .env > .gitignore";

/// Runs `setup`, which puts an ignored file in the way. `command` must then name that `file` and change
/// nothing, and must succeed once the file has been moved away.
fn assert_refused(setup: &str, file: &str, command: &str) {
    for kind in Kind::all() {
        let script = format!(
            "set -e; {setup}
            state() {{ trunkline status --json; trunkline shelve --list; trunkline paths
                find . -name .trunkline -prune -o -type f -exec cksum {{}} + | sort; }}
            state > ../before; code {command}; grep -cx -- '- {file}' ../said; state | diff ../before -
            mv {file} ../away; code {command}"
        );
        let shown = printed(&kind.in_new_cluster(FILES), &script);
        assert_eq!(shown, "1\n1\n0\n", "{kind:?}: {setup}");
    }
}

#[test]
fn shelve_refuses_even_if_the_bytes_are_equal() {
    for text in ["shared", "secret"] {
        let setup = format!("{UNTRACK}; quietly commit -m Untrack; echo {text} > .env");
        assert_refused(&setup, ".env", "shelve");
    }
}

#[test]
fn unshelve_refuses_for_an_ignored_file_at_above_or_beneath_its_path() {
    for (shelved, ignored) in [("key", "key"), ("key/inner", "key"), ("key", "key/inner")] {
        let setup = format!(
            "write() {{ mkdir -p $(dirname $1); echo text > $1; }}; write {shelved}; quietly shelve
            elsewhere 'echo key > .gitignore'; quietly pull; write {ignored}"
        );
        assert_refused(&setup, ignored, "unshelve");
    }
}

#[test]
fn undo_refuses_to_bring_a_file_back_over_an_ignored_one() {
    let setup = format!("elsewhere '{UNTRACK}'; quietly pull; echo secret > .env");
    assert_refused(&setup, ".env", "undo");
}

#[test]
fn taking_back_a_deletion_does_not_make_an_ignored_file_count() {
    let setup = format!("{UNTRACK}; quietly commit -m Untrack; echo secret > .env");
    assert_refused(&setup, ".env", "undo");
    assert_refused(&setup, ".env", "drop");
    for kind in Kind::all() {
        let script = format!(
            "set -e; {setup}; quietly undo --to 2; cat .env~local; quietly resolve .
            quietly land -m Untrack; trunkline ls"
        );
        assert_eq!(printed(&kind.in_new_cluster(FILES), &script), "secret\n.gitignore\ncode\n");
    }
}

#[test]
fn draft_take_refuses_before_it_has_changed_the_stack_or_the_base() {
    let setup = "elsewhere 'echo key > .gitignore'; quietly pull
        echo ours >> code; quietly draft save -m Ours; elsewhere 'touch newer'
        (cd ..; quietly checkout bob --method plain; cd bob; echo example > key; quietly track key
            quietly draft save -m Theirs)
        echo secret > key";
    assert_refused(setup, "key", "draft take d2");
}

#[test]
fn draft_take_leaves_an_ignored_file_that_neither_version_has() {
    for kind in Kind::all() {
        let script = format!(
            "set -e; {UNTRACK}; quietly draft save -m Untrack; echo secret > .env
            elsewhere 'touch newer'; quietly draft rebase; quietly draft take d2
            cat .env; ls; trunkline diff"
        );
        assert_eq!(printed(&kind.in_new_cluster(FILES), &script), "secret\ncode\nnewer\n");
    }
}

#[test]
fn release_keeps_a_hidden_new_file_that_a_pull_has_moved_aside() {
    let script = "set -e; mkdir dir; echo mine > dir/a.out; elsewhere 'echo \"*.out\" > .gitignore'
        quietly pull; elsewhere 'touch dir'; code pull; quietly resolve .; quietly pull --continue
        cd ..; code release work; cat work/dir~local/a.out";
    assert_eq!(printed(&Kind::Plain.in_new_cluster(FILES), script), "3\n1\nmine\n");
}
