//! Pulls that stop at a commit, and are continued or aborted.

use insta::assert_snapshot;

use super::in_every_kind;

const FILES: &str = "mkdir lib; seq 9 > list; seq 11 19 > lib/other; seq 21 29 > third";

#[test]
fn every_commit_keeps_its_message_and_its_edits() {
    assert_snapshot!(in_every_kind(FILES, r"
        for n in 1 5 9; do sed -i s/$n/ours$n/ list; touch new$n; trunkline commit -m Edit$n; done
        sed -i s/7/seven/ list; echo unrelated > note
        elsewhere 'sed -i s/1/theirs/ list' 'Their edit'
        trunkline pull
        cat list | xargs; ls; trunkline status; trunkline show -p | tail -3
        sed -i '/^[<=>]/d' list; trunkline land
        for n in 3 4 5; do trunkline show $n | tail -n+6 | xargs; trunkline cat list --at $n | xargs; done
        xargs < list; trunkline status
    "), @r#"
    $ for n in 1 5 9; do sed -i s/$n/ours$n/ list; touch new$n; trunkline commit -m Edit$n; done
    Committed <id> Edit1 (2 files).
    Committed <id> Edit5 (2 files).
    Committed <id> Edit9 (2 files).
    $ sed -i s/7/seven/ list; echo unrelated > note
    $ elsewhere 'sed -i s/1/theirs/ list' 'Their edit'
    $ trunkline pull
    Error: moved to trunk 2, but these files did not merge in commit 1 of 3, "Edit1"
      list
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    Hint: your uncommitted edits to 1 file are set aside until then
    [exit 3]
    $ cat list | xargs; ls; trunkline status; trunkline show -p | tail -3
    <<<<<<< ours (commit 1 of 3: Edit1) ours1 ======= theirs >>>>>>> theirs (land 2 by admin: Their edit) 2 3 4 5 6 7 8 9
    lib
    list
    new1
    new5
    new9
    note
    third
    Based on trunk 2.
    Local commits, oldest first:
      <id> Edit1 (1 file)
      <id> Edit5 (1 file)
      <id> Edit9 (1 file)
    Not committed:
      added    note
    Conflicts to resolve:
      list: edit it until the markers are gone
    Not committed, and set aside until the pull is finished:
      list
    A pull has stopped at commit 1 of 3, "Edit1". Run `trunkline pull --continue` or `--abort`.

    diff --git a/new9 b/new9
    new file mode 100644
    $ sed -i '/^[<=>]/d' list; trunkline land
    Landed 3 commits as 3 to 5.
    $ for n in 3 4 5; do trunkline show $n | tail -n+6 | xargs; trunkline cat list --at $n | xargs; done
    Edit1 written list written new1
    ours1 theirs 2 3 4 5 6 7 8 9
    Edit5 written list written new5
    ours1 theirs 2 3 4 ours5 6 7 8 9
    Edit9 written list written new9
    ours1 theirs 2 3 4 ours5 6 7 8 ours9
    $ xargs < list; trunkline status
    ours1 theirs 2 3 4 ours5 6 seven 8 ours9
    Based on trunk 5.
    Not committed:
      modified list
      added    note
    "#);
}

#[test]
fn the_conflicts_of_one_file_come_in_turn() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/1/first/ list; trunkline commit -m First; mv list moved; sed -i s/9/second/ moved
        trunkline commit -m Second; sed -i s/5/uncommitted/ moved
        for n in 1 5 9; do elsewhere sed\ -i\ s/^$n/theirs$n/\ list Theirs$n; done
        trunkline pull 2>&1 | grep Error
        sed -i '/^[<=>]/d' list; echo fix > fix; trunkline commit --amend; trunkline status | tail -1
        trunkline pull --continue 2>&1 | grep Error; grep '^[<>]' moved
        sed -i '/^[<=>]/d' moved; trunkline land 2>&1 | grep Error; grep '^[<>]' moved
        sed -i '/^[<=>]/d' moved; trunkline pull --continue; trunkline land -m Third
        trunkline cat list --at 5 | xargs; trunkline cat moved --at 6 | xargs; trunkline cat moved | xargs
        for n in 5 6 7; do trunkline show $n | tail -n+6 | xargs; done
    "), @r#"
    $ sed -i s/1/first/ list; trunkline commit -m First; mv list moved; sed -i s/9/second/ moved
    Committed <id> First (1 file).
    $ trunkline commit -m Second; sed -i s/5/uncommitted/ moved
    Committed <id> Second (2 files).
    $ for n in 1 5 9; do elsewhere sed\ -i\ s/^$n/theirs$n/\ list Theirs$n; done
    $ trunkline pull 2>&1 | grep Error
    Error: moved to trunk 4, but these files did not merge in commit 1 of 2, "First"
    [exit 3]
    $ sed -i '/^[<=>]/d' list; echo fix > fix; trunkline commit --amend; trunkline status | tail -1
    Amended <id> First (2 files).
    A pull has stopped at commit 2 of 2, "Second". Run `trunkline pull --continue` or `--abort`.
    $ trunkline pull --continue 2>&1 | grep Error; grep '^[<>]' moved
    Error: these files have conflicts that are not resolved in commit 2 of 2, "Second"
    <<<<<<< ours (commit 2 of 2: Second)
    >>>>>>> theirs (land 4 by admin: Theirs9; also land 3, 2)
    $ sed -i '/^[<=>]/d' moved; trunkline land 2>&1 | grep Error; grep '^[<>]' moved
    Error: these files have conflicts that are not resolved
    <<<<<<< ours (not committed)
    >>>>>>> theirs (land 4 by admin: Theirs9; also land 3, 2)
    $ sed -i '/^[<=>]/d' moved; trunkline pull --continue; trunkline land -m Third
    At trunk 4; the pull is finished.
    Landed 3 commits as 5 to 7.
    $ trunkline cat list --at 5 | xargs; trunkline cat moved --at 6 | xargs; trunkline cat moved | xargs
    first theirs1 2 3 4 theirs5 6 7 8 theirs9
    first theirs1 2 3 4 theirs5 6 7 8 second theirs9
    first theirs1 2 3 4 uncommitted theirs5 6 7 8 second theirs9
    $ for n in 5 6 7; do trunkline show $n | tail -n+6 | xargs; done
    First written fix written list
    Second renamed list -> moved
    Third written moved
    "#);
}

#[test]
fn an_abort_brings_back_all_that_was_there() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/1/first/ list; trunkline commit -m First; sed -i s/9/second/ list; trunkline commit -m Second
        sed -i s/5/uncommitted/ list; rm third; echo ours | tee lib/new > note
        shown() { grep -r . * | sort; trunkline status; trunkline diff --stack; }; shown > ../before
        elsewhere 'sed -i s/[19]/theirs/ list; rm -r lib; echo flat > lib; echo more >> third; echo new > new'
        trunkline pull 2>&1 | grep Error; sed -i '/^[<=>]/d' list third; rm -r lib~local; trunkline resolve lib~local/new; trunkline commit --amend
        echo precious >> list; trunkline pull --abort; shown | diff - ../before
        grep -rIl precious .; trunkline pull --abort
    "), @r#"
    $ sed -i s/1/first/ list; trunkline commit -m First; sed -i s/9/second/ list; trunkline commit -m Second
    Committed <id> First (1 file).
    Committed <id> Second (1 file).
    $ sed -i s/5/uncommitted/ list; rm third; echo ours | tee lib/new > note
    $ shown() { grep -r . * | sort; trunkline status; trunkline diff --stack; }; shown > ../before
    $ elsewhere 'sed -i s/[19]/theirs/ list; rm -r lib; echo flat > lib; echo more >> third; echo new > new'
    New files in this commit:
      lib
      new
    Deleted files in this commit:
      lib/other
    $ trunkline pull 2>&1 | grep Error; sed -i '/^[<=>]/d' list third; rm -r lib~local; trunkline resolve lib~local/new; trunkline commit --amend
    Error: moved to trunk 2, but these files did not merge in commit 1 of 2, "First"
    Resolved 1 conflict.
    Amended <id> First (1 file).
    $ echo precious >> list; trunkline pull --abort; shown | diff - ../before
    Versions that have left your commits are kept in .trunkline/displaced/1.
    At trunk 1; the pull is aborted.
    Versions that have left your commits are kept in .trunkline/displaced/1.
    $ grep -rIl precious .; trunkline pull --abort
    ./.trunkline/displaced/1/aborted-2/list
    Error: no pull is waiting for conflicts to be resolved
    Hint: `trunkline status` shows the state of the working copy
    [exit 1]
    "#);
}

