//! Review from the command line: saving, reading, taking and submitting drafts.

use insta::assert_snapshot;
use serde_json::json;

use super::interrupted::{at_every_point, was_killed};
use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, Running, needs, wait_until};

const TWO_FILES: &str = "seq 1 9 > a; echo b > b";

/// Defines `as NAME COMMAND`, which runs a command with that name's token.
fn with_people(cluster: &Cluster) -> &'static str {
    for name in ["ada", "bob", "ci"] {
        let token = cluster.run(&format!("token create --name {name} --role land --json")).json();
        cluster.write(&format!("tokens/{name}"), token["token"].as_str().unwrap());
    }
    r#"as() { TRUNKLINE_TOKEN=$(cat "$top/tokens/$1") trunkline "${@:2}"; }"#
}

fn under_policy() -> (Cluster, &'static str) {
    let policy = r#"printf 'owners = ["bob"]\napprovals = 1\n[check.test]\nby = "ci"\n' > POLICY"#;
    let cluster = Kind::Plain.in_new_cluster(&format!("{TWO_FILES}; {policy}"));
    let people = with_people(&cluster);
    (cluster, people)
}

#[test]
fn a_change_is_saved_reviewed_checked_and_submitted() {
    let (cluster, people) = under_policy();
    let script = format!(
        "{people}
        sed -i s/1/one/ a
        as ada land -m 'Spell one'
        as ada draft save
        as ada submit
        as bob draft list --reviewer bob
        as bob draft diff d1
        as bob review d1 --block -m 'And two?' --line a:2
        sed -i s/2/two/ a
        as ada draft save
        as ada review d2 --approve
        as bob draft diff d2 --from d1
        as bob review d2 --approve --resolve 3
        as ada check d2 test --at d2 --pass
        as ci check d2 test --at 1+d2 --pass --link https://ci.example/1
        as ada draft show
        as ada submit d1
        as ada submit
        as ada pull
        as ada status
        as ada draft list --state landed"
    );
    assert_snapshot!(transcript(&cluster, "work", &script), @r#"
    $ as() { TRUNKLINE_TOKEN=$(cat "$top/tokens/$1") trunkline "${@:2}"; }
    $ sed -i s/1/one/ a
    $ as ada land -m 'Spell one'
    Error: the policy does not allow this land; save the change as a draft with `trunkline draft save`, and submit the draft once it has what it needs:
    - "a" needs 1 approval from an owner who is not an author (bob)
    - "a" needs ci to report that the check `test` passed
    Hint: your commits are still in this working copy
    [exit 1]
    $ as ada draft save
    Saved d1 Spell one
    $ as ada submit
    Error: the draft cannot land yet:
    - "a" needs 1 approval from an owner who is not an author (bob)
    - "a" needs ci to report that the check `test` passed
    Hint: `trunkline submit d1 --wait` lands it once nothing more is needed
    [exit 1]
    $ as bob draft list --reviewer bob
    VERSION  SAVED             AUTHOR  STATUS                  SUBJECT
    d1       <date>  ada     needs approval, checks  Spell one
    $ as bob draft diff d1
    diff --git a/a b/a
    --- a/a
    +++ b/a
    @@ -1,4 +1,4 @@
    -1
    +one
     2
     3
     4
    $ as bob review d1 --block -m 'And two?' --line a:2
    Blocked d1.
    The draft still needs:
      "a" needs 1 approval from an owner who is not an author (bob)
      "a" needs bob to withdraw a block
      "a" needs ci to report that the check `test` passed
    $ sed -i s/2/two/ a
    $ as ada draft save
    Added your edits of 1 file to the newest commit.
    Saved d2 Spell one
    $ as ada review d2 --approve
    Approved d2, but an author's approval does not count.
    The draft still needs:
      "a" needs 1 approval from an owner who is not an author (bob)
      "a" needs bob to withdraw a block
      "a" needs ci to report that the check `test` passed
    $ as bob draft diff d2 --from d1
    diff --git a/a b/a
    --- a/a
    +++ b/a
    @@ -1,5 +1,5 @@
     one
    -2
    +two
     3
     4
     5
    $ as bob review d2 --approve --resolve 3
    Approved d2.
    The draft still needs:
      "a" needs ci to report that the check `test` passed
    $ as ada check d2 test --at d2 --pass
    Error: the policy lets only ci report the check `test`, and this token's name is ada
    [exit 1]
    $ as ci check d2 test --at 1+d2 --pass --link https://ci.example/1
    Recorded that test passed at 1+d2.
    The draft needs nothing more; `trunkline submit d2` lands it.
    $ as ada draft show
    Draft version d2 (open)
    Change id: <id>
    Authors:   ada
    Base:      trunk 1

        Spell one

    written a

    Versions:
      d1  <date>  saved on trunk 1 by ada
      d2  <date>  saved on trunk 1 by ada

    Votes:
      ada approved d2, but an author's approval does not count
      bob approved d2

    Checks:
      test passed at 1+d2, says ci: https://ci.example/1

    Comments:
      Thread 3 on d1, a:2 (resolved)
        bob:
          And two?

    The draft needs nothing more; `trunkline submit d2` lands it.
    $ as ada submit d1
    Error: the draft's newest version is d2, and not d1; look at it, then submit again
    [exit 3]
    $ as ada submit
    Landed as 2.
    $ as ada pull
    1 commit has landed through review, and left your stack.
    At trunk 2; 1 file changed.
    $ as ada status
    Based on trunk 2.
    Nothing to commit.
    $ as ada draft list --state landed
    VERSION  SAVED             AUTHOR  STATUS       SUBJECT
    d2       <date>  ada     landed as 2  Spell one
    "#);
}

#[test]
fn a_waiting_submit_lands_when_the_last_need_is_met() {
    let (cluster, people) = under_policy();
    let run = |commands: &str| cluster.shell(&format!("top=$PWD; {people}; cd work; {commands}"));
    let saved = run("echo new > b; as ada draft save -m Change --json").json();
    let id = saved["drafts"][0]["id"].as_str().unwrap();
    assert_eq!(saved, json!({"drafts": [{"id": id, "version": "d1"}]}));
    let refusal = run(&format!("as ada submit {id} --json")).error_json(1);
    assert_eq!(
        (&refusal["error"], refusal["needs"].as_array().unwrap().len()),
        (&json!("policy"), 2)
    );
    assert_eq!(
        run(&format!("as ada submit {id} --wait --json")).json(),
        json!({"needs": refusal["needs"]})
    );
    assert!(run("as ada submit --cancel --json").json()["waiting"].is_null());

    let follow = || {
        let mut command = cluster.trunkline(&format!("submit {id} --follow --json"));
        let following = Running::start(command.env("TRUNKLINE_TOKEN", cluster.read("tokens/ada")));
        wait_until("the submit waits", || {
            !run("as ada draft show --json").json()["waiting"].is_null()
        });
        following
    };
    let following = follow();
    // The save first cancels the submit, and a look before its second step would report only that.
    let follower = following.child.id();
    run(&format!(
        "kill -STOP {follower}; echo newer > b; as ada draft save && kill -CONT {follower}"
    ))
    .ok();
    assert!(following.next_line().contains(r#""error":"stale""#));
    let following = follow();
    run(&format!("as bob review d2 --approve; as ci check {id} test --at d2 --pass")).ok();
    assert_eq!(following.next_line(), r#"{"seq":2}"#);
    assert_eq!(cluster.run("cat b").ok(), "newer\n");
}

#[test]
fn a_stack_keeps_its_drafts_through_edits_and_pulls_and_lands_in_parts() {
    let script = "sed -i s/1/one/ a; trunkline commit -m First
        sed -i s/9/nine/ a; mv b c; trunkline draft save -m Second
        trunkline draft save
        echo more >> c; trunkline draft save --committed
        trunkline draft save
        elsewhere 'sed -i s/5/five/ a'
        trunkline pull; trunkline status
        trunkline draft save
        trunkline submit d4
        elsewhere 'sed -i s/one/uno/ a'
        echo uncommitted > d; trunkline pull; trunkline status; echo $(cat a c d)
        rm d; trunkline draft save; trunkline submit
        trunkline pull; trunkline status; echo $(cat a c)";
    assert_snapshot!(in_every_kind(TWO_FILES, script), @"
    $ sed -i s/1/one/ a; trunkline commit -m First
    Committed <id> First (1 file).
    $ sed -i s/9/nine/ a; mv b c; trunkline draft save -m Second
    Saved d1 First
    Saved d2 Second
    $ trunkline draft save
    Saved d1 First
    Saved d2 Second
    $ echo more >> c; trunkline draft save --committed
    warning: your uncommitted edits of 1 file are in no draft
    Saved d1 First
    Saved d2 Second
    $ trunkline draft save
    Added your edits of 1 file to the newest commit.
    Saved d1 First
    Saved d3 Second
    $ elsewhere 'sed -i s/5/five/ a'
    $ trunkline pull; trunkline status
    At trunk 2; 1 file changed.
    Based on trunk 2.
    Local commits, oldest first:
      <id> First (1 file), saved as d1
      <id> Second (3 files), saved as d3
    Nothing to commit.
    $ trunkline draft save
    Saved d4 First
    Saved d5 Second
    $ trunkline submit d4
    Landed as 3.
    $ elsewhere 'sed -i s/one/uno/ a'
    $ echo uncommitted > d; trunkline pull; trunkline status; echo $(cat a c d)
    1 commit has landed through review, and left your stack.
    At trunk 4; 1 file changed.
    Based on trunk 4.
    Local commits, oldest first:
      <id> Second (3 files), saved as d5
    Not committed:
      added    d
    uno 2 3 4 five 6 7 8 nine b more uncommitted
    $ rm d; trunkline draft save; trunkline submit
    Saved d6 Second
    Landed as 5.
    $ trunkline pull; trunkline status; echo $(cat a c)
    1 commit has landed through review, and left your stack.
    At trunk 5; 3 files changed.
    Based on trunk 5.
    Nothing to commit.
    uno 2 3 4 five 6 7 8 nine b more
    ");
}

#[test]
fn what_a_commit_gained_after_its_last_save_survives_the_land_of_its_draft() {
    let script = "sed -i s/1/one/ a; echo mistake > c; trunkline draft save -m Change
        rm c; sed -i s/one/uno/ a; trunkline commit --amend
        trunkline submit
        trunkline submit d1
        trunkline draft save
        trunkline land
        echo edited > b; trunkline pull; trunkline status; trunkline diff --stack --stat
        trunkline land; ls; head -1 a";
    assert_snapshot!(in_every_kind(TWO_FILES, script), @r#"
    $ sed -i s/1/one/ a; echo mistake > c; trunkline draft save -m Change
    New files in this commit:
      c
    Saved d1 Change
    $ rm c; sed -i s/one/uno/ a; trunkline commit --amend
    Amended <id> Change (1 file).
    $ trunkline submit
    Error: the newest commit has changed since it was saved
    Hint: run `trunkline draft save` first, or land the saved version with `trunkline submit d1`
    [exit 1]
    $ trunkline submit d1
    Landed as 2.
    $ trunkline draft save
    Error: this change has landed as 2, so its draft can no longer change; use a new change id
    Hint: run `trunkline pull`, which keeps what has not landed, and save again
    [exit 1]
    $ trunkline land
    Error: the change id "<id>" landed as 2 with other file changes; use a new id
    Hint: if the commit has landed as a draft, `trunkline pull` keeps what you have added to it
    [exit 1]
    $ echo edited > b; trunkline pull; trunkline status; trunkline diff --stack --stat
    Your commit differs from what has landed. The new commit <id> holds the difference:
      a
      c
    1 commit has landed through review, and left your stack.
    At trunk 2; 2 files changed.
    Based on trunk 2.
    Local commits, oldest first:
      <id> Change (2 files)
    Not committed:
      modified b
         +1     -1  a
         +1     -1  b
         +0     -1  c
    $ trunkline land; ls; head -1 a
    Landed as 3.
    a
    b
    uno
    "#);
}

#[test]
fn a_commit_that_was_rebased_both_here_and_on_the_server_leaves_without_a_trace() {
    let script = "sed -i s/1/one/ a; trunkline draft save -m Change
        elsewhere 'sed -i s/5/five/ a'; trunkline pull
        elsewhere 'sed -i s/five/cinco/ a'; trunkline draft rebase > /dev/null; trunkline submit
        trunkline pull; trunkline status; echo $(cat a)";
    assert_snapshot!(in_every_kind(TWO_FILES, script), @"
    $ sed -i s/1/one/ a; trunkline draft save -m Change
    Saved d1 Change
    $ elsewhere 'sed -i s/5/five/ a'; trunkline pull
    At trunk 2; 1 file changed.
    $ elsewhere 'sed -i s/five/cinco/ a'; trunkline draft rebase > /dev/null; trunkline submit
    Landed as 4.
    $ trunkline pull; trunkline status; echo $(cat a)
    1 commit has landed through review, and left your stack.
    At trunk 4; 1 file changed.
    Based on trunk 4.
    Nothing to commit.
    one 2 3 4 cinco 6 7 8 9
    ");
}

#[test]
fn an_aborted_pull_brings_back_a_landed_draft_and_the_next_pull_drops_it_again() {
    let script = "sed -i s/1/one/ a; trunkline draft save -m First
        echo ours > b; trunkline commit -m Second
        trunkline submit d1; elsewhere 'echo theirs > b; sed -i s/one/uno/ a'
        trunkline pull 2>&1 | sed -n 1p
        trunkline pull --abort; trunkline status; echo $(cat a b)
        trunkline pull > /dev/null 2>&1; echo both > b; trunkline land; echo $(cat a b)";
    assert_snapshot!(in_every_kind(TWO_FILES, script), @"
    $ sed -i s/1/one/ a; trunkline draft save -m First
    Saved d1 First
    $ echo ours > b; trunkline commit -m Second
    Committed <id> Second (1 file).
    $ trunkline submit d1; elsewhere 'echo theirs > b; sed -i s/one/uno/ a'
    Landed as 2.
    $ trunkline pull 2>&1 | sed -n 1p
    1 commit has landed through review, and left your stack.
    [exit 3]
    $ trunkline pull --abort; trunkline status; echo $(cat a b)
    At trunk 1; the pull is aborted.
    Based on trunk 1.
    Local commits, oldest first:
      <id> First (1 file), saved as d1
      <id> Second (1 file)
    Nothing to commit.
    one 2 3 4 5 6 7 8 9 ours
    $ trunkline pull > /dev/null 2>&1; echo both > b; trunkline land; echo $(cat a b)
    Landed as 4.
    uno 2 3 4 5 6 7 8 9 both
    ");
}

#[test]
fn a_draft_is_taken_over_on_another_machine_and_no_save_is_overwritten_unseen() {
    let script = r#"there() (cd ../there && TRUNKLINE_CACHE_DIR=$top/cache-there trunkline "$@")
        sed -i s/1/one/ a; ln -s a link; trunkline commit -m First; mkdir dir; mv b dir; trunkline draft save -m Second
        elsewhere 'echo later > later'
        (cd ..; TRUNKLINE_CACHE_DIR=$top/cache-there trunkline checkout there later)
        echo edited > ../there/later; there draft take d2
        there revert later; there draft take d2; there status; (cd ../there; echo $(find * | sort))
        echo theirs > ../there/dir/b; there draft save
        trunkline draft save
        trunkline draft take d3; cat dir/b
        trunkline draft rebase; echo ours > dir/b; trunkline draft save
        there draft save --force; trunkline draft take d1; ls
        there submit; there pull; trunkline pull; trunkline status; cat dir/b later"#;
    assert_snapshot!(in_every_kind(TWO_FILES, script), @r#"
    $ there() (cd ../there && TRUNKLINE_CACHE_DIR=$top/cache-there trunkline "$@")
    $ sed -i s/1/one/ a; ln -s a link; trunkline commit -m First; mkdir dir; mv b dir; trunkline draft save -m Second
    Committed <id> First (2 files).
    Saved d1 First
    Saved d2 Second
    $ elsewhere 'echo later > later'
    New files in this commit:
      later
    $ (cd ..; TRUNKLINE_CACHE_DIR=$top/cache-there trunkline checkout there later)
    Checked out 1 file of trunk 2 into there.
    $ echo edited > ../there/later; there draft take d2
    Error: this working copy holds work that has neither landed nor been saved as a draft
    Hint: save it with `trunkline draft save`, land it, or take the draft in another working copy
    [exit 1]
    $ there revert later; there draft take d2; there status; (cd ../there; echo $(find * | sort))
    Reverted 1 file.
    Based on trunk 1, with these commits:
      d1 First
      d2 Second
    Based on trunk 1.
    Local commits, oldest first:
      <id> First (2 files), saved as d1
      <id> Second (2 files), saved as d2
    Nothing to commit.
    a dir dir/b link
    $ echo theirs > ../there/dir/b; there draft save
    Added your edits of 1 file to the newest commit.
    Saved d1 First
    Saved d3 Second
    $ trunkline draft save
    Error: admin has saved d3, which is newer than the version of that draft in your stack
    Hint: `trunkline draft diff d3` shows that version, and `trunkline draft take d3` continues from it
    Hint: if you have unsaved work here, take the draft in another working copy, and copy your edits there
    [exit 3]
    $ trunkline draft take d3; cat dir/b
    Based on trunk 1, with these commits:
      d1 First
      d3 Second
    theirs
    $ trunkline draft rebase; echo ours > dir/b; trunkline draft save
    Rebased d3 onto trunk 2 as d5.
    The draft needs nothing more; `trunkline submit d5` lands it.
    Added your edits of 1 file to the newest commit.
    Saved d6 First
    Saved d7 Second
    $ there draft save --force; trunkline draft take d1; ls
    Saved d6 First
    Saved d8 Second
    warning: the draft has a newer version, d6
    Based on trunk 1, with these commits:
      d1 First
    a
    b
    link
    $ there submit; there pull; trunkline pull; trunkline status; cat dir/b later
    Landed as 4.
    2 commits have landed through review, and left your stack.
    At trunk 4; 5 files changed.
    1 commit has landed through review, and left your stack.
    At trunk 4; 5 files changed.
    Based on trunk 4.
    Nothing to commit.
    theirs
    later
    "#);
}

#[test]
fn a_working_copy_of_a_draft_shows_its_files_and_lands_nothing() {
    for kind in Kind::all() {
        let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
        cluster.shell("cd work; echo draft > a; rm b; echo '*.o' > .gitignore; trunkline draft save -m Draft").ok();
        elsewhere(&cluster, "echo later > c");
        for (at, revision, files) in [("d1", "1+d1", "a\n"), ("head+d1", "2+d1", "a\nc\n")] {
            let made = cluster.shell(&format!("{} job --at {at} --json", kind.command())).json();
            assert_eq!(made["revision"], revision);
            assert_eq!(cluster.shell("cd job; touch built.o; ls | grep -v built").ok(), files);
            assert_eq!(cluster.run_in("job", "status --json").json()["changes"], json!([]));
            cluster.write("job/a", "edited\n");
            for command in [
                "commit -m M",
                "land -m M",
                "pull",
                "draft save -m M",
                "draft take d1",
                "backout 1",
            ] {
                let refusal = cluster.run_in("job", &format!("{command} --json")).error_json(1);
                assert!(
                    refusal["message"].as_str().unwrap().contains("only for reading"),
                    "{refusal}"
                );
            }
            assert_eq!(cluster.run("release job").code(), 1);
            if kind == Kind::Mount {
                cluster.run("daemon stop").ok();
                assert_eq!(cluster.run("mount job --at 2").code(), 1);
            }
            cluster.run_in("job", "revert a").ok();
            assert_eq!(cluster.read("job/a"), "draft\n");
            cluster.run("release job").ok();
        }
        assert_eq!(cluster.run("head").ok(), "2\n");
    }
}

#[test]
fn every_read_takes_a_draft_and_names_the_paths_that_keep_it_off_a_number() {
    let cluster = Kind::Plain.in_new_cluster("seq 1 9 > a; mkdir src; echo b > src/b");
    let script = "sed -i s/1/one/ a; trunkline commit -m First; mkdir new; echo c > new/c; trunkline draft save -m Second
        elsewhere 'echo later > later'; cd ..
        trunkline ls --at d1; trunkline ls --at head+d2
        trunkline cat new/c --at 2+d2 --json
        trunkline diff --from head --to head+d2 --stat
        trunkline checkout job --at d2 src; cd job; trunkline paths add new; cat new/c; trunkline status; cd ..
        elsewhere 'sed -i s/9/nine/ a; echo file > new'
        trunkline cat src/b --at head+d2
        trunkline checkout other --at 3+d1; ls -d other
        trunkline submit d1
        trunkline draft rebase d2
        trunkline draft rebase d1; trunkline cat a --at d3 | paste -s
        trunkline draft abandon d2; trunkline draft list
        trunkline cat a --at d99
        trunkline log --at d1";
    assert_snapshot!(transcript(&cluster, "work", script), @r#"
    $ sed -i s/1/one/ a; trunkline commit -m First; mkdir new; echo c > new/c; trunkline draft save -m Second
    Committed <id> First (1 file).
    New files in this commit:
      new/c
    Saved d1 First
    Saved d2 Second
    $ elsewhere 'echo later > later'; cd ..
    New files in this commit:
      later
    $ trunkline ls --at d1; trunkline ls --at head+d2
    a
    src/
    a
    later
    new/
    src/
    $ trunkline cat new/c --at 2+d2 --json
    {"mode":"file","revision":"2+d2","seq":2,"size":2,"text":"c\n"}
    $ trunkline diff --from head --to head+d2 --stat
         +1     -1  a
         +1     -0  new/c
    $ trunkline checkout job --at d2 src; cd job; trunkline paths add new; cat new/c; trunkline status; cd ..
    Checked out 1 file of trunk 1+d2 into job.
    new
    src
    c
    Based on trunk 1+d2.
    This copy of the draft version d2 is for reading and testing.
    Nothing to commit.
    $ elsewhere 'sed -i s/9/nine/ a; echo file > new'
    New files in this commit:
      new
    $ trunkline cat src/b --at head+d2
    Error: d2 cannot be laid over trunk 3, which has other files at the same paths; read d2 on its own base, or rebase the draft
      a
      new/c
    [exit 3]
    $ trunkline checkout other --at 3+d1; ls -d other
    Error: d1 cannot be laid over trunk 3, which has other files at the same paths; read d1 on its own base, or rebase the draft
      a
    ls: cannot access 'other': No such file or directory
    [exit 2]
    $ trunkline submit d1
    Error: lands after the draft's base touched the same paths; rebase the draft, then submit again
      a (touched by 3)
    Hint: `trunkline draft rebase d1` merges it onto the head
    [exit 3]
    $ trunkline draft rebase d2
    Error: the draft no longer fits the trunk: "new/c" lies beneath the file "new"; delete that too
      new/c
    Hint: in a working copy, run `trunkline draft take <id>` and `trunkline pull`, resolve the conflicts that each reports, and run `trunkline draft save`
    [exit 3]
    $ trunkline draft rebase d1; trunkline cat a --at d3 | paste -s
    Rebased d1 onto trunk 3 as d3.
    The draft needs nothing more; `trunkline submit d3` lands it.
    one	2	3	4	5	6	7	8	nine
    $ trunkline draft abandon d2; trunkline draft list
    Abandoned d2 Second
    VERSION  SAVED             AUTHOR  STATUS  SUBJECT
    d3       <date>  admin   ready   First
    $ trunkline cat a --at d99
    Error: there is no version d99
    [exit 1]
    $ trunkline log --at d1
    error: invalid value 'd1' for '--at <N>': a draft has not landed; write a trunk number, `head`, a branch or a tag

    For more information, try '--help'.
    [exit 2]
    "#);

    for node in ["replica-1", "cache-1"] {
        for revision in ["d2", "2+d2", "2%2Bd2"] {
            assert_eq!(cluster.get(node, &format!("/v1/file/{revision}/new/c")).body, b"c\n");
        }
        assert_eq!(cluster.get(node, "/v1/file/head/new").body, b"file\n");
        assert_eq!(cluster.get(node, "/v1/changeset/head").json()["seq"], 3);
        assert_eq!(cluster.get(node, "/v1/tree/d2/new").json()["entries"][0]["name"], "c");
        let answer = cluster.curl(node, "/v1/tree/head+d3/", &["--include"]);
        assert!(String::from_utf8_lossy(&answer.body).contains("trunkline-revision: 3+d3"));
        let conflict = cluster.get(node, "/v1/tree/head+d2/");
        assert_eq!((conflict.status, &conflict.json()["paths"]), (409, &json!(["a", "new/c"])));
        let statuses =
            ["d99", "d1+2", "head+"].map(|at| cluster.get(node, &format!("/v1/tree/{at}/")).status);
        assert_eq!(statuses, [404, 400, 400]);
    }
}

#[test]
fn a_land_can_assert_that_paths_are_unchanged() {
    let cluster = Kind::Plain.in_new_cluster("echo a > a; mkdir lib; echo b > lib/b");
    let script = "elsewhere 'echo new > lib/c'
        echo edited > a; trunkline land -m Edit --unchanged lib --unchanged absent
        trunkline land --unchanged lib/b --unchanged absent";
    assert_snapshot!(transcript(&cluster, "work", script), @r#"
    $ elsewhere 'echo new > lib/c'
    New files in this commit:
      lib/c
    $ echo edited > a; trunkline land -m Edit --unchanged lib --unchanged absent
    warning: there is no file or folder "absent", so only a land that creates it will match
    Error: lands after the base touched paths that must be unchanged; read them again, then land on a newer base
      lib (touched by 2)
    [exit 3]
    $ trunkline land --unchanged lib/b --unchanged absent
    warning: there is no file or folder "absent", so only a land that creates it will match
    Landed as 3.
    "#);
}

#[test]
fn a_large_draft_stays_out_of_the_log_until_it_is_submitted() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    let make = "head -c 20M /dev/urandom > large; mkdir many; seq 5000 | split -l 1 -a 3 - many/";
    cluster.shell(&format!("cd work; {make}; trunkline draft save -m Large")).ok();
    let staged_bytes = cluster.metric("replica-1", "trunkline_staged_bytes_total");
    assert!(staged_bytes > 20 << 20);
    assert_eq!(cluster.metric("replica-1", "trunkline_uploaded_bytes_total"), 0);
    cluster.shell("cd work; echo edited > b; trunkline draft save").ok();
    assert!(cluster.metric("replica-1", "trunkline_staged_bytes_total") - staged_bytes < 10_000);

    let compare = |at: &str| {
        let checkout =
            format!("TRUNKLINE_CACHE_DIR=$PWD/cache-{at} trunkline checkout {at} --at {at}");
        cluster.shell(&format!("{checkout}; diff -r -x .trunkline work {at}")).ok();
    };
    compare("d2");
    assert_eq!(cluster.run("submit d2 --json").json(), json!({"seq": 2}));
    cluster.wait_until_stored(2);
    cluster.wipe("cache-1");
    cluster.shell("rm -r cluster/blobs/staging").ok();
    cluster.restart();
    compare("2");
    cluster.run("verify").ok();
}

#[test]
fn a_save_that_is_killed_anywhere_never_looks_like_another_machines_and_loses_no_edit() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let (cluster, mut round) = (Kind::Plain.in_new_cluster(TWO_FILES), 0);
    at_every_point(|killer| {
        round += 1;
        cluster
            .shell(&format!(
                "cd work; echo first {round} > a; trunkline draft save -m Change; echo {round} > a"
            ))
            .ok();
        let was_killed = was_killed(&cluster, killer, "draft save");
        // In every other round the draft lands as it is, with or without the killed save.
        let id = cluster.run_in("work", "draft show --json").json()["id"].clone();
        let next = match round % 2 {
            0 => {
                "echo more >> b; trunkline draft save; trunkline submit; trunkline pull".to_owned()
            }
            _ => format!(
                "trunkline submit {id}; trunkline pull; echo more >> b; trunkline land -m Rest"
            ),
        };
        cluster.shell(&format!("cd work; {next}")).ok();
        assert_eq!(cluster.run("cat a").ok(), format!("{round}\n"), "{killer}");
        let status = cluster.run_in("work", "status --json").json();
        assert_eq!([&status["changes"], &status["commits"]], [&json!([]); 2], "{killer}");
        was_killed
    });
}

#[test]
fn a_take_that_is_killed_anywhere_can_be_run_again() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    cluster.shell("cd work; echo one > a; echo new > c; trunkline draft save -m One; trunkline release --force ../work").ok();
    elsewhere(&cluster, "echo later > later");
    cluster
        .shell("trunkline checkout work; cd work; rm b; echo two > a; trunkline draft save -m Two")
        .ok();
    at_every_point(|killer| {
        let was_killed = was_killed(&cluster, killer, "draft take d1");
        let take = |version| {
            cluster
                .shell(&format!(
                    "cd work; trunkline draft take {version} > /dev/null; grep -m1 . *"
                ))
                .ok()
        };
        assert_eq!(take("d1"), "a:one\nb:b\nc:new\n", "{killer}");
        assert_eq!(take("d2"), "a:two\nlater:later\n", "{killer}");
        was_killed
    });
}

#[test]
fn a_submit_without_a_name_lands_only_versions_that_this_working_copy_has_held() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    let people = with_people(&cluster);
    let script = format!(
        "{people}
        echo lower > a; trunkline commit -m Lower; echo upper > b; trunkline draft save -m Upper
        trunkline checkout ../bob >/dev/null; bob() (cd ../bob; as bob draft take $1; echo bob > $2; as bob draft save) >/dev/null 2>&1
        bob d2 b; trunkline submit
        trunkline draft save --force; bob d1 a; trunkline draft rebase; trunkline submit --wait
        trunkline draft save --force; elsewhere 'echo c > c' 2>/dev/null; trunkline draft rebase
        echo forgotten > b; trunkline submit; trunkline cat a; trunkline cat b"
    );
    assert_snapshot!(transcript(&cluster, "work", &script), @r#"
    $ as() { TRUNKLINE_TOKEN=$(cat "$top/tokens/$1") trunkline "${@:2}"; }
    $ echo lower > a; trunkline commit -m Lower; echo upper > b; trunkline draft save -m Upper
    Committed <id> Lower (1 file).
    Saved d1 Lower
    Saved d2 Upper
    $ trunkline checkout ../bob >/dev/null; bob() (cd ../bob; as bob draft take $1; echo bob > $2; as bob draft save) >/dev/null 2>&1
    $ bob d2 b; trunkline submit
    Error: bob has saved d3, which is newer than the version of that draft in your stack
    Hint: `trunkline draft diff d3` shows that version, and `trunkline draft take d3` continues from it
    Hint: if you have unsaved work here, take the draft in another working copy, and copy your edits there
    [exit 3]
    $ trunkline draft save --force; bob d1 a; trunkline draft rebase; trunkline submit --wait
    Saved d1 Lower
    Saved d4 Upper
    warning: d6 also has the changes of d5, which bob has saved beneath it; read them and `trunkline draft diff d6` and each draft beneath it before you approve or submit it
    Rebased d4 onto trunk 1 as d6.
    The draft needs nothing more; `trunkline submit d6` lands it.
    Error: bob has saved d5, which is newer than the version of that draft in your stack
    Hint: `trunkline draft diff d5` shows that version, and `trunkline draft take <id>` puts the drafts above it onto that version
    Hint: if you have unsaved work here, take the draft in another working copy, and copy your edits there
    [exit 3]
    $ trunkline draft save --force; elsewhere 'echo c > c' 2>/dev/null; trunkline draft rebase
    Saved d7 Lower
    Saved d8 Upper
    Rebased d8 onto trunk 2 as d10.
    The draft needs nothing more; `trunkline submit d10` lands it.
    $ echo forgotten > b; trunkline submit; trunkline cat a; trunkline cat b
    warning: your uncommitted edits of 1 file are not part of d10
    Landed as 4.
    lower
    upper
    "#);
}

#[test]
fn the_difference_between_versions_shows_that_a_save_undoes_another_land() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    let script = "sed -i s/1/one/ a; cp a ../mine; trunkline draft save -m Mine
        elsewhere 'sed -i s/9/nine/ a'
        trunkline pull >/dev/null 2>&1; cp ../mine a; trunkline draft save
        trunkline draft diff d2 --from d1";
    let shown = transcript(&cluster, "work", script);
    assert!(shown.contains("-nine\n+9\n") && shown.contains("whole change"), "{shown}");
}

#[test]
fn a_need_names_its_draft_in_a_stack_and_a_vote_that_does_not_count_says_so() {
    let (cluster, people) = under_policy();
    let script = format!(
        "{people}
        echo lower > a; trunkline commit -m Lower >/dev/null; echo upper > a; as ada draft save -m Upper
        as bob review d2 --approve
        as ci review d2 --block | sed -n 1p; as ada review d2 --approve | sed -n 1p
        as ada draft show | grep -A3 Votes
        as bob review d2 -m Why --line b:1"
    );
    assert_snapshot!(transcript(&cluster, "work", &script), @r#"
    $ as() { TRUNKLINE_TOKEN=$(cat "$top/tokens/$1") trunkline "${@:2}"; }
    $ echo lower > a; trunkline commit -m Lower >/dev/null; echo upper > a; as ada draft save -m Upper
    Saved d1 Lower
    Saved d2 Upper
    $ as bob review d2 --approve
    Approved d2.
    The draft still needs:
      in d1, "a" needs 1 approval from an owner who is not an author (bob)
      in d1, "a" needs ci to report that the check `test` passed
      in d2, "a" needs ci to report that the check `test` passed
    $ as ci review d2 --block | sed -n 1p; as ada review d2 --approve | sed -n 1p
    Blocked d2, but only an owner's block keeps a draft from landing.
    Approved d2, but an author's approval does not count.
    $ as ada draft show | grep -A3 Votes
    Votes:
      bob approved d2
      ci blocked d2, but only an owner's block keeps a draft from landing
      ada approved d2, but an author's approval does not count
    $ as bob review d2 -m Why --line b:1
    Error: d2 does not change b
    Hint: `trunkline draft show d2` lists its paths, which start at the repository's root
    [exit 1]
    "#);
}

#[test]
fn a_draft_in_the_middle_of_a_stack_is_revised_as_the_guide_says() {
    let script = "sed -i s/1/one/ a; trunkline commit -m Lower; sed -i s/9/nine/ a; trunkline draft save -m Upper
        trunkline draft take d1; sed -i s/one/ONE/ a; trunkline draft save
        trunkline submit d2 --wait
        trunkline draft take d2
        trunkline draft rebase d2; trunkline draft take d4; sed -n '1p;9p' a
        trunkline draft save -m Unused
        trunkline show d4
        trunkline submit; trunkline pull --to head; trunkline show head | sed -n 1p; trunkline backout head";
    assert_snapshot!(in_every_kind(TWO_FILES, script), @r"
    $ sed -i s/1/one/ a; trunkline commit -m Lower; sed -i s/9/nine/ a; trunkline draft save -m Upper
    Committed <id> Lower (1 file).
    Saved d1 Lower
    Saved d2 Upper
    $ trunkline draft take d1; sed -i s/one/ONE/ a; trunkline draft save
    Based on trunk 1, with these commits:
      d1 Lower
    Added your edits of 1 file to the newest commit.
    Saved d3 Lower
    $ trunkline submit d2 --wait
    Error: the draft cannot land as it is:
    - d2 needs a rebase, because d1 beneath it has been replaced
    Hint: `trunkline draft rebase d2` merges it onto the head
    [exit 1]
    $ trunkline draft take d2
    warning: d2 needs a rebase, because d1 beneath it has been replaced; run `trunkline draft rebase`, and take the new version
    Based on trunk 1, with these commits:
      d1 Lower
      d2 Upper
    $ trunkline draft rebase d2; trunkline draft take d4; sed -n '1p;9p' a
    Rebased d2 onto trunk 1 as d4.
    The draft needs nothing more; `trunkline submit d4` lands it.
    Based on trunk 1, with these commits:
      d3 Lower
      d4 Upper
    ONE
    nine
    $ trunkline draft save -m Unused
    warning: there were no edits for a new commit, so the message was not used; `trunkline commit --amend -m MESSAGE` changes the newest commit's message
    Saved d3 Lower
    Saved d4 Upper
    $ trunkline show d4
    Error: d4 is a version of a draft
    Hint: run `trunkline draft show d4`
    [exit 2]
    $ trunkline submit; trunkline pull --to head; trunkline show head | sed -n 1p; trunkline backout head
    Landed as 3.
    2 commits have landed through review, and left your stack.
    At trunk 3; 1 file changed.
    Land 3
    Committed <id> Back out 3: Upper (1 file).
    ");
}

#[test]
fn a_draft_that_conflicts_with_its_revised_parent_is_resolved_once_the_parent_has_landed() {
    let cluster = Kind::Plain.in_new_cluster(TWO_FILES);
    let script =
        "echo lower > b; trunkline commit -m Lower; echo upper >> b; trunkline draft save -m Upper
        trunkline draft take d1; echo revised > b; trunkline draft save; trunkline draft rebase d2
        trunkline submit; trunkline draft take d2; trunkline pull
        sed -i '/^[<=>]/d; /lower/d' b; trunkline draft save; trunkline submit";
    let shown = transcript(&cluster, "work", script);
    assert_eq!(shown.matches("[exit 3]").count(), 2, "{shown}");
    assert_eq!(cluster.run("cat b").ok(), "upper\nrevised\n", "{shown}");
}
