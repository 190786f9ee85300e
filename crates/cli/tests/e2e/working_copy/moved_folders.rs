//! Folders that are moved with `mv`, in each kind of working copy.

use insta::assert_snapshot;

use super::{Kind, in_every_kind, printed};
use crate::harness::Cluster;
use crate::upgrades::version::Version;

#[test]
fn a_land_lists_the_files_that_a_move_has_taken_across_an_ignore_rule() {
    let files = "mkdir old; seq 5 > old/parser.c; seq 9 > old/expected.log
        printf '*.log\\n/old/.env\\n' > .gitignore; trunkline track old";
    let script = "echo settings > old/.env; trunkline status; mv old new
        trunkline land -m Move; trunkline ls new
        trunkline track new/expected.log; trunkline land -m Keep";
    assert_snapshot!(in_every_kind(files, script), @r"
    $ echo settings > old/.env; trunkline status; mv old new
    Based on trunk 1.
    Nothing to commit.
    $ trunkline land -m Move; trunkline ls new
    New files in this commit:
      new/.env
    Deleted files in this commit:
      old/expected.log
    Landed as 2.
    .env
    parser.c
    $ trunkline track new/expected.log; trunkline land -m Keep
    Tracking 1 ignored file.
    New files in this commit:
      new/expected.log
    Landed as 3.
    ");
}

/// The oldest supported command notes moves that it doubts, and tracked files that have vanished.
#[test]
fn a_working_copy_with_an_older_commands_notes_of_moves_opens_whole() {
    let Some(older) = Version::oldest() else { return };
    let files = "mkdir app; seq 9 > app/main; printf '*.log\\n/app/key\\n' > .gitignore";
    let cluster = Kind::Plain.in_new_cluster(files);
    let script = "cd work; for name in a b; do echo $name > $name.log; done; trunkline track .
        rm a.log b.log; echo 1 > new; trunkline commit -m New; trunkline track --undo a.log
        echo secret > app/key; trunkline status; mv app lib; trunkline commit -m Move app lib/main
        mv lib/main lib/main.log; ! trunkline commit -m Refused";
    older.shell(&cluster, script);
    let script = "set -e; trunkline diff --name-only; quietly revert --all; quietly land
        trunkline ls lib; cat lib/key; quietly undo --to 4; cat new";
    assert_eq!(printed(&cluster, script), "lib/main\nmain\nsecret\n1\n");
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
