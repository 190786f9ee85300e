//! History from the server: `log` and `blame` across renames, and `diff` between numbers.

use insta::assert_snapshot;
use serde_json::json;

use super::{elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, needs};

#[test]
fn history_follows_renamed_files_and_folders() {
    let cluster = Cluster::small();
    assert_snapshot!(transcript(&cluster, ".", r"
        elsewhere 'mkdir old misc; seq 6 > old/a; echo b > old/b; echo m > misc/m; echo n > misc/n' Start
        elsewhere 'sed -i s/2/two/ old/a' 'Edit a'
        elsewhere 'mv old new' 'Rename the folder'
        elsewhere 'mv new/a new/c; sed -i s/5/five/ new/c' 'Rename and edit a'
        elsewhere 'mv misc/m new/m' 'Move m in'
        trunkline log new/c
        trunkline log new
        trunkline blame new/c
        trunkline blame new/a
        trunkline blame new
        trunkline show 4 | tail -1
        trunkline show 2 --patch | tail -n +7
        trunkline diff --from 5 --to 4 misc
    "), @r#"
    $ elsewhere 'mkdir old misc; seq 6 > old/a; echo b > old/b; echo m > misc/m; echo n > misc/n' Start
    New files in this commit:
      misc/m
      misc/n
      old/a
      old/b
    $ elsewhere 'sed -i s/2/two/ old/a' 'Edit a'
    $ elsewhere 'mv old new' 'Rename the folder'
    $ elsewhere 'mv new/a new/c; sed -i s/5/five/ new/c' 'Rename and edit a'
    $ elsewhere 'mv misc/m new/m' 'Move m in'
    $ trunkline log new/c
    4  <date>  admin  Rename and edit a
    3  <date>  admin  Rename the folder
    2  <date>  admin  Edit a
    1  <date>  admin  Start
    $ trunkline log new
    5  <date>  admin  Move m in
    4  <date>  admin  Rename and edit a
    3  <date>  admin  Rename the folder
    2  <date>  admin  Edit a
    1  <date>  admin  Start
    $ trunkline blame new/c
    1 <date> admin 1: 1
    2 <date> admin 2: two
    1 <date> admin 3: 3
    1 <date> admin 4: 4
    4 <date> admin 5: five
    1 <date> admin 6: 6
    $ trunkline blame new/a
    Error: 5 has no file "new/a" of up to 8 MiB
    [exit 1]
    $ trunkline blame new
    Error: "new" is a folder; name a file in it
    [exit 1]
    $ trunkline show 4 | tail -1
    renamed new/a -> new/c
    $ trunkline show 2 --patch | tail -n +7

    written old/a

    diff --git a/old/a b/old/a
    --- a/old/a
    +++ b/old/a
    @@ -1,5 +1,5 @@
     1
    -2
    +two
     3
     4
     5
    $ trunkline diff --from 5 --to 4 misc
    diff --git a/misc/m b/misc/m
    new file mode 100644
    --- /dev/null
    +++ b/misc/m
    @@ -0,0 +1 @@
    +m
    "#);
}

#[test]
fn blame_is_the_same_from_a_remembered_version_and_over_many_pages() {
    let cluster = Cluster::with("--replicas 1 --caches 2");
    let mut lines = vec![(0, String::new()); 40];
    let mut history = String::new();
    for seq in 1..=1100_usize {
        // The first line is never written again, so blame must go all the way back.
        let changed = if seq == 1 { 0..40 } else { 1 + seq * seq % 39..2 + seq * seq % 39 };
        changed.for_each(|at| lines[at] = (seq, format!("line {at} of {seq}\n")));
        let text: String = lines.iter().map(|(_, text)| text.as_str()).collect();
        history += &format!(
            "commit refs/heads/main\ncommitter A <a@example.com> {seq} +0000\ndata 1\nm\n\
             M 100644 inline file\ndata {}\n{text}\n",
            text.len()
        );
    }
    cluster.write("history", history);
    cluster.shell("git init -qb main git && git -C git fast-import --quiet < history").ok();
    cluster.run("import git git").ok();

    let expected = lines.iter().map(|(seq, text)| json!({"seq": seq, "text": text.trim_end()}));
    let expected = json!(expected.collect::<Vec<_>>());
    let blame = |node, at| {
        cluster.run(&format!("blame file --json --at {at} --url {}", cluster.node(node).url)).json()
    };
    let cold = blame("cache-1", 1100);
    assert_eq!(cold["lines"], expected);
    blame("cache-2", 1080);
    assert_eq!(blame("cache-2", 1100), cold);
    assert_eq!(cluster.run("log file --json").json()["lands"].as_array().unwrap().len(), 1100);
}

#[test]
fn git_applies_a_diff() {
    if !needs::programs(&["git"]) {
        return;
    }
    let cluster = Cluster::small();
    elsewhere(
        &cluster,
        "seq 50 > a; printf 'no end' > b; echo gone > c; echo run > d; printf '\\n\\nx\\n' > e",
    );
    elsewhere(
        &cluster,
        "sed -i '3d;40s/$/!/' a; echo ' now' >> b; rm c; chmod +x d; echo y >> e; mkdir f; printf new > f/g; : > h; ln -s a i",
    );
    let script = "trunkline checkout old --at 1; trunkline checkout new --at 2; cd old
        trunkline diff --from 1 --to 2 | git apply; test -x d; diff -r --no-dereference -x .trunkline . ../new";
    cluster.shell(script).ok();
}

#[test]
fn git_and_patch_apply_a_diff_of_odd_names_and_of_changed_kinds() {
    if !needs::programs(&["git", "patch"]) {
        return;
    }
    let cluster = Cluster::small();
    let append =
        r#"for name in 'a b' 'q"\x' "$(printf 'new\nline\tx')"; do seq 20 >> "$name"; done"#;
    elsewhere(&cluster, &format!("{append}; ln -s x link; echo m > 'm\"1'; seq 40 > near"));
    elsewhere(
        &cluster,
        &format!(
            "{append}; rm link; echo x > link; mv m?1 'm\"2'; sed -i '2d;9s/$/!/;17d;40d' near"
        ),
    );
    cluster.run("checkout new").ok();
    for tool in ["git apply", "patch -p1"] {
        let script = format!(
            "trunkline checkout old --at 1; trunkline diff --from 1 | (cd old; {tool})
            diff -r --no-dereference -x .trunkline old new && trunkline release --force old"
        );
        cluster.shell(&script).ok();
    }
    assert_eq!(cluster.run("diff --from 1 --stat link").ok().trim(), "+1     -1  link");
}

/// Comparing them line against line would take a quarter of an hour.
#[test]
fn a_long_file_that_was_written_anew_is_shown_and_pulled() {
    let cluster = Cluster::small();
    elsewhere(&cluster, "seq 300000 > list");
    cluster.run("checkout work").ok();
    elsewhere(&cluster, "sed -i s/^/x/ list");
    assert_snapshot!(transcript(&cluster, "work", r"
        trunkline diff --from 1 --stat
        echo ours >> list; trunkline pull 2>&1 | grep -v Hint; grep -x ours list; tail -1 list
    "), @"
    $ trunkline diff --from 1 --stat
    +300000-300000  list
    $ echo ours >> list; trunkline pull 2>&1 | grep -v Hint; grep -x ours list; tail -1 list
    Error: moved to trunk 2, but these files did not merge
      list
    ours
    >>>>>>> theirs (land 2 by admin: Elsewhere)
    ");
}

#[test]
fn paths_start_at_the_current_folder_in_a_working_copy_and_else_at_the_root() {
    let first = "mkdir -p src/in; echo top > f; echo inner > src/f; echo deep > src/in/g";
    assert_snapshot!(in_every_kind(first, r"
        elsewhere 'echo again >> f' Top; ln -s work ../link; cd src
        trunkline log f; trunkline log ..head ../f -n 1; trunkline log . ; trunkline log ..head -n 1
        trunkline blame f; trunkline cat :/f; trunkline cat $top/link/src/in/g
        trunkline ls; trunkline ls :/; trunkline diff --from 1 .
        trunkline cat ../../f
        cd ../..; trunkline cat ./src/f; trunkline ls src/; trunkline cat ../f
    "), @r#"
    $ elsewhere 'echo again >> f' Top; ln -s work ../link; cd src
    $ trunkline log f; trunkline log ..head ../f -n 1; trunkline log . ; trunkline log ..head -n 1
    1  <date>  admin  Elsewhere
    2  <date>  admin  Top
    1  <date>  admin  Elsewhere
    2  <date>  admin  Top
    $ trunkline blame f; trunkline cat :/f; trunkline cat $top/link/src/in/g
    1 <date> admin 1: inner
    top
    again
    deep
    $ trunkline ls; trunkline ls :/; trunkline diff --from 1 .
    f
    in/
    f
    src/
    $ trunkline cat ../../f
    Error: $ROOT/f is outside the working copy
    [exit 2]
    $ cd ../..; trunkline cat ./src/f; trunkline ls src/; trunkline cat ../f
    inner
    f
    in/
    Error: "../f" is not a valid path: it may not contain `.` or `..`
    [exit 2]
    "#);
}
