//! A stack of drafts whose lower draft has been saved again.

use insta::assert_snapshot;

use super::{Kind, elsewhere, printed, transcript};
use crate::harness::Cluster;

/// d1 adds a line, d2 adds one after it, and d3 changes the line of d1. `$TOP` is the id of d2.
fn with_a_fix_at_the_bottom() -> (Cluster, &'static str) {
    let cluster = Kind::Plain.in_new_cluster("echo zero > lib");
    let script =
        "echo one >> lib; quietly draft save -m One; echo two >> lib; quietly draft save -m Two
        trunkline draft show d2 --json | grep -oE '[0-9a-f]{32}' | head -n1 > ../top-id
        quietly draft take d1; sed -i s/one/fixed/ lib; quietly draft save";
    printed(&cluster, script);
    (cluster, "TOP=$(cat ../top-id)")
}

#[test]
fn the_hints_for_a_conflict_with_the_draft_beneath_keep_both_changes() {
    let (cluster, top) = with_a_fix_at_the_bottom();
    let script = format!(
        r"{top}
        trunkline draft rebase d2
        trunkline draft take d2 > /dev/null; trunkline draft save
        trunkline draft take $TOP
        cat lib; printf 'zero\nfixed\ntwo\n' > lib
        trunkline pull; trunkline draft save
        trunkline submit; trunkline cat lib --at 2; trunkline cat lib"
    );
    assert_snapshot!(transcript(&cluster, "work", &script), @r#"
    $ TOP=$(cat ../top-id)
    $ trunkline draft rebase d2
    Error: the draft "<id>" does not merge cleanly with what now lies beneath it, in drafts or on the trunk; take it by its id into a working copy, pull, resolve the conflicts and save it again
      lib
    Hint: in a working copy, run `trunkline draft take <id>` and `trunkline pull`, resolve the conflicts that each reports, and run `trunkline draft save`
    [exit 3]
    $ trunkline draft take d2 > /dev/null; trunkline draft save
    warning: d2 needs a rebase, because d1 beneath it has been replaced; run `trunkline draft rebase`, and take the new version
    Error: admin has saved d3, which is newer than the version of that draft in your stack
    Hint: `trunkline draft diff d3` shows that version, and `trunkline draft take <id>` puts the drafts above it onto that version
    Hint: if you have unsaved work here, take the draft in another working copy, and copy your edits there
    [exit 3]
    $ trunkline draft take $TOP
    Moving 1 draft onto d3, the newest version beneath. Run `trunkline draft save` afterwards.
    Error: these files have conflicts that are not resolved in commit 2 of 2, "Two"
      lib
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    [exit 3]
    $ cat lib; printf 'zero\nfixed\ntwo\n' > lib
    zero
    <<<<<<< ours (commit 2 of 2: Two)
    one
    two
    =======
    fixed
    >>>>>>> theirs (trunk 1 and the commits beneath)
    $ trunkline pull; trunkline draft save
    At trunk 1; 0 files changed.
    Saved d3 One
    Saved d4 Two
    $ trunkline submit; trunkline cat lib --at 2; trunkline cat lib
    Landed as 3.
    zero
    fixed
    zero
    fixed
    two
    "#);
}

#[test]
fn a_restack_can_be_aborted_and_merges_distant_changes() {
    let (cluster, top) = with_a_fix_at_the_bottom();
    let script = format!(
        "{top}; code draft take $TOP; quietly pull --abort; xargs < lib
        sed -i 's/fixed/one/; 1i first' lib; quietly draft save
        code draft take $TOP; xargs < lib; code draft save; code submit; trunkline cat lib | xargs"
    );
    let merged = "first zero one two";
    assert_eq!(printed(&cluster, &script), format!("3\nzero fixed\n0\n{merged}\n0\n0\n{merged}\n"));
}

/// Takes a draft that runs `upper`, after the draft beneath it has run `lower`, and has been moved
/// onto a land that runs `landed`. Gives the exit code, the files and the lines that are no numbers.
fn restacked(upper: &str, lower: &str, landed: &str) -> String {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a; seq 30 50 > b");
    let script = format!(
        "echo 21 >> a; quietly draft save -m Lower; {upper}; quietly draft save -m Upper
        trunkline draft show d2 --json | grep -oE '[0-9a-f]{{32}}' | head -n1 > ../top-id
        quietly draft take d1; {lower}; quietly commit --amend"
    );
    printed(&cluster, &script);
    elsewhere(&cluster, landed);
    let script = "quietly pull; quietly draft save; code draft take $(cat ../top-id)
        find * -type f | LC_ALL=C sort; grep -rx '[a-z]*' * | cat";
    printed(&cluster, &format!("set +o pipefail; {script}")).replace('\n', " ")
}

#[test]
fn a_restack_follows_the_renames_beneath_it() {
    assert_eq!(
        restacked("sed -i s/^5/x/ a; sed -i s/40/y/ b", "mv a c", "mv b d"),
        "0 c d c:x d:y "
    );
    assert_eq!(restacked("rm b", "echo 22 >> a", "mv b d"), "3 a d ");
}

#[test]
fn a_restack_moves_its_own_file_out_of_the_trunks_way() {
    let files = restacked("echo ours > n", "echo 22 >> a", "mkdir n; echo 1 > n/1");
    assert_eq!(files, "3 a b n/1 n~local n~local:ours ");
    let files = restacked("mkdir n; echo ours > n/1", "echo 22 >> a", "echo 1 > n");
    assert_eq!(files, "3 a b n n~local/1 n~local/1:ours ");
}

/// The exit code of the server's rebase of the draft that `ours` makes, after the lands of `theirs`.
fn rebase_on_the_server(ours: &str, theirs: &[&str]) -> String {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a; echo 1 > other");
    printed(&cluster, &format!("{ours}; echo 2 > other; quietly draft save -m Ours"));
    theirs.iter().for_each(|commands| elsewhere(&cluster, commands));
    printed(&cluster, "code draft rebase d1")
}

#[test]
fn the_server_does_not_merge_with_a_file_that_has_left_its_name() {
    let edit = "sed -i s/20/ours/ a";
    for (ours, theirs) in [
        (edit, &["mv a b", "seq 0 20 > a"][..]),
        (edit, &["mv a b", "seq 20 > a"]),
        (edit, &["rm a", "seq 0 20 > a"]),
        ("rm a", &["mv a b"]),
        ("mv a b", &["rm a"]),
        ("mv a b", &["mv a c"]),
    ] {
        assert_eq!(rebase_on_the_server(ours, theirs), "3\n", "{ours} after {theirs:?}");
    }
}

#[test]
fn the_server_does_not_merge_across_one_change_that_renames_a_file_and_reuses_its_name() {
    let edit = "sed -i s/10/edit/ a";
    for change in ["mv a b; seq 0 20 > a", "mv a b; echo 21 >> b; seq -1 20 > a"] {
        assert_eq!(rebase_on_the_server(edit, &[change]), "3\n", "{change}");
        assert_eq!(rebase_on_the_server(change, &[edit]), "3\n", "{change}");
    }
    assert_eq!(rebase_on_the_server(edit, &["seq 0 20 > a; seq 25 > b"]), "0\n");
}

#[test]
fn the_server_judges_only_what_the_amendment_of_a_lower_draft_does_to_a_file() {
    for (amendment, expected) in [
        ("sed -i s/one/uno/ a", "0\n"),
        ("mv a c; seq 0 20 > a", "3\n"),
        ("echo 21 >> b; mv b a", "3\n"),
    ] {
        let cluster = Kind::Plain.in_new_cluster("seq 20 > a");
        let script = format!(
            "cp a b; sed -i s/^3/one/ a; quietly draft save -m Lower
            sed -i s/12/two/ a; quietly draft save -m Upper
            quietly draft take d1; {amendment}; quietly commit --amend; quietly draft save
            code draft rebase d2"
        );
        assert_eq!(printed(&cluster, &script), expected, "{amendment}");
    }
}

#[test]
fn the_server_notices_that_an_amendment_moves_a_deleted_file_over_another() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a; seq 0 20 > b");
    let script = "rm b; quietly draft save -m Lower
        sed -i s/12/two/ a; quietly draft save -m Upper
        quietly draft take d1; seq 0 20 > a; quietly commit --amend; quietly draft save
        code draft rebase d2";
    assert_eq!(printed(&cluster, script), "3\n");
}

#[test]
fn the_server_merges_the_same_move_and_a_restored_file() {
    for (ours, theirs) in [
        ("rm a", &["rm a"][..]),
        ("mv a b", &["mv a b"]),
        ("sed -i s/20/ours/ a", &["rm a", "seq 20 > a", "seq 0 20 > a"]),
    ] {
        assert_eq!(rebase_on_the_server(ours, theirs), "0\n", "{ours} after {theirs:?}");
    }
}

#[test]
fn an_edit_stays_with_the_file_that_landed_parents_have_put_under_an_old_name() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a");
    let script = "mv a b; quietly draft save -m Move; seq 0 20 > a; quietly draft save -m Reuse
        sed -i s/20/ours/ a; quietly draft save -m Edit
        (cd .. && quietly submit d2); elsewhere 'sed -i s/^0/theirs/ a'
        code draft rebase d3; code pull; grep -l ours a b";
    assert_eq!(printed(&cluster, script), "0\n0\na\n");
}
