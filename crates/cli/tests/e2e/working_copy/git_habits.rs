//! What a Git user expects of `root`, `ls`, `pull`, `land`, `log`, `blame` and `diff`.

use insta::assert_snapshot;

use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, needs};

#[test]
fn root_and_a_recursive_listing_work_from_any_folder() {
    assert_snapshot!(in_every_kind("mkdir -p src/deep; echo a > src/deep/a; echo bb > src/b; touch top", r#"
        cd src/deep
        trunkline root | sed "s|$top|TOP|"
        TRUNKLINE_URL=http://127.0.0.1:1 trunkline root --json | sed "s|$top|TOP|"
        trunkline ls -R :/
        trunkline ls -Rl ..
        trunkline ls -R .. --json
        trunkline ls -R a
        cd "$top"; trunkline root 2>&1 | sed "s|$top|TOP|"
    "#), @r#"
    $ cd src/deep
    $ trunkline root | sed "s|$top|TOP|"
    TOP/work
    $ TRUNKLINE_URL=http://127.0.0.1:1 trunkline root --json | sed "s|$top|TOP|"
    {"root":"TOP/work"}
    $ trunkline ls -R :/
    src/b
    src/deep/a
    top
    $ trunkline ls -Rl ..
               3  b
               2  deep/a
    $ trunkline ls -R .. --json
    {"entries":[{"mode":"file","name":"b","size":3},{"mode":"file","name":"deep/a","size":2}],"next":null,"seq":1}
    $ trunkline ls -R a
    Error: there is no folder "src/deep/a" at 1
    [exit 1]
    $ cd "$top"; trunkline root 2>&1 | sed "s|$top|TOP|"
    Error: TOP is not a working copy
    Hint: make one with `trunkline mount DIR` or `trunkline checkout DIR PATH...`
    [exit 1]
    "#);
}

#[test]
fn pull_moves_to_any_number_and_keeps_local_work() {
    assert_snapshot!(in_every_kind("seq 9 > a; seq 20 29 > old; echo 1 > gone", r"
        elsewhere 'sed -i s/2/two/ a; rm gone; mkdir dir; echo new > dir/new' 2>/dev/null
        elsewhere 'mv old moved; sed -i s/5/five/ a'
        trunkline pull
        sed -i s/9/nine/ a; trunkline commit -m Nine
        sed -i s/29/edited/ moved; echo test > probe
        trunkline pull --to 1
        ls; xargs < a; tail -1 old; trunkline status
        trunkline pull --to 2 --json
        ls; xargs < a
        trunkline pull --to 4
        trunkline land
        trunkline pull --to 3
        ls; xargs < a; tail -1 moved
        trunkline revert moved; trunkline land
        trunkline pull --to 1; trunkline land -m 'From an old base'
        ls; trunkline log --oneline -n 1
    "), @r#"
    $ elsewhere 'sed -i s/2/two/ a; rm gone; mkdir dir; echo new > dir/new' 2>/dev/null
    $ elsewhere 'mv old moved; sed -i s/5/five/ a'
    $ trunkline pull
    At trunk 3; 5 files changed.
    $ sed -i s/9/nine/ a; trunkline commit -m Nine
    Committed <id> Nine (1 file).
    $ sed -i s/29/edited/ moved; echo test > probe
    $ trunkline pull --to 1
    Followed moved to old.
    At trunk 1; 5 files changed.
    $ ls; xargs < a; tail -1 old; trunkline status
    a
    gone
    old
    probe
    1 2 3 4 5 6 7 8 nine
    edited
    Based on trunk 1.
    Local commits, oldest first:
      <id> Nine (1 file)
    Not committed:
      modified old
      added    probe
    $ trunkline pull --to 2 --json
    {"files":3,"seq":2}
    $ ls; xargs < a
    a
    dir
    old
    probe
    1 two 3 4 5 6 7 8 nine
    $ trunkline pull --to 4
    Error: there is no land 4; the head is 3
    [exit 1]
    $ trunkline land
    Error: lands after the base touched the same paths; pull, then land again
      a (touched by 3)
    [exit 3]
    $ trunkline pull --to 3
    Followed old to moved.
    At trunk 3; 3 files changed.
    $ ls; xargs < a; tail -1 moved
    a
    dir
    moved
    probe
    1 two 3 4 five 6 7 8 nine
    edited
    $ trunkline revert moved; trunkline land
    Reverted 1 file.
    Landed as 4.
    $ trunkline pull --to 1; trunkline land -m 'From an old base'
    At trunk 1; 5 files changed.
    New files in this commit:
      probe
    Landed as 5.
    $ ls; trunkline log --oneline -n 1
    a
    dir
    moved
    probe
    5 From an old base
    "#);
}

#[test]
fn going_back_never_loses_a_change_that_undoes_a_later_land() {
    assert_snapshot!(in_every_kind("seq 9 > a", r"
        elsewhere 'sed -i s/2/two/ a; echo new > new' 2>/dev/null; trunkline pull
        rm new; trunkline pull --to 1
        trunkline revert new; sed -i 's/two/2/; s/9/nine/' a; trunkline commit -m Undo
        trunkline pull --to 1
        trunkline status
        trunkline drop; trunkline revert .; sed -i s/two/zwei/ a; trunkline pull --to 1
        trunkline pull --abort; ls; xargs < a
    "), @"
    $ elsewhere 'sed -i s/2/two/ a; echo new > new' 2>/dev/null; trunkline pull
    At trunk 2; 2 files changed.
    $ rm new; trunkline pull --to 1
    Error: your change to new undoes part of a land after 1, so going back to 1 would lose it
    Hint: to look at that number, run `trunkline mount DIR --at N`
    [exit 1]
    $ trunkline revert new; sed -i 's/two/2/; s/9/nine/' a; trunkline commit -m Undo
    Reverted 1 file.
    Committed <id> Undo (1 file).
    $ trunkline pull --to 1
    Error: your change to a undoes part of a land after 1, so going back to 1 would lose it
    Hint: to look at that number, run `trunkline mount DIR --at N`
    [exit 1]
    $ trunkline status
    Based on trunk 2.
    Local commits, oldest first:
      <id> Undo (1 file)
    Nothing to commit.
    $ trunkline drop; trunkline revert .; sed -i s/two/zwei/ a; trunkline pull --to 1
    Dropped <id> Undo (1 file). The files are as they were.
    Reverted 1 file.
    Error: moved to trunk 1, but these files did not merge
      a
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    [exit 3]
    $ trunkline pull --abort; ls; xargs < a
    At trunk 2; the pull is aborted.
    a
    new
    1 zwei 3 4 5 6 7 8 9
    ");
}

#[test]
fn land_pulls_and_tries_again_only_while_the_merge_is_clean() {
    assert_snapshot!(in_every_kind("seq 9 > a", r"
        elsewhere 'sed -i s/1/one/ a'
        sed -i s/9/nine/ a; trunkline land --pull -m Nine
        trunkline cat a | xargs
        elsewhere 'sed -i s/5/five/ a'
        sed -i s/5/funf/ a; trunkline land --pull -m Funf
        trunkline head
        sed -i '/^[<=>]/d; /five/d' a; trunkline land --pull --json
        trunkline cat a | xargs
    "), @r#"
    $ elsewhere 'sed -i s/1/one/ a'
    $ sed -i s/9/nine/ a; trunkline land --pull -m Nine
    Pulled to trunk 2, because the land conflicted.
    Landed as 3.
    $ trunkline cat a | xargs
    one 2 3 4 5 6 7 8 nine
    $ elsewhere 'sed -i s/5/five/ a'
    $ sed -i s/5/funf/ a; trunkline land --pull -m Funf
    Pulled to trunk 4, because the land conflicted.
    Error: these files have conflicts that are not resolved in commit 1 of 1, "Funf"
      a
    Hint: edit each until no `<<<<<<<` or `>>>>>>>` line is left; remove or rename any `~local` one
    Hint: or keep a file as it is with `trunkline resolve PATH`, adding `--keep-markers` if it has such lines
    Hint: or take the landed one with `trunkline revert PATH`; after an uncommitted rename, move away whatever is at the old name, and revert that name too
    Hint: then run `trunkline pull --continue`, or go back with `trunkline pull --abort`
    [exit 3]
    $ trunkline head
    4
    $ sed -i '/^[<=>]/d; /five/d' a; trunkline land --pull --json
    {"pulls":0,"seq":5}
    $ trunkline cat a | xargs
    one 2 3 4 funf 6 7 8 nine
    "#);
}

#[test]
fn writers_that_all_edit_one_file_all_land_with_pull() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 10 69 > shared");
    let script = r#"
        for n in 1 2 3 4 5 6; do trunkline checkout w$n && sed -i "s/${n}5/writer $n/" w$n/shared; done
        for n in 1 2 3 4 5 6; do (cd w$n && trunkline land --pull -m $n) & pids+=($!); done
        for pid in "${pids[@]}"; do wait $pid || exit; done"#;
    cluster.shell(script).ok();
    assert_eq!(cluster.run("cat shared").ok().matches("writer").count(), 6);
    assert_eq!(cluster.run("head --json").json()["seq"], 7);
}

#[test]
fn log_and_blame_start_from_the_working_copy() {
    assert_snapshot!(in_every_kind("mkdir src; seq 6 > src/a; echo b > b", r"
        elsewhere 'sed -i s/1/one/ src/a' 'Not pulled'
        sed -i s/3/three/ src/a; trunkline commit -m Three
        mv src lib; trunkline commit -m 'Move the folder'
        echo c > c; trunkline commit -m 'Add c'
        mv lib/a lib/z; sed -i s/6/six/ lib/z
        trunkline log
        trunkline log --oneline lib/z
        trunkline log --oneline lib
        trunkline log base.. -n 1 -p
        trunkline log base..head
        trunkline log --at 2 --oneline
        trunkline log c --json
        trunkline blame lib/z
        trunkline blame c --json
        trunkline blame lib/a
        trunkline blame src/a --at 2 | head -3
    "), @r#"
    $ elsewhere 'sed -i s/1/one/ src/a' 'Not pulled'
    $ sed -i s/3/three/ src/a; trunkline commit -m Three
    Committed <id> Three (1 file).
    $ mv src lib; trunkline commit -m 'Move the folder'
    Committed <id> Move the folder (2 files).
    $ echo c > c; trunkline commit -m 'Add c'
    Committed <id> Add c (1 file).
    $ mv lib/a lib/z; sed -i s/6/six/ lib/z
    $ trunkline log
    <id>  not landed  Add c
    <id>  not landed  Move the folder
    <id>  not landed  Three
    1  <date>  admin  Elsewhere
    $ trunkline log --oneline lib/z
    <id> Move the folder
    <id> Three
    1 Elsewhere
    $ trunkline log --oneline lib
    <id> Move the folder
    <id> Three
    1 Elsewhere
    $ trunkline log base.. -n 1 -p
    Local commit <id>

        Add c

    diff --git a/c b/c
    new file mode 100644
    --- /dev/null
    +++ b/c
    @@ -0,0 +1 @@
    +c
    $ trunkline log base..head
    2  <date>  admin  Not pulled
    $ trunkline log --at 2 --oneline
    2 Not pulled
    1 Elsewhere
    $ trunkline log c --json
    {"commits":[{"change_count":1,"change_id":"<id>","message":"Add c"}],"lands":[]}
    $ trunkline blame lib/z
           1 <date>  admin 1: 1
           1 <date>  admin 2: 2
    <id> not landed        3: three
           1 <date>  admin 4: 4
           1 <date>  admin 5: 5
             uncommitted       6: six
    $ trunkline blame c --json
    {"commits":[{"change_count":1,"change_id":"<id>","message":"Add c"}],"lands":[],"lines":[{"change_id":"<id>","seq":null,"text":"c"}]}
    $ trunkline blame lib/a
    Error: this working copy has no file "lib/a"
    [exit 1]
    $ trunkline blame src/a --at 2 | head -3
    2 <date> admin 1: one
    1 <date> admin 2: 2
    1 <date> admin 3: 3
    "#);
}

#[test]
fn renames_with_edits_are_shown_as_renames() {
    assert_snapshot!(in_every_kind("seq 6 > a; echo b > b; echo c > c", r"
        mv a edited; sed -i s/6/six/ edited; mv b run; chmod +x run; mv c same
        trunkline status
        trunkline status --json | jq -c '[.changes[].kind]'
        trunkline diff
        trunkline diff > $top/before; trunkline commit -m Rename
        trunkline show | tail -3
        trunkline show -p | sed -n '/^diff/,$p' | cmp - $top/before
        trunkline land
        trunkline diff --from 1 | cmp - $top/before
        trunkline log -n 1 --stat
        trunkline log --oneline -p edited
    "), @r#"
    $ mv a edited; sed -i s/6/six/ edited; mv b run; chmod +x run; mv c same
    $ trunkline status
    Based on trunk 1.
    Not committed:
      renamed  a -> edited
      renamed  b -> run
      renamed  c -> same
    $ trunkline status --json | jq -c '[.changes[].kind]'
    ["deleted","deleted","deleted","added","added","added"]
    $ trunkline diff
    diff --git a/a b/edited
    rename from a
    rename to edited
    --- a/a
    +++ b/edited
    @@ -3,4 +3,4 @@
     3
     4
     5
    -6
    +six
    diff --git a/b b/run
    old mode 100644
    new mode 100755
    similarity index 100%
    rename from b
    rename to run
    diff --git a/c b/same
    similarity index 100%
    rename from c
    rename to same
    $ trunkline diff > $top/before; trunkline commit -m Rename
    Committed <id> Rename (6 files).
    $ trunkline show | tail -3
    renamed a -> edited
    renamed b -> run
    renamed c -> same
    $ trunkline show -p | sed -n '/^diff/,$p' | cmp - $top/before
    $ trunkline land
    Landed as 2.
    $ trunkline diff --from 1 | cmp - $top/before
    $ trunkline log -n 1 --stat
    Land 2
    Change id: <id>
    Author:    admin
    Date:      <date> UTC

        Rename

         +1     -1  a -> edited
         +0     -0  b -> run
         +0     -0  c -> same
    $ trunkline log --oneline -p edited
    2 Rename
    diff --git a/a b/edited
    rename from a
    rename to edited
    --- a/a
    +++ b/edited
    @@ -3,4 +3,4 @@
     3
     4
     5
    -6
    +six
    1 Elsewhere
    diff --git a/a b/a
    new file mode 100644
    --- /dev/null
    +++ b/a
    @@ -0,0 +1,6 @@
    +1
    +2
    +3
    +4
    +5
    +6
    "#);
}

/// A history with several authors, renames with edits, a change of mode and a deletion.
const HISTORY: &str = r#"
    git init -qb main source && cd source && mkdir src docs
    save() { git add -A; git -c user.name=$1 -c user.email=$1@example.com commit -qm "$2"; }
    seq 30 > src/a; seq 40 60 > src/b; echo one > docs/guide; save Ada 'Start'
    sed -i s/15/fifteen/ src/a; save Bob $'Fix the parser\n\nBug: 7'
    echo two >> docs/guide; echo 61 >> src/b; save Ada 'Document the fix'
    mv src/a src/c; echo 31 >> src/c; chmod +x src/b; save Cy 'Rename a'
    rm docs/guide; echo new > other; save Bob 'fix the guide away'
    cd .. && trunkline import git source"#;

#[test]
fn log_selects_the_same_changes_as_git_and_its_patches_apply() {
    let cluster = Cluster::small();
    cluster.shell(HISTORY).ok();
    let both = |flags| (flags, flags);
    let cases = [
        both("--author Bob"),
        both("--author Bob --author ^Cy"),
        both("--author ada@example -n 1"),
        both("--grep fix"),
        both("--grep fix -i --author Bob"),
        both("--grep ^Bug --grep Start"),
        both("-- docs src/b"),
        both("-n 2 -- docs other"),
        ("1..4", "@~4..@~1"),
        ("3..", "@~2.."),
        ("4..2", "@~1..@~3"),
        ("..3 src/b docs", "@~2 -- src/b docs"),
        ("2.. src/c", "--follow @~3.. -- src/c"),
    ];
    for (ours, gits) in cases {
        let listed =
            cluster.shell(&format!("trunkline log --oneline {ours} | cut -d' ' -f2-")).ok();
        let expected = cluster.shell(&format!("git -C source log --format=%s {gits}")).ok();
        assert_eq!(listed, expected, "log {ours}");
    }
    let hunks = "grep -E '^(diff|rename|(new|old|deleted) (file )?mode|[-+])'";
    for (ours, gits) in [both(""), both("docs src/b"), ("src/c", "--follow src/c")] {
        let shown = cluster.shell(&format!("trunkline log -p {ours} | {hunks}")).ok();
        let expected = cluster.shell(&format!("git -C source log -p {gits} | {hunks}")).ok();
        assert_eq!(shown, expected, "log -p {ours}");
    }
    let apply = "git init -q copy && cd copy && for n in 1 2 3 4 5; do
        trunkline log -p -n 1 --at $n | git apply --index || exit; done && git write-tree";
    assert_eq!(cluster.shell(apply).ok(), cluster.shell("git -C source rev-parse @^{tree}").ok());
    assert_snapshot!(transcript(&cluster, ".", r"
        trunkline log 2..4 --stat | grep -v git:
        trunkline log -n 1 -p --stat --json other | jq -c '.lands[] | .stats, .patches'
        trunkline log --grep '('
        trunkline log base..
        trunkline log 1..2 --at 3
    "), @r#"
    $ trunkline log 2..4 --stat | grep -v git:
    Land 4
    Author:    Cy <Cy@example.com>
    Landed by: admin
    Date:      <date> UTC

        Rename a

         +0     -0  src/b
         +1     -0  src/a -> src/c

    Land 3
    Author:    Ada <Ada@example.com>
    Landed by: admin
    Date:      <date> UTC

        Document the fix

         +1     -0  docs/guide
         +1     -0  src/b
    $ trunkline log -n 1 -p --stat --json other | jq -c '.lands[] | .stats, .patches'
    [{"added":1,"kind":"added","path":"other","removed":0}]
    [{"kind":"added","patch":"diff --git a/other b/other\nnew file mode 100644\n--- /dev/null\n+++ b/other\n@@ -0,0 +1 @@\n+new\n","path":"other"}]
    $ trunkline log --grep '('
    Error: regex parse error:
        (
        ^
    error: unclosed group
    [exit 2]
    $ trunkline log base..
    Error: `base` needs a working copy
    [exit 2]
    $ trunkline log 1..2 --at 3
    Error: give either `--at` or the end of a range
    [exit 2]
    "#);
}

/// The guide to migrating gives these commands.
#[test]
fn ripgrep_honours_gitignore() {
    if !needs::programs(&["rg"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("mkdir src; echo word > src/a; echo out > .gitignore");
        cluster.shell("mkdir work/src/out; echo word > work/src/out/b").ok();
        let search = "unset RIPGREP_CONFIG_PATH; cd work/src; rg -l word .";
        assert_eq!(cluster.shell(search).ok(), "./a\n");
    }
}
