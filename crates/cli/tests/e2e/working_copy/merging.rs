//! Refused lands, and what `pull` makes of work on the same paths.

use insta::assert_snapshot;

use super::in_every_kind;

const FILES: &str = "mkdir lib; seq 9 > list; seq 9 > lib/other; printf 'a\\0' > binary";

#[test]
fn a_refused_land_merges_cleanly_commit_by_commit() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/1/one/ list; trunkline commit -m One
        sed -i s/3/three/ list; chmod +x lib/other; trunkline commit -m Three
        sed -i s/5/five/ list
        elsewhere 'sed -i s/9/nine/ list lib/other'
        trunkline land
        trunkline pull
        trunkline land
        for n in 3 4; do trunkline cat list --at $n | xargs; done; xargs < list
        trunkline status; test -x lib/other && tail -1 lib/other
    "), @"
    $ sed -i s/1/one/ list; trunkline commit -m One
    Committed <id> One (1 file).
    $ sed -i s/3/three/ list; chmod +x lib/other; trunkline commit -m Three
    Committed <id> Three (2 files).
    $ sed -i s/5/five/ list
    $ elsewhere 'sed -i s/9/nine/ list lib/other'
    $ trunkline land
    Error: lands after the base touched the same paths; pull, then land again
      lib/other (touched by 2)
      list (touched by 2)
    [exit 3]
    $ trunkline pull
    At trunk 2; 2 files changed.
    $ trunkline land
    Landed 2 commits as 3 to 4.
    $ for n in 3 4; do trunkline cat list --at $n | xargs; done; xargs < list
    one 2 3 4 5 6 7 8 nine
    one 2 three 4 5 6 7 8 nine
    one 2 three 4 five 6 7 8 nine
    $ trunkline status; test -x lib/other && tail -1 lib/other
    Based on trunk 4.
    Not committed:
      modified list
    nine
    ");
}

#[test]
fn markers_stop_everything_until_they_are_gone() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/5/ours/ list; echo new > new
        elsewhere 'sed -i s/5/theirs/ list'
        trunkline land -m Ours --json
        trunkline pull
        xargs < list
        trunkline land --json | cut -d, -f1; trunkline land -m Again > /dev/null 2>&1; echo $?
        trunkline commit -m Again > /dev/null 2>&1
        trunkline pull > /dev/null 2>&1
        sed -i '/^[<=>]/d' list; trunkline land -m Resolved
        trunkline cat list | xargs; trunkline show 3
    "), @r#"
    $ sed -i s/5/ours/ list; echo new > new
    $ elsewhere 'sed -i s/5/theirs/ list'
    $ trunkline land -m Ours --json
    New files in this commit:
      new
    {"error":"conflict","message":"lands after the base touched the same paths; pull, then land again","paths":["list"],"retryable":false,"touched_by":[2]}
    [exit 3]
    $ trunkline pull
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      list
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    [exit 3]
    $ xargs < list
    1 2 3 4 <<<<<<< ours (commit 1 of 1: Ours) ours ======= theirs >>>>>>> theirs (land 2 by admin: Elsewhere) 6 7 8 9
    $ trunkline land --json | cut -d, -f1; trunkline land -m Again > /dev/null 2>&1; echo $?
    {"error":"conflict"
    3
    $ trunkline commit -m Again > /dev/null 2>&1
    [exit 3]
    $ trunkline pull > /dev/null 2>&1
    [exit 3]
    $ sed -i '/^[<=>]/d' list; trunkline land -m Resolved
    Landed as 3.
    $ trunkline cat list | xargs; trunkline show 3
    1 2 3 4 ours theirs 6 7 8 9
    Land 3
    Change id: <id>
    Author:    admin
    Date:      <date> UTC

        Ours

    written list
    written new
    "#);
}

