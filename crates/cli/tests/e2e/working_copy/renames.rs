//! Merges of files that one side, or both, have renamed.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, printed, transcript};
use crate::harness::Cluster;

const FILES: &str = "mkdir old; seq 9 > old/a; seq 11 19 > old/b; seq 21 29 > c";

#[test]
fn our_edits_follow_the_trunks_renames() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/1/one/ old/a; sed -i s/25/ours/ c; trunkline commit -m Ours; sed -i s/3/three/ old/a old/b
        elsewhere 'mv old between; mv c d'; elsewhere 'mv between new; sed -i s/9/nine/ new/a; sed -i s/25/theirs/ d'
        trunkline pull 2>&1 | grep -v Hint
        find * -type f | sort | while read file; do echo $file: $(cat $file); done
        sed -i '/^[<=>]/d' d; trunkline land; trunkline cat new/a | xargs; trunkline status
    "), @r#"
    $ sed -i s/1/one/ old/a; sed -i s/25/ours/ c; trunkline commit -m Ours; sed -i s/3/three/ old/a old/b
    Committed <id> Ours (2 files).
    $ elsewhere 'mv old between; mv c d'; elsewhere 'mv between new; sed -i s/9/nine/ new/a; sed -i s/25/theirs/ d'
    $ trunkline pull 2>&1 | grep -v Hint
    Followed c to d.
    Followed old/a to new/a.
    Followed old/b to new/b.
    Error: moved to trunk 3, but these files did not merge in commit 1 of 1, "Ours"
      d
    [exit 3]
    $ find * -type f | sort | while read file; do echo $file: $(cat $file); done
    d: 21 22 23 24 <<<<<<< ours (commit 1 of 1: Ours) ours ======= theirs >>>>>>> theirs (land 3 by admin: Elsewhere; also land 2) 26 27 28 29
    new/a: one 2 three 4 5 6 7 8 nine
    new/b: 11 12 1three 14 15 16 17 18 19
    $ sed -i '/^[<=>]/d' d; trunkline land; trunkline cat new/a | xargs; trunkline status
    Landed as 4.
    one 2 3 4 5 6 7 8 nine
    Based on trunk 4.
    Not committed:
      modified new/a
      modified new/b
    "#);
}

#[test]
fn our_deletion_lands_after_it_has_followed_a_file_into_an_untouched_folder() {
    let script = r"
        rm link; elsewhere 'mv link old/link'; trunkline pull >/dev/null 2>&1; trunkline resolve old/link
        trunkline pull --continue; trunkline status; trunkline land -m Delete; trunkline ls old
    ";
    let said = in_every_kind(&format!("{FILES}; ln -s c link"), script);
    let landed = "  deleted  old/link\nDeleted files in this commit:\n  old/link\nLanded as 3.\n";
    assert!(said.contains(landed), "{said}");
}

