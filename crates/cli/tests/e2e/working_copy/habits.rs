//! What someone who comes from Git types without thinking.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, needs};

const FILES: &str = "mkdir src; seq 9 > src/a; echo b > b; echo '*.o' > .gitignore";

#[test]
fn a_commit_is_made_and_looked_at_from_a_folder_below_the_root() {
    assert_snapshot!(in_every_kind(FILES, r"
        cd src; sed -i s/5/five/ a; mv ../b ../c; trunkline st; trunkline status .
        trunkline add a; trunkline push
        trunkline diff --stat; trunkline diff --name-only; trunkline diff ..
        trunkline commit
        trunkline commit -am Subject -m Body; trunkline commit --amend --no-edit -a
        trunkline show --patch | grep -v '^ [0-9]'
        trunkline show abcx; trunkline revert typo; trunkline log typo
        trunkline land; trunkline show | head -1
    "), @r#"
    $ cd src; sed -i s/5/five/ a; mv ../b ../c; trunkline st; trunkline status .
    Based on trunk 1.
    Not committed:
      renamed  ../b -> ../c
      modified a
    Based on trunk 1.
    Not committed:
      modified a
    $ trunkline add a; trunkline push
    Error: there is no command `add`
    Hint: new files count without being added; for an ignored one, see `trunkline track`
    Error: there is no command `push`
    Hint: `trunkline land` puts your commits on the trunk
    [exit 2]
    $ trunkline diff --stat; trunkline diff --name-only; trunkline diff ..
         +0     -0  b -> c
         +1     -1  src/a
    b
    c
    src/a
    diff --git a/b b/c
    similarity index 100%
    rename from b
    rename to c
    diff --git a/src/a b/src/a
    --- a/src/a
    +++ b/src/a
    @@ -2,7 +2,7 @@
     2
     3
     4
    -5
    +five
     6
     7
     8
    $ trunkline commit
    Error: a commit needs a message
    Hint: give one with `-m MESSAGE`
    [exit 2]
    $ trunkline commit -am Subject -m Body; trunkline commit --amend --no-edit -a
    Committed <id> Subject (3 files).
    Amended <id> Subject (3 files).
    $ trunkline show --patch | grep -v '^ [0-9]'
    Local commit <id>

        Subject

        Body

    renamed b -> c
    written src/a

    diff --git a/b b/c
    similarity index 100%
    rename from b
    rename to c
    diff --git a/src/a b/src/a
    --- a/src/a
    +++ b/src/a
    @@ -2,7 +2,7 @@
    -5
    +five
    $ trunkline show abcx; trunkline revert typo; trunkline log typo
    Error: "abcx" is not a number, a local commit, a branch or a tag
    Hint: `trunkline log` lists the lands, and `trunkline status` the local commits
    Error: there is no file or folder typo
    Error: no land up to 1 has touched "src/typo"
    Hint: to list the history of a branch, a tag or a number, use `--at REV`
    [exit 1]
    $ trunkline land; trunkline show | head -1
    Landed as 2.
    Land 2
    "#);
}

#[test]
fn an_ignored_file_is_tracked_on_request() {
    assert_snapshot!(in_every_kind(FILES, r"
        touch src/{x,y}.o; trunkline track src; trunkline track --undo src/y.o; trunkline status
        trunkline land -m Object; echo more > src/x.o; trunkline status
    "), @"
    $ touch src/{x,y}.o; trunkline track src; trunkline track --undo src/y.o; trunkline status
    Tracking 2 ignored files.
    No longer tracking 1 ignored file.
    Based on trunk 1.
    Not committed:
      added    src/x.o
    $ trunkline land -m Object; echo more > src/x.o; trunkline status
    New files in this commit:
      src/x.o
    Landed as 2.
    Based on trunk 2.
    Not committed:
      modified src/x.o
    ");
}

#[test]
fn the_editor_asks_for_a_message_on_a_terminal() {
    if !needs::programs(&["script"]) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(&cluster, FILES);
    cluster.run("checkout work").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        commit() { VISUAL=$1 script -qec 'trunkline commit --color never' /dev/null | tr -d '\r'; }
        echo more >> b; commit cat
        commit 'sed -i 1s/^/Typed/'
    "), @r"
    $ commit() { VISUAL=$1 script -qec 'trunkline commit --color never' /dev/null | tr -d '\r'; }
    $ echo more >> b; commit cat

    # Say why. Lines that start with # are left out.
    #   b
    Error: the message is empty, so nothing was committed
    [exit 1]
    $ commit 'sed -i 1s/^/Typed/'
    Committed <id> Typed (1 file).
    ");
}

#[test]
fn a_commit_id_or_a_branch_name_is_not_taken_for_a_path() {
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    assert_snapshot!(transcript(&cluster, "work", r"
        echo 2 > file; old=$(trunkline commit -m Old --json | jq -r .change_id)
        echo 3 > file; trunkline commit -m New > /dev/null
        trunkline commit --amend $old -m Reworded
        trunkline checkout main
        trunkline status
    "), @"
    $ echo 2 > file; old=$(trunkline commit -m Old --json | jq -r .change_id)
    $ echo 3 > file; trunkline commit -m New > /dev/null
    $ trunkline commit --amend $old -m Reworded
    Error: there is no file or folder <id>
    Hint: to change an older commit, add `--into COMMIT`
    [exit 1]
    $ trunkline checkout main
    Error: `checkout` takes a folder, and `main` looks like a branch
    Hint: `trunkline pull` moves a working copy to the head
    Hint: to write the whole repository into a folder of that name, say `./main`
    [exit 2]
    $ trunkline status
    Based on trunk 1.
    Local commits, oldest first:
      <id> Old (1 file)
      <id> New (1 file)
    Nothing to commit.
    ");
}

/// `script` gives each command a terminal.
#[test]
fn no_command_passes_the_repositorys_control_characters_to_a_terminal() {
    if !needs::programs(&["script"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    let evil = "\u{1b}]0;title\u{7}\u{9b}2J";
    cluster.land(evil, &[("file", format!("{evil}\n").as_str()), (evil, "1")]);
    cluster.run_in("work", "pull").ok();
    cluster.write("work/file", format!("{evil}{evil}\n"));
    cluster.write(&format!("work/{evil}"), "2");
    let commands = [
        "show 2 -p",
        "show 2 -p --json",
        "diff",
        "log",
        "log --json",
        "blame file",
        "cat file",
        "ls",
        "status",
        "commit \"$EVIL/none\"",
    ];
    for command in commands {
        let mut script = cluster.command("script");
        script.args(["-qc", &format!("trunkline --no-pager {command}"), "/dev/null"]);
        script.current_dir(cluster.path("work")).env("NO_COLOR", "1").env("EVIL", evil);
        let shown = cluster.finish(&mut script).stdout();
        assert!(shown.contains("title"), "{command}: {shown:?}");
        assert!(!shown.contains(['\u{1b}', '\u{7}', '\u{9b}']), "{command}: {shown:?}");
    }
    assert_eq!(cluster.run("cat file").ok(), format!("{evil}\n"));
    assert!(cluster.run("show 2 -p").ok().contains(&format!("+{evil}\n")));
}
