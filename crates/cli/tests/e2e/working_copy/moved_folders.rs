//! Folders that are moved with `mv`, in each kind of working copy.

use insta::assert_snapshot;

use super::{Kind, in_every_kind, printed};
use crate::harness::Cluster;

#[test]
fn a_move_across_an_ignore_rule_waits_for_the_user() {
    let files = "mkdir old; seq 5 > old/parser.c; seq 9 > old/expected.log
        printf '*.log\\n/old/.env\\n' > .gitignore; trunkline track old";
    let script = "echo edit >> old/expected.log; echo secret > old/.env; mv old new
        trunkline land -m Move
        trunkline track new/expected.log; trunkline status
        echo .env >> .gitignore; trunkline land -m Move; trunkline ls new";
    assert_snapshot!(in_every_kind(files, script), @r#"
    $ echo edit >> old/expected.log; echo secret > old/.env; mv old new
    $ trunkline land -m Move
    Error: these files seem to have moved across an ignore rule, so nothing was committed:
    - old/expected.log is gone, and new/expected.log is ignored
    - new/.env counts as new, but was ignored as old/.env
    Hint: keep a moved file with `trunkline track NEW_PATH`, or confirm its deletion with `trunkline commit -m MESSAGE OLD_PATH`
    Hint: name the new file in a `.gitignore`, or confirm it with `trunkline commit -m MESSAGE NEW_PATH`
    [exit 1]
    $ trunkline track new/expected.log; trunkline status
    Tracking 1 ignored file.
    warning: new/.env counts as new, but was ignored as old/.env
    name the new file in a `.gitignore`, or confirm it with `trunkline commit -m MESSAGE NEW_PATH`
    Based on trunk 1.
    Not committed:
      added    new/.env
      renamed  old/expected.log -> new/expected.log
      renamed  old/parser.c -> new/parser.c
    $ echo .env >> .gitignore; trunkline land -m Move; trunkline ls new
    Landed as 2.
    expected.log
    parser.c
    "#);
}

#[test]
fn a_submodule_link_moves_with_its_folder() {
    for kind in Kind::all() {
        let cluster = Cluster::small();
        let history = format!(
            "git init -q git; cd git; mkdir old; echo main > old/main.c; git add old
            git update-index --add --cacheinfo 160000,{},old/dep
            git -c user.name=A -c user.email=a@example.com commit -qm Link; trunkline import git .",
            "1".repeat(40)
        );
        cluster.shell(&history).ok();
        kind.make(&cluster, "work");
        let script = "mv old new; quietly diff; quietly revert --all; ls old
            mv old new; quietly land -m Move; trunkline ls new; trunkline status | tail -n1";
        let expected = "dep\nmain.c\ndep\nmain.c\nNothing to commit.\n";
        assert_eq!(printed(&cluster, script), expected, "{kind:?}");
    }
}