#[test]
fn the_trunks_edits_follow_our_renames() {
    assert_snapshot!(in_every_kind(FILES, r"
        mv old between; mv c d; sed -i s/25/ours/ d; trunkline commit -m First
        mv between/a e; sed -i s/1/one/ e; echo new > c; trunkline commit -m Second; mv between/b f
        elsewhere 'sed -i s/9/nine/ old/*; sed -i s/25/theirs/ c'
        trunkline pull 2>&1 | grep -v Hint
        find * -type f | sort | while read file; do echo $file: $(cat $file); done
        sed -i '/^[<=>]/d' d; trunkline land -m Third; trunkline cat between/a --at 3 | xargs
        trunkline show 3 | grep renamed; trunkline log e
    "), @r#"
    $ mv old between; mv c d; sed -i s/25/ours/ d; trunkline commit -m First
    Committed <id> First (6 files).
    $ mv between/a e; sed -i s/1/one/ e; echo new > c; trunkline commit -m Second; mv between/b f
    Committed <id> Second (3 files).
    $ elsewhere 'sed -i s/9/nine/ old/*; sed -i s/25/theirs/ c'
    $ trunkline pull 2>&1 | grep -v Hint
    Followed c to d.
    Followed old/a to e.
    Followed old/b to f.
    Error: moved to trunk 2, but these files did not merge in commit 1 of 2, "First"
      d
    [exit 3]
    $ find * -type f | sort | while read file; do echo $file: $(cat $file); done
    c: new
    d: 21 22 23 24 <<<<<<< ours (commit 1 of 2: First) ours ======= theirs >>>>>>> theirs (land 2 by admin: Elsewhere) 26 27 28 29
    e: one 2 3 4 5 6 7 8 nine
    f: 11 12 13 14 15 16 17 18 1nine
    $ sed -i '/^[<=>]/d' d; trunkline land -m Third; trunkline cat between/a --at 3 | xargs
    Landed 3 commits as 3 to 5.
    1 2 3 4 5 6 7 8 nine
    $ trunkline show 3 | grep renamed; trunkline log e
    renamed old/a -> between/a
    renamed old/b -> between/b
    renamed c -> d
    4  <date>  admin  Second
    3  <date>  admin  First
    2  <date>  admin  Elsewhere
    1  <date>  admin  Elsewhere
    "#);
}

#[test]
fn both_rename_a_file() {
    assert_snapshot!(in_every_kind(FILES, r"
        mv old/a same; sed -i s/1/one/ same; mv c ours; trunkline commit -m Ours
        elsewhere 'mv old/a same; sed -i s/9/nine/ same; mv c theirs'
        trunkline pull 2>&1 | grep -v Hint
        xargs < same; ls
    "), @r#"
    $ mv old/a same; sed -i s/1/one/ same; mv c ours; trunkline commit -m Ours
    Committed <id> Ours (4 files).
    $ elsewhere 'mv old/a same; sed -i s/9/nine/ same; mv c theirs'
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      ours
    [exit 3]
    $ xargs < same; ls
    one 2 3 4 5 6 7 8 nine
    old
    ours
    same
    theirs
    "#);
}

#[test]
fn an_edit_follows_its_file_out_of_a_checkouts_paths() {
    let cluster = Cluster::small();
    elsewhere(&cluster, FILES);
    cluster.run("checkout work old").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        sed -i s/1/one/ old/a; elsewhere 'mv old new'
        trunkline pull; trunkline paths; trunkline status; find * -type f
    "), @"
    $ sed -i s/1/one/ old/a; elsewhere 'mv old new'
    $ trunkline pull; trunkline paths; trunkline status; find * -type f
    Followed old/a to new/a.
    At trunk 2; 2 files changed.
    new/a
    old
    Based on trunk 2.
    Not committed:
      modified new/a
    new/a
    ");
}

#[test]
fn a_pull_names_the_rename_that_it_followed_although_the_old_name_was_used_again() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a");
    let script = "set -e; mv a b; quietly commit -m Move; seq 50 70 > a; quietly commit -m Another
        mv a c; quietly commit -m Again; elsewhere 'echo theirs >> a'
        quietly pull; grep Followed ../said; grep theirs b c";
    assert_eq!(printed(&cluster, script), "Followed a to b.\nb:theirs\n");
}

#[test]
fn no_commit_edits_another_file_that_has_taken_the_name() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a; echo b > b");
    let script = "set -e; sed -i s/^5$/one/ a; quietly commit -m One; cp a ../one
        sed -i s/^15$/two/ a; quietly commit -m Two; cp a ../two
        elsewhere 'rm a'; elsewhere 'seq 0 20 > a'
        code pull; quietly revert a; code pull --continue; quietly pull --abort
        code pull; cp ../one a; code pull --continue; cmp a ../two";
    assert_eq!(printed(&cluster, script), "3\n3\n3\n0\n");
}

#[test]
fn undo_keeps_an_edit_out_of_a_file_that_was_renamed_with_a_change() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > a");
    let script = "set -e; elsewhere 'mv a b; echo moved >> b'; elsewhere 'seq 0 20 > a'
        quietly pull; sed -i s/15/mine/ a; quietly undo
        grep -c '^<<<<<<<' a; code land --pull -m Mine";
    assert_eq!(printed(&cluster, script), "1\n3\n");
    assert!(!cluster.run("cat b").ok().contains("mine"));
}
