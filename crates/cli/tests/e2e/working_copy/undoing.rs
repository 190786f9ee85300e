//! `undo`, `op log`, `commit --amend --into` and shelves, in every kind of working copy.

use insta::assert_snapshot;

use super::{Kind, in_every_kind, printed};

const FIRST_LAND: &str = "seq 9 > a; echo old > b; echo '*.o' > .gitignore";

#[test]
fn undo_takes_back_a_revert_a_pull_and_a_commit_but_no_land() {
    let script = "sed -i s/1/one/ a; trunkline commit -m One; echo dear > notes
        elsewhere 'sed -i s/9/nine/ a; echo new > b'; trunkline pull; trunkline revert --all
        trunkline undo; echo $(cat a b notes)
        trunkline undo; echo $(cat a b notes)
        trunkline undo; trunkline op log | cut -c 1-6,29-
        trunkline land --pull -m All; trunkline undo";
    assert_snapshot!(in_every_kind(FIRST_LAND, script), @r#"
    $ sed -i s/1/one/ a; trunkline commit -m One; echo dear > notes
    Committed <id> One (1 file).
    $ elsewhere 'sed -i s/9/nine/ a; echo new > b'; trunkline pull; trunkline revert --all
    At trunk 2; 2 files changed.
    Reverted 1 file.
    $ trunkline undo; echo $(cat a b notes)
    Undid operation 4, revert.
    one 2 3 4 5 6 7 8 nine new dear
    $ trunkline undo; echo $(cat a b notes)
    Undid operation 3, pull.
    one 2 3 4 5 6 7 8 9 old dear
    $ trunkline undo; trunkline op log | cut -c 1-6,29-
    Undid operation 2, commit.
       7  undo of 2
       6  undo of 3
       5  undo of 4
       4  revert
       3  pull
       2  commit
       1  start of the log
    $ trunkline land --pull -m All; trunkline undo
    New files in this commit:
      notes
    Pulled to trunk 2, because the land conflicted.
    Landed as 3.
    Error: the last command was a land, which `undo` cannot take back
    Hint: `trunkline backout 3` makes a commit that reverses it
    [exit 1]
    "#);
}

#[test]
fn a_lower_draft_is_amended_and_the_stack_is_shelved() {
    let script = "sed -i s/1/one/ a; trunkline draft save -m One; sed -i s/5/five/ a; trunkline draft save -m Five
        sed -i s/one/fixed/ a; trunkline commit --amend --into d1; trunkline draft save
        echo built > a.o; echo edit > b; trunkline shelve task; echo $(cat a b a.o); trunkline shelve --list
        elsewhere 'sed -i s/9/nine/ a'; trunkline pull; trunkline unshelve task; echo $(cat a b a.o)
        trunkline land; echo $(trunkline cat a --at 3)";
    assert_snapshot!(in_every_kind(FIRST_LAND, script), @r#"
    $ sed -i s/1/one/ a; trunkline draft save -m One; sed -i s/5/five/ a; trunkline draft save -m Five
    Saved d1 One
    Saved d1 One
    Saved d2 Five
    $ sed -i s/one/fixed/ a; trunkline commit --amend --into d1; trunkline draft save
    Amended <id> One (1 file).
    Saved d3 One
    Saved d4 Five
    $ echo built > a.o; echo edit > b; trunkline shelve task; echo $(cat a b a.o); trunkline shelve --list
    The draft d3 is unchanged, and a submit can still land it.
    The draft d4 is unchanged, and a submit can still land it.
    Shelved your work as "task".
    1 2 3 4 5 6 7 8 9 old built
    task
    $ elsewhere 'sed -i s/9/nine/ a'; trunkline pull; trunkline unshelve task; echo $(cat a b a.o)
    At trunk 2; 1 file changed.
    Unshelved "task".
    fixed 2 3 4 five 6 7 8 nine edit built
    $ trunkline land; echo $(trunkline cat a --at 3)
    Landed 2 commits as 3 to 4.
    fixed 2 3 4 5 6 7 8 nine
    "#);
}

#[test]
fn one_undo_takes_back_a_revert_that_has_restored_ignore_rules() {
    let cluster = Kind::Plain.in_new_cluster("echo out > .gitignore; echo old > a");
    let script = "echo more >> .gitignore; echo new | tee a > b; quietly revert --all; quietly undo
        cat .gitignore a b | xargs";
    assert_eq!(printed(&cluster, script), "out more new new\n");
}

#[test]
fn a_shelved_commit_does_not_bring_back_its_land_after_a_backout() {
    let cluster = Kind::Plain.in_new_cluster("seq 9 > a");
    let script =
        "sed -i s/1/bad/ a; quietly draft save -m Bad; sed -i s/9/kept/ a; quietly commit --amend
        quietly shelve; code release .; grep -c 'the shelf' ../said
        quietly submit d1; quietly pull; quietly backout 2; quietly land
        quietly unshelve; quietly land; trunkline cat a | xargs";
    assert_eq!(printed(&cluster, script), "1\n1\n1 2 3 4 5 6 7 8 kept\n");
}

#[test]
fn every_refused_command_takes_a_snapshot() {
    let script = "echo mine > b; elsewhere 'echo theirs > b'; code pull > /dev/null
        for command in commit land pull drop unshelve 'resolve b' 'draft save' 'backout 2' 'undo --to 99'; do echo $command > notes; code $command; done | grep -c '^[13]$'
        for number in {3..11}; do quietly undo --to $number; cat notes; done | paste -sd,";
    assert_eq!(
        printed(&Kind::Plain.in_new_cluster(FIRST_LAND), script),
        "9\ncommit,land,pull,drop,unshelve,resolve b,draft save,backout 2,undo --to 99\n"
    );
}