#[test]
fn deletions_and_binary_files_conflict_too() {
    assert_snapshot!(in_every_kind(FILES, r"
        echo ours > list; rm lib/other; printf 'ours\0' > binary; echo ours > both; echo same > same
        trunkline commit -m Ours
        elsewhere 'rm list; echo theirs > lib/other; printf theirs\\0 > binary; echo theirs > both; echo same > same'
        trunkline pull 2>&1 | grep -v Hint
        tail list lib/other both; tr -d '\0' < binary; echo
        rm list; trunkline revert lib/other; echo merged > both; trunkline status
        trunkline resolve binary; trunkline land; trunkline show 3
    "), @r#"
    $ echo ours > list; rm lib/other; printf 'ours\0' > binary; echo ours > both; echo same > same
    $ trunkline commit -m Ours
    Committed <id> Ours (5 files).
    $ elsewhere 'rm list; echo theirs > lib/other; printf theirs\\0 > binary; echo theirs > both; echo same > same'
    New files in this commit:
      both
      same
    Deleted files in this commit:
      list
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      binary
      both
      lib/other
      list
    [exit 3]
    $ tail list lib/other both; tr -d '\0' < binary; echo
    ==> list <==
    <<<<<<< ours (commit 1 of 1: Ours)
    ours
    =======
    >>>>>>> theirs (land 2 by admin: Elsewhere)

    ==> lib/other <==
    <<<<<<< ours (commit 1 of 1: Ours)
    =======
    theirs
    >>>>>>> theirs (land 2 by admin: Elsewhere)

    ==> both <==
    <<<<<<< ours (commit 1 of 1: Ours)
    ours
    =======
    theirs
    >>>>>>> theirs (land 2 by admin: Elsewhere)
    ours
    $ rm list; trunkline revert lib/other; echo merged > both; trunkline status
    Reverted 1 file.
    Based on trunk 2.
    Local commits, oldest first:
      <id> Ours (empty)
    Resolved, and to go back into their commits:
      both
      list
    Conflicts to resolve:
      binary: change it, `revert` it, or `resolve` it as it is
    A pull has stopped at commit 1 of 1, "Ours". Run `trunkline pull --continue` or `--abort`.
    $ trunkline resolve binary; trunkline land; trunkline show 3
    Resolved 1 conflict.
    Landed as 3.
    Land 3
    Change id: <id>
    Author:    admin
    Date:      <date> UTC

        Ours

    written binary
    written both
    "#);
}

#[test]
fn local_work_in_the_way_is_moved_aside() {
    assert_snapshot!(in_every_kind(FILES, r"
        echo ours > thing; echo new > lib/new; trunkline commit -m Ours; echo edit > list
        elsewhere 'mkdir thing; echo in > thing/in; rm -r lib list; echo flat > lib; mkdir list; echo 1 > list/1'
        trunkline pull 2>&1 | grep -v Hint
        grep -r . lib* list* thing*
        mv thing~local thing/ours; rm -r lib~local; trunkline pull --continue 2>&1 | grep -v Hint
        cat list~local; trunkline resolve list~local
        trunkline land -m Kept; trunkline show 3 | tail -3; trunkline show 4 | tail -3
    "), @r#"
    $ echo ours > thing; echo new > lib/new; trunkline commit -m Ours; echo edit > list
    Committed <id> Ours (2 files).
    $ elsewhere 'mkdir thing; echo in > thing/in; rm -r lib list; echo flat > lib; mkdir list; echo 1 > list/1'
    New files in this commit:
      lib
      list/1
      thing/in
    Deleted files in this commit:
      lib/other
      list
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      lib~local/new
      list~local
      thing~local
    [exit 3]
    $ grep -r . lib* list* thing*
    lib:flat
    lib~local/new:new
    list/1:1
    list~local:edit
    thing/in:in
    thing~local:ours
    $ mv thing~local thing/ours; rm -r lib~local; trunkline pull --continue 2>&1 | grep -v Hint
    Error: these files have conflicts that are not resolved
      list~local
    [exit 3]
    $ cat list~local; trunkline resolve list~local
    edit
    Resolved 1 conflict.
    $ trunkline land -m Kept; trunkline show 3 | tail -3; trunkline show 4 | tail -3
    New files in this commit:
      list~local
    Landed 2 commits as 3 to 4.
        Ours

    written thing/ours
        Kept

    written list~local
    "#);
}

#[test]
fn a_new_file_in_a_folder_that_was_deleted_here_is_not_lost() {
    assert_snapshot!(in_every_kind(FILES, r"
        rm -r lib
        elsewhere 'echo new > lib/new'
        trunkline pull; ls lib; trunkline status
    "), @"
    $ rm -r lib
    $ elsewhere 'echo new > lib/new'
    New files in this commit:
      lib/new
    $ trunkline pull; ls lib; trunkline status
    At trunk 2; 1 file changed.
    new
    Based on trunk 2.
    Not committed:
      deleted  lib/other
    ");
}

#[test]
fn an_emptied_folder_goes_and_a_name_that_is_coming_is_not_taken() {
    assert_snapshot!(in_every_kind("mkdir two; touch two/a two/b", r"
        rm two/a; echo ours > thing
        elsewhere 'rm two/b; mkdir thing; echo theirs | tee thing/in > thing~local'
        trunkline pull 2>&1 | grep -v Hint
        ls; grep -r . thing*
    "), @"
    $ rm two/a; echo ours > thing
    $ elsewhere 'rm two/b; mkdir thing; echo theirs | tee thing/in > thing~local'
    New files in this commit:
      thing/in
      thing~local
    Deleted files in this commit:
      two/b
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge
      thing~local2
    [exit 3]
    $ ls; grep -r . thing*
    thing
    thing~local
    thing~local2
    thing/in:theirs
    thing~local:theirs
    thing~local2:ours
    ");
}

#[test]
fn uncommitted_edits_are_merged_when_a_land_moves_the_base() {
    assert_snapshot!(in_every_kind(FILES, r"
        echo new > new; trunkline commit -m New; echo more >> new; sed -i s/1/one/ list
        elsewhere 'sed -i s/9/nine/ list'
        trunkline land; xargs < list; trunkline status
    "), @"
    $ echo new > new; trunkline commit -m New; echo more >> new; sed -i s/1/one/ list
    Committed <id> New (1 file).
    $ elsewhere 'sed -i s/9/nine/ list'
    $ trunkline land; xargs < list; trunkline status
    Landed as 3.
    one 2 3 4 5 6 7 8 nine
    Based on trunk 3.
    Not committed:
      modified list
      modified new
    ");
}

#[test]
fn nothing_is_written_through_a_symlink() {
    assert_snapshot!(in_every_kind(FILES, r"
        mkdir ../outside; echo precious > ../outside/other; rm -r lib; ln -s ../outside lib
        elsewhere 'echo new > lib/new; ln -s ../outside trap'
        trunkline pull 2>&1 | grep -v Hint
        rm lib~local
        elsewhere 'rm trap lib/other; mkdir trap; echo gotcha > trap/other'
        trunkline pull; trunkline status
        grep -r . ../outside trap
    "), @"
    $ mkdir ../outside; echo precious > ../outside/other; rm -r lib; ln -s ../outside lib
    $ elsewhere 'echo new > lib/new; ln -s ../outside trap'
    New files in this commit:
      lib/new
      trap
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge
      lib~local
    [exit 3]
    $ rm lib~local
    $ elsewhere 'rm trap lib/other; mkdir trap; echo gotcha > trap/other'
    New files in this commit:
      trap/other
    Deleted files in this commit:
      lib/other
      trap
    $ trunkline pull; trunkline status
    At trunk 3; 3 files changed.
    Based on trunk 3.
    Nothing to commit.
    $ grep -r . ../outside trap
    ../outside/other:precious
    trap/other:gotcha
    ");
}