#[test]
fn an_abort_undoes_the_merges_of_uncommitted_edits() {
    assert_snapshot!(in_every_kind("mkdir lib; seq 9 | tee clean same lib/other > list; echo '*.o' > .gitignore", r"
        sed -i s/1/ours/ list clean; echo equal > same; echo ours | tee lib/new lib/built.o > thing
        shown() { grep -r . * | sort; trunkline diff; }; shown > ../before
        elsewhere 'sed -i s/1/theirs/ list; sed -i s/9/nine/ clean; echo equal > same; rm -r lib; touch lib; mkdir thing; touch thing/in'
        trunkline pull 2>&1 | grep -v Hint
        trunkline pull --abort 2> /dev/null; shown | diff - ../before
    "), @"
    $ sed -i s/1/ours/ list clean; echo equal > same; echo ours | tee lib/new lib/built.o > thing
    $ shown() { grep -r . * | sort; trunkline diff; }; shown > ../before
    $ elsewhere 'sed -i s/1/theirs/ list; sed -i s/9/nine/ clean; echo equal > same; rm -r lib; touch lib; mkdir thing; touch thing/in'
    New files in this commit:
      lib
      thing/in
    Deleted files in this commit:
      lib/other
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge
      lib~local/new
      list
      thing~local
    [exit 3]
    $ trunkline pull --abort 2> /dev/null; shown | diff - ../before
    At trunk 1; the pull is aborted.
    ");
}

#[test]
fn a_rename_conflicts_with_a_deletion_on_either_side() {
    assert_snapshot!(in_every_kind(FILES, r"
        mv list renamed; rm third; trunkline commit -m Ours; mv lib/other uncommitted
        elsewhere 'rm list lib/other; mv third theirs' Tidy
        trunkline pull 2>&1 | grep -v Hint; grep '^[<>]' renamed theirs
        rm renamed theirs; trunkline pull --continue 2>&1 | grep -v Hint
        sed -i '/^[<=>]/d' uncommitted; trunkline land -m Kept; trunkline ls
    "), @r#"
    $ mv list renamed; rm third; trunkline commit -m Ours; mv lib/other uncommitted
    Committed <id> Ours (3 files).
    $ elsewhere 'rm list lib/other; mv third theirs' Tidy
    Deleted files in this commit:
      lib/other
      list
    $ trunkline pull 2>&1 | grep -v Hint; grep '^[<>]' renamed theirs
    Followed third to theirs.
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      renamed
      theirs
      uncommitted
    renamed:<<<<<<< ours (commit 1 of 1: Ours)
    renamed:>>>>>>> theirs (list deleted in land 2 by admin: Tidy)
    theirs:<<<<<<< ours (commit 1 of 1: Ours)
    theirs:>>>>>>> theirs (land 2 by admin: Tidy)
    $ rm renamed theirs; trunkline pull --continue 2>&1 | grep -v Hint
    Error: these files have conflicts that are not resolved
      uncommitted
    [exit 3]
    $ sed -i '/^[<=>]/d' uncommitted; trunkline land -m Kept; trunkline ls
    New files in this commit:
      uncommitted
    Landed 2 commits as 3 to 4.
    uncommitted
    "#);
}

#[test]
fn later_commits_follow_a_file_that_was_moved_out_of_the_way() {
    assert_snapshot!(in_every_kind(FILES, r"
        seq 5 > thing; trunkline commit -m Add; echo 6 >> thing; chmod +x thing; trunkline commit -m Extend
        elsewhere 'mkdir thing; touch thing/in'
        trunkline pull 2>&1 | grep -v Hint
        mv thing~local thing/ours; trunkline land
        for n in 3 4; do trunkline cat thing/ours --at $n | xargs; done; test -x thing/ours
    "), @r#"
    $ seq 5 > thing; trunkline commit -m Add; echo 6 >> thing; chmod +x thing; trunkline commit -m Extend
    Committed <id> Add (1 file).
    Committed <id> Extend (1 file).
    $ elsewhere 'mkdir thing; touch thing/in'
    New files in this commit:
      thing/in
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 2, "Add"
      thing~local
    [exit 3]
    $ mv thing~local thing/ours; trunkline land
    Landed 2 commits as 3 to 4.
    $ for n in 3 4; do trunkline cat thing/ours --at $n | xargs; done; test -x thing/ours
    1 2 3 4 5
    1 2 3 4 5 6
    "#);
}

#[test]
fn modes_merge_unless_both_sides_chose_one() {
    assert_snapshot!(in_every_kind(FILES, r"
        mv list moved; chmod +x third lib/other; echo same > both; trunkline commit -m Ours
        elsewhere 'chmod +x list; echo more >> third; rm lib/other; echo same > both; chmod +x both'
        trunkline pull 2>&1 | grep -v Hint
        find * -type f -perm -100 | sort
    "), @r#"
    $ mv list moved; chmod +x third lib/other; echo same > both; trunkline commit -m Ours
    Committed <id> Ours (5 files).
    $ elsewhere 'chmod +x list; echo more >> third; rm lib/other; echo same > both; chmod +x both'
    New files in this commit:
      both
    Deleted files in this commit:
      lib/other
    $ trunkline pull 2>&1 | grep -v Hint
    Followed list to moved.
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      both
      lib/other
    [exit 3]
    $ find * -type f -perm -100 | sort
    lib/other
    moved
    third
    "#);
}
