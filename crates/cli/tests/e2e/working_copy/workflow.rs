//! The daily commands, as transcripts.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::Cluster;

const FILES: &str = "mkdir -p src/util docs; seq 3 > src/main.c; seq 20 > src/util/list.c; \
                     echo hello > docs/guide; echo '*.o' > .gitignore";

#[test]
fn edit_commit_and_land_a_stack() {
    assert_snapshot!(in_every_kind(FILES, r"
        trunkline status
        trunkline commit -m Nothing
        trunkline land
        echo 4 >> src/main.c; chmod +x docs/guide; ln -s main.c src/link; touch src/main.o
        trunkline status --json
        trunkline diff
        cd src && trunkline commit -m 'Count to four' main.c && cd ..
        rm -r src/util
        trunkline status
        trunkline commit -m Tidy
        trunkline diff --stack src/main.c
        trunkline release .
        elsewhere 'echo other > other'
        trunkline land
        trunkline status
        cat other
        trunkline land --json
        trunkline log
        trunkline show 4
    "), @r#"
    $ trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ trunkline commit -m Nothing
    Error: nothing has changed
    [exit 1]
    $ trunkline land
    Error: there is no local commit
    Hint: `trunkline commit -m MESSAGE` makes one of your edits
    [exit 1]
    $ echo 4 >> src/main.c; chmod +x docs/guide; ln -s main.c src/link; touch src/main.o
    $ trunkline status --json
    {"base":1,"changes":[{"kind":"modified","path":"docs/guide"},{"kind":"added","path":"src/link"},{"kind":"modified","path":"src/main.c"}],"commits":[],"conflicts":[],"land_unsettled":false,"resolved":[],"set_aside":[],"unfinished_pull":null}
    $ trunkline diff
    diff --git a/docs/guide b/docs/guide
    old mode 100644
    new mode 100755
    diff --git a/src/link b/src/link
    new file mode 120000
    --- /dev/null
    +++ b/src/link
    @@ -0,0 +1 @@
    +main.c
    \ No newline at end of file
    diff --git a/src/main.c b/src/main.c
    --- a/src/main.c
    +++ b/src/main.c
    @@ -1,3 +1,4 @@
     1
     2
     3
    +4
    $ cd src && trunkline commit -m 'Count to four' main.c && cd ..
    Committed <id> Count to four (1 file).
    $ rm -r src/util
    $ trunkline status
    Based on trunk 1.
    Local commits, oldest first:
      <id> Count to four (1 file)
    Not committed:
      modified docs/guide
      added    src/link
      deleted  src/util/list.c
    $ trunkline commit -m Tidy
    Committed <id> Tidy (3 files).
    $ trunkline diff --stack src/main.c
    diff --git a/src/main.c b/src/main.c
    --- a/src/main.c
    +++ b/src/main.c
    @@ -1,3 +1,4 @@
     1
     2
     3
    +4
    $ trunkline release .
    Error: $ROOT/work holds work that has not landed
    Hint: see it with `trunkline status`; land it, or pass --force
    [exit 1]
    $ elsewhere 'echo other > other'
    New files in this commit:
      other
    $ trunkline land
    Landed 2 commits as 3 to 4.
    $ trunkline status
    Based on trunk 4.
    Nothing to commit.
    $ cat other
    other
    $ trunkline land --json
    {"already_landed":true,"seq":4}
    $ trunkline log
    4  <date>  admin  Tidy
    3  <date>  admin  Count to four
    2  <date>  admin  Elsewhere
    1  <date>  admin  Elsewhere
    $ trunkline show 4
    Land 4
    Change id: <id>
    Author:    admin
    Date:      <date> UTC

        Tidy

    written docs/guide
    written src/link
    deleted src/util/list.c
    "#);
}

#[test]
fn amend_drop_and_revert() {
    assert_snapshot!(in_every_kind(FILES, r"
        trunkline commit --amend
        echo new > new; echo 4 >> src/main.c; trunkline commit -m First
        rm new; echo bye > docs/guide; trunkline commit --amend -m 'First, better'
        echo 5 >> src/main.c; rm -r src/util; echo junk > junk; echo built > kept.o
        trunkline revert src/main.c
        tail -1 src/main.c
        trunkline drop
        trunkline status
        trunkline revert
        trunkline revert --all
        trunkline status
        ls . src/util
        trunkline revert ../outside
        cd .. && trunkline release work && trunkline status
    "), @"
    $ trunkline commit --amend
    Error: there is no local commit
    Hint: `trunkline commit -m MESSAGE` makes one of your edits
    [exit 1]
    $ echo new > new; echo 4 >> src/main.c; trunkline commit -m First
    Committed <id> First (2 files).
    $ rm new; echo bye > docs/guide; trunkline commit --amend -m 'First, better'
    Amended <id> First, better (2 files).
    $ echo 5 >> src/main.c; rm -r src/util; echo junk > junk; echo built > kept.o
    $ trunkline revert src/main.c
    Reverted 1 file.
    $ tail -1 src/main.c
    4
    $ trunkline drop
    Dropped <id> First, better (2 files). The files are as they were.
    $ trunkline status
    Based on trunk 1.
    Not committed:
      modified docs/guide
      added    junk
      modified src/main.c
      deleted  src/util/list.c
    $ trunkline revert
    error: the following required arguments were not provided:
      <PATH>...

    Usage: trunkline revert <PATH>...

    For more information, try '--help'.
    [exit 2]
    $ trunkline revert --all
    Reverted 4 files.
    $ trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ ls . src/util
    .:
    docs
    kept.o
    src

    src/util:
    list.c
    $ trunkline revert ../outside
    Error: $ROOT/outside is outside the working copy
    [exit 2]
    $ cd .. && trunkline release work && trunkline status
    Released work.
    Error: $ROOT is not a working copy
    Hint: make one with `trunkline mount DIR` or `trunkline checkout DIR PATH...`
    [exit 1]
    ");
}

#[test]
fn files_and_folders_take_each_others_place() {
    assert_snapshot!(in_every_kind(FILES, r"
        rm -r src docs/guide; echo file > src; mkdir docs/guide; echo page > docs/guide/1
        trunkline commit -m Guide docs/guide/1
        trunkline status
        trunkline land -m Swap
        elsewhere 'rm -r src docs; mkdir src; echo back > src/back; echo flat > docs'
        trunkline pull
        grep -r . docs src
        rm src/back; trunkline status
    "), @"
    $ rm -r src docs/guide; echo file > src; mkdir docs/guide; echo page > docs/guide/1
    $ trunkline commit -m Guide docs/guide/1
    Committed <id> Guide (2 files).
    $ trunkline status
    Based on trunk 1.
    Local commits, oldest first:
      <id> Guide (2 files)
    Not committed:
      added    src
      deleted  src/main.c
      deleted  src/util/list.c
    $ trunkline land -m Swap
    New files in this commit:
      src
    Deleted files in this commit:
      src/main.c
      src/util/list.c
    Landed 2 commits as 2 to 3.
    $ elsewhere 'rm -r src docs; mkdir src; echo back > src/back; echo flat > docs'
    New files in this commit:
      docs
      src/back
    Deleted files in this commit:
      docs/guide/1
      src
    $ trunkline pull
    At trunk 4; 4 files changed.
    $ grep -r . docs src
    docs:flat
    src/back:back
    $ rm src/back; trunkline status
    Based on trunk 4.
    Not committed:
      deleted  src/back
    ");
}

#[test]
fn no_edit_is_missed() {
    // Enough files for their hashes to be remembered.
    let files =
        "for n in $(seq 100); do echo aaaa > $n; done; mkdir a b; echo 1 > a/f; echo 2 > b/f";
    assert_snapshot!(in_every_kind(files, r#"
        touch $(seq 100); trunkline status
        touch -r 7 ../time; echo bbbb > 7; touch -r ../time 7
        mv a c; mv b a; mv c b
        trunkline status
        for n in $(seq 60); do touch $(seq 10 50); echo aaaa > 9; trunkline status > /dev/null; echo cccc > 9; trunkline status | grep -c 'modified 9$'; done | uniq -c
    "#), @"
    $ touch $(seq 100); trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ touch -r 7 ../time; echo bbbb > 7; touch -r ../time 7
    $ mv a c; mv b a; mv c b
    $ trunkline status
    Based on trunk 1.
    Not committed:
      modified 7
      modified a/f
      modified b/f
    $ for n in $(seq 60); do touch $(seq 10 50); echo aaaa > 9; trunkline status > /dev/null; echo cccc > 9; trunkline status | grep -c 'modified 9$'; done | uniq -c
         60 1
    ");
}

#[test]
fn ignore_rules_work_as_in_git() {
    let files = "mkdir -p build sub; echo tracked > build/keep; trunkline commit -m Keep; \
                 printf 'build/\\n*.log\\n/top\\n' > .gitignore; echo '!wanted.log' > sub/.gitignore";
    assert_snapshot!(in_every_kind(files, r"
        rm .git; mkdir -p sub/build .git; touch build/new sub/build/x a.log sub/{a,wanted}.log top sub/top .git/HEAD
        echo edited > build/keep; mkfifo pipe
        trunkline status
    "), @"
    $ rm .git; mkdir -p sub/build .git; touch build/new sub/build/x a.log sub/{a,wanted}.log top sub/top .git/HEAD
    $ echo edited > build/keep; mkfifo pipe
    $ trunkline status
    Based on trunk 2.
    Not committed:
      modified build/keep
      added    sub/top
      added    sub/wanted.log
    ");
}

#[test]
fn back_out_a_land() {
    assert_snapshot!(in_every_kind(FILES, r"
        elsewhere 'sed -i s/^2$/two/ src/util/list.c; rm docs/guide; echo bad > bad' 'A bad idea'
        elsewhere 'sed -i s/^19$/nineteen/ src/util/list.c'
        trunkline backout 2
        trunkline pull
        trunkline backout 2
        trunkline land
        trunkline diff --from 1
    "), @"
    $ elsewhere 'sed -i s/^2$/two/ src/util/list.c; rm docs/guide; echo bad > bad' 'A bad idea'
    New files in this commit:
      bad
    Deleted files in this commit:
      docs/guide
    $ elsewhere 'sed -i s/^19$/nineteen/ src/util/list.c'
    $ trunkline backout 2
    Error: 2 is not among the lands that this working copy holds, which end at 1
    Hint: `trunkline pull` brings in newer lands
    [exit 1]
    $ trunkline pull
    At trunk 3; 3 files changed.
    $ trunkline backout 2
    Committed <id> Back out 2: A bad idea (3 files).
    $ trunkline land
    Landed as 4.
    $ trunkline diff --from 1
    diff --git a/src/util/list.c b/src/util/list.c
    --- a/src/util/list.c
    +++ b/src/util/list.c
    @@ -16,5 +16,5 @@
     16
     17
     18
    -19
    +nineteen
     20
    ");
}

#[test]
fn a_checkout_is_widened_and_narrowed() {
    let cluster = Cluster::small();
    elsewhere(&cluster, FILES);
    cluster.run("checkout work src/util").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        touch src/util/list.o src/util/list.tmp; trunkline status
        elsewhere 'echo *.tmp >> .gitignore; echo 4 >> src/main.c'; trunkline pull; trunkline status
        trunkline paths add docs/
        echo edit >> docs/guide; trunkline paths remove docs
        trunkline revert docs; trunkline paths remove docs; ls
        trunkline paths remove src/util/list.c
        echo new > NEWS; echo blind > src/main.c; trunkline land -m 'Outside the paths'
        trunkline revert src/main.c; trunkline land
        trunkline show 3
        trunkline paths --json; trunkline status
    "), @r#"
    $ touch src/util/list.o src/util/list.tmp; trunkline status
    Based on trunk 1.
    Not committed:
      added    src/util/list.tmp
    $ elsewhere 'echo *.tmp >> .gitignore; echo 4 >> src/main.c'; trunkline pull; trunkline status
    warning: a command has brought a `.gitignore` that hides these new files:
      src/util/list.tmp
    `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    At trunk 2; 0 files changed.
    warning: a command has brought a `.gitignore` that hides these new files:
      src/util/list.tmp
    `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    Based on trunk 2.
    Nothing to commit.
    $ trunkline paths add docs/
    docs
    src/util
    $ echo edit >> docs/guide; trunkline paths remove docs
    Error: these files have local changes: docs/guide
    Hint: land them, or undo them with `trunkline revert`
    [exit 1]
    $ trunkline revert docs; trunkline paths remove docs; ls
    Reverted 1 file.
    src/util
    src
    $ trunkline paths remove src/util/list.c
    Error: src/util/list.c is not one of the checkout's paths, or a folder above some
    Hint: `trunkline paths` lists them
    [exit 1]
    $ echo new > NEWS; echo blind > src/main.c; trunkline land -m 'Outside the paths'
    New files in this commit:
      NEWS
      src/main.c
    Error: these files have conflicts that are not resolved in commit 1 of 1, "Outside the paths"
      src/main.c
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    [exit 3]
    $ trunkline revert src/main.c; trunkline land
    Reverted 1 file.
    warning: a command has brought a `.gitignore` that hides these new files:
      src/util/list.tmp
    `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    Landed as 3.
    $ trunkline show 3
    Land 3
    Change id: <id>
    Author:    admin
    Date:      <date> UTC

        Outside the paths

    written NEWS
    $ trunkline paths --json; trunkline status
    {"paths":["NEWS","src/main.c","src/util"]}
    warning: a command has brought a `.gitignore` that hides these new files:
      src/util/list.tmp
    `trunkline track PATH` makes one count again, and `trunkline track --undo PATH` accepts the rule
    Based on trunk 3.
    Nothing to commit.
    "#);
}

#[test]
fn large_files_and_odd_names_land() {
    assert_snapshot!(in_every_kind(FILES, r#"
        head -c 5000000 /dev/urandom > large; : > empty; echo odd > $'caf\xe9\n'
        trunkline status --json
        trunkline land -m Large
        trunkline cat large | cmp - large
        elsewhere 'echo tail >> large'; trunkline pull; tail -c 5 large
        trunkline cat large | cmp - large; trunkline status
    "#), @r#"
    $ head -c 5000000 /dev/urandom > large; : > empty; echo odd > $'caf\xe9\n'
    $ trunkline status --json
    {"base":1,"changes":[{"kind":"added","path_base64":"Y2Fm6Qo="},{"kind":"added","path":"empty"},{"kind":"added","path":"large"}],"commits":[],"conflicts":[],"land_unsettled":false,"resolved":[],"set_aside":[],"unfinished_pull":null}
    $ trunkline land -m Large
    New files in this commit:
      caf�\n
      empty
      large
    Landed as 2.
    $ trunkline cat large | cmp - large
    $ elsewhere 'echo tail >> large'; trunkline pull; tail -c 5 large
    At trunk 3; 1 file changed.
    tail
    $ trunkline cat large | cmp - large; trunkline status
    Based on trunk 3.
    Nothing to commit.
    "#);
}

#[test]
fn submodule_links_are_empty_folders_that_stay_as_they_are() {
    for kind in Kind::all() {
        let cluster = Cluster::small();
        let link = |path, digit: &str| {
            format!("update-index --add --cacheinfo 160000,{},{path}", digit.repeat(40))
        };
        let commit = "-c user.name=A -c user.email=a@example.com commit -qm Links";
        let steps = [
            &link("moves", "1"),
            &link("goes", "1"),
            commit,
            &link("moves", "2"),
            &link("in/comes", "1"),
            "rm -q --cached goes",
            commit,
        ];
        let history: String = steps.map(|step| format!("git -C git {step}\n")).concat();
        cluster
            .shell(&format!(
                "git init -q git\n{history}trunkline import git git; {} work --at 1",
                kind.command()
            ))
            .ok();
        let script = "cd work; echo inner > moves/file; trunkline pull; find * | LC_ALL=C sort; trunkline status";
        let expected = "At trunk 2; 3 files changed.\nin\nin/comes\nmoves\nmoves/file\nBased on trunk 2.\n\
                        Submodule folders with files of yours, which cannot land:\n  moves\nNothing to commit.\n";
        assert_eq!(cluster.shell(script).ok(), expected, "{kind:?}");
    }
}

#[test]
fn a_working_copy_of_another_trunk_is_refused() {
    let (cluster, other) = (Cluster::small(), Cluster::small());
    elsewhere(&cluster, FILES);
    cluster.run("checkout work").ok();
    cluster.write("work/new", "new");
    for command in ["pull", "land -m New"] {
        let mut command = other.trunkline(&format!("{command} --json"));
        let refusal = other.finish(command.current_dir(cluster.path("work"))).error_json(1);
        assert_eq!(refusal["error"], "wrong_trunk");
    }
    assert_eq!(cluster.run_in("work", "land --json").json()["seq"], 2);
}
