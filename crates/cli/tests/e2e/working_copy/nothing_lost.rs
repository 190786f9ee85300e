//! Corners in which local work could vanish, or the wrong thing land.

use insta::assert_snapshot;
use serde_json::json;
use trunkline_client::{Client, Config};
use trunkline_model::{
    BLOB_BYTES_MAX, Change, ChangeId, Changes, Chunk, ChunkList, ContentId, FileEntry, Mode,
    Object, ObjectKind, Seq, pack_content,
};
use trunkline_protocol::{LandRequest, NewChangeset};

use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::Cluster;

const FILES: &str = "seq 9 > list; seq 5 > other";

#[test]
fn a_committed_version_that_the_file_no_longer_holds_is_kept() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/5/precious/ list; echo dear > n; trunkline commit -m Ours; seq 9 > list; rm n
        elsewhere 'sed -i s/5/theirs/ list; mkdir n; echo x > n/x'
        trunkline pull 2>&1 | grep -v Hint
        trunkline status
        grep -rI 'precious\|dear' . | sort
        trunkline land > /dev/null 2>&1
        sed -i '/^[<=>t]/d' list; rm n~local; trunkline land; trunkline cat list | xargs
    "), @r#"
    $ sed -i s/5/precious/ list; echo dear > n; trunkline commit -m Ours; seq 9 > list; rm n
    Committed <id> Ours (2 files).
    $ elsewhere 'sed -i s/5/theirs/ list; mkdir n; echo x > n/x'
    New files in this commit:
      n/x
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 1, "Ours"
      list
      n~local
    [exit 3]
    $ trunkline status
    Based on trunk 2.
    Local commits, oldest first:
      <id> Ours (empty)
    Conflicts to resolve:
      list: edit it until the markers are gone
      n~local: it was in a land's way; move it, remove it or `resolve` it
    Not committed, and set aside until the pull is finished:
      list
      n~local
    A pull has stopped at commit 1 of 1, "Ours". Run `trunkline pull --continue` or `--abort`.
    $ grep -rI 'precious\|dear' . | sort
    ./list:precious
    ./n~local:dear
    $ trunkline land > /dev/null 2>&1
    [exit 3]
    $ sed -i '/^[<=>t]/d' list; rm n~local; trunkline land; trunkline cat list | xargs
    Landed as 3.
    1 2 3 4 precious 6 7 8 9
    "#);
}

#[test]
fn the_version_of_an_earlier_commit_is_kept_too() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/5/first/ list; trunkline commit -m First; seq 9 > list; trunkline commit -m Second
        elsewhere 'sed -i s/5/theirs/ list'
        trunkline pull 2>&1 | grep -v Hint
        trunkline revert list; trunkline undo; grep -rI first .
    "), @r#"
    $ sed -i s/5/first/ list; trunkline commit -m First; seq 9 > list; trunkline commit -m Second
    Committed <id> First (1 file).
    Committed <id> Second (1 file).
    $ elsewhere 'sed -i s/5/theirs/ list'
    $ trunkline pull 2>&1 | grep -v Hint
    Error: moved to trunk 2, but these files did not merge in commit 1 of 2, "First"
      list
    [exit 3]
    $ trunkline revert list; trunkline undo; grep -rI first .
    Reverted 1 file.
    These files have conflicts:
      list
    Undid operation 5, revert.
    ./list:first
    "#);
}

#[test]
fn markers_do_not_land_under_any_name() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/5/ours/ list; trunkline commit -m Ours
        elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
        mv list moved; trunkline status
        trunkline land -m Moved 2>&1 | grep -v Hint
        mv moved ..; trunkline commit --amend; mv ../moved .
        trunkline land -m Back 2>&1 | grep -v Hint
        trunkline resolve moved
        trunkline resolve --keep-markers moved; trunkline land -m Meant
        echo more >> moved; trunkline commit -m More; mv moved again; trunkline land -m Again
    "), @r#"
    $ sed -i s/5/ours/ list; trunkline commit -m Ours
    Committed <id> Ours (1 file).
    $ elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
    [exit 3]
    $ mv list moved; trunkline status
    Based on trunk 2.
    Local commits, oldest first:
      <id> Ours (empty)
    Resolved, and to go back into their commits:
      list
    Conflicts to resolve:
      moved: edit it until the markers are gone
    A pull has stopped at commit 1 of 1, "Ours". Run `trunkline pull --continue` or `--abort`.
    $ trunkline land -m Moved 2>&1 | grep -v Hint
    Error: these files have conflicts that are not resolved in commit 1 of 1, "Ours"
      moved
    [exit 3]
    $ mv moved ..; trunkline commit --amend; mv ../moved .
    Amended <id> Ours (1 file).
    $ trunkline land -m Back 2>&1 | grep -v Hint
    Error: these files have conflicts that are not resolved
      moved
    [exit 3]
    $ trunkline resolve moved
    Error: these files still hold conflict markers
      moved
    Hint: edit them until no `<<<<<<<` or `>>>>>>>` line is left, or pass --keep-markers
    [exit 3]
    $ trunkline resolve --keep-markers moved; trunkline land -m Meant
    Resolved 1 conflict.
    New files in this commit:
      moved
    Landed 2 commits as 3 to 4.
    $ echo more >> moved; trunkline commit -m More; mv moved again; trunkline land -m Again
    Committed <id> More (1 file).
    Landed 2 commits as 5 to 6.
    "#);
}

/// The rename excuses the markers, but the resolution goes into its commit without the deletion.
#[test]
fn markers_can_be_kept_in_a_file_that_is_renamed_onto_a_conflict() {
    let start = "seq 9 > list; echo '<<<<<<< ours' > guide; trunkline resolve --keep-markers guide";
    let shown = in_every_kind(
        start,
        r"
        sed -i s/5/ours/ list; trunkline commit -m Ours
        elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
        mv guide list; trunkline resolve --keep-markers .; trunkline land -m Moved
        ",
    );
    assert!(shown.contains("Landed 2 commits as 3 to 4."), "{shown}");
}

/// Land 2 edits `list`, and land 3 deletes and ignores it.
fn list_is_edited_and_then_ignored(kind: Kind) -> Cluster {
    let cluster = kind.in_new_cluster(FILES);
    elsewhere(&cluster, "sed -i s/1/one/ list");
    elsewhere(&cluster, "rm list; echo list > .gitignore");
    cluster.run_in("work", "pull").ok();
    cluster
}

#[test]
fn a_backout_takes_no_ignored_file_into_its_commit() {
    for kind in Kind::all() {
        let cluster = list_is_edited_and_then_ignored(kind);
        cluster.shell("(echo one; seq 2 9; echo secret) > work/list").ok();
        let before = cluster.read("work/list");
        for land in [2, 3] {
            let refused = cluster.run_in("work", &format!("backout {land}"));
            assert_eq!(refused.code(), 1, "{refused}");
            assert!(refused.to_string().contains("in the way:\n- list"), "{refused}");
            assert_eq!(cluster.read("work/list"), before);
        }
        cluster.shell("(echo one; seq 2 9) > work/list").ok();
        cluster.run_in("work", "backout 3").ok();
    }
}

#[test]
fn a_file_that_was_removed_to_resolve_its_conflict_is_ignored_again() {
    let cluster = list_is_edited_and_then_ignored(Kind::Plain);
    for removal in ["trunkline revert list", "rm list; trunkline pull"] {
        assert_eq!(cluster.run_in("work", "backout 2").code(), 3);
        cluster.shell(&format!("set -e; cd work; {removal}; echo secret > list")).ok();
        assert_eq!(cluster.run_in("work", "status --json").json()["changes"], json!([]));
        cluster.shell("rm work/list").ok();
    }
}

/// Deletes a conflicted file, and does what the pull advises about the similar files that it names.
fn delete_and_continue_without(cluster: &Cluster, conflicted: &str, similar: &[&str]) {
    let refused = cluster.shell(&format!("cd work; rm {conflicted}; trunkline pull --continue"));
    assert_eq!(refused.code(), 3, "{refused}");
    assert!(similar.iter().all(|name| refused.to_string().contains(name)), "{refused}");
    let similar = similar.join(" ");
    let advice = format!("mv {similar} ..; trunkline pull --continue; cd ..; mv {similar} work");
    cluster.shell(&format!("set -e; cd work; {advice}")).ok();
}

#[test]
fn the_advice_for_a_deleted_conflicted_file_keeps_all_edits_of_a_tracked_file() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mine = "seq 9 > tracked; trunkline land -m Tracked
        echo ours >> list; trunkline commit -m First; echo later >> tracked; trunkline commit -m Second";
    cluster.shell(&format!("set -e; cd work; {mine}")).ok();
    elsewhere(&cluster, "echo theirs >> list");
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.shell("set -e; cd work; rm list; sed -i 1s/.*/during/ tracked").ok();
    let refused = cluster.run_in("work", "pull --continue");
    assert_eq!(refused.code(), 3, "{refused}");
    assert!(refused.to_string().contains("confirm a deletion with `trunkline resolve PATH`"));

    let advice = "trunkline resolve list; trunkline pull --continue; test ! -e list";
    let check = "(echo during; seq 2 9; echo later) | cmp - tracked";
    cluster.shell(&format!("set -e; cd work; {advice}; trunkline land -m Third; {check}")).ok();
}

#[test]
fn the_advice_for_a_conflicted_file_that_became_a_folder_keeps_that_folder() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    cluster.shell("set -e; cd work; echo ours >> list; trunkline commit -m Ours").ok();
    elsewhere(&cluster, "echo theirs >> list");
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.shell("set -e; cd work; rm list; mkdir list; echo during > list/part").ok();
    let refused = cluster.run_in("work", "pull --continue");
    assert_eq!(refused.code(), 3, "{refused}");
    let said = refused.to_string();
    assert!(said.contains("these conflicted files are gone: list\n"), "{said}");
    assert!(said.contains("`trunkline resolve PATH`") && !said.contains("revert"), "{said}");

    let advice = "trunkline resolve list; trunkline pull --continue";
    cluster.shell(&format!("set -e; cd work; {advice}; trunkline land -m Folder")).ok();
    assert_eq!(cluster.run("cat list/part").ok(), "during\n");
}

#[test]
fn the_advice_for_a_conflict_in_an_uncommitted_rename_takes_the_trunks_file() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    cluster.shell("set -e; cd work; mv list moved; echo ours >> moved").ok();
    elsewhere(&cluster, "echo theirs >> list");
    let stopped = cluster.run_in("work", "pull");
    assert_eq!(stopped.code(), 3, "{stopped}");
    assert!(stopped.to_string().contains("revert that name too"), "{stopped}");

    let advice = "trunkline revert list moved; trunkline pull --continue";
    cluster.shell(&format!("set -e; cd work; {advice}; trunkline cat list | cmp - list")).ok();
    let changes = &cluster.run_in("work", "status --json").json()["changes"];
    assert_eq!(changes.as_array().unwrap().len(), 0, "{changes}");
}

#[test]
fn the_advice_for_a_conflict_in_an_uncommitted_rename_keeps_new_files_at_the_old_name() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mine = "mv list moved; echo ours >> moved; mkdir list; echo new > list/part";
    cluster.shell(&format!("set -e; cd work; {mine}")).ok();
    elsewhere(&cluster, "echo theirs >> list");
    let stopped = cluster.run_in("work", "pull");
    assert_eq!(stopped.code(), 3, "{stopped}");
    assert!(stopped.to_string().contains("move away whatever is at the old name"), "{stopped}");

    let advice = "trunkline revert moved; mv list aside; trunkline revert list";
    let script = format!(
        "set -e; cd work; {advice}; trunkline pull --continue; grep new aside/part; grep theirs list"
    );
    cluster.shell(&script).ok();
}

#[test]
fn a_new_file_from_before_a_pull_is_not_taken_for_the_new_name_of_a_conflicted_file() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mine = "echo 10 >> list; trunkline commit -m Ours; (cat list; echo private) > notes";
    cluster.shell(&format!("set -e; cd work; {mine}")).ok();
    elsewhere(&cluster, "rm list");
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    delete_and_continue_without(&cluster, "list", &["notes"]);
    let changes = &cluster.run_in("work", "status --json").json()["changes"];
    assert_eq!(changes[0]["path"], "notes", "{changes}");
}

#[test]
fn a_copy_made_during_a_pull_is_not_taken_for_the_new_name_of_a_conflicted_file() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let mine = "for file in list other; do echo mine >> $file; trunkline commit -m $file; done";
    cluster.shell(&format!("set -e; cd work; {mine}")).ok();
    elsewhere(&cluster, "rm list other");
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    // The first copy is there before `revert` deletes its file, and the second before its conflict.
    let copies = "seq 9 > list.bak; trunkline revert list; (seq 5; echo mine) > other.bak";
    cluster.shell(&format!("set -e; cd work; {copies}")).ok();
    assert_eq!(cluster.run_in("work", "pull --continue").code(), 3);
    delete_and_continue_without(&cluster, "other", &["list.bak", "other.bak"]);
    let changes = &cluster.run_in("work", "status --json").json()["changes"];
    assert_eq!([&changes[0]["path"], &changes[1]["path"]], ["list.bak", "other.bak"], "{changes}");
}

#[test]
fn a_new_file_that_a_restored_rule_hides_is_not_released() {
    let abort =
        "echo mine >> list; trunkline pull || true; echo dear > notes; trunkline pull --abort
        trunkline revert list";
    let back_out = "trunkline pull; echo dear > notes; trunkline backout 2; trunkline land";
    for script in [abort, back_out] {
        let cluster = Kind::Plain.in_new_cluster("seq 9 > list; echo notes > .gitignore");
        elsewhere(&cluster, "rm .gitignore; echo theirs >> list");
        cluster.shell(&format!("set -e; cd work; {script}")).ok();
        let release = cluster.run("release work");
        assert!(release.code() == 1 && release.to_string().contains("notes"), "{release}");
        assert_eq!(cluster.read("work/notes"), "dear\n");
    }
}

#[test]
fn a_backout_restores_a_file_that_is_now_ignored() {
    assert_snapshot!(in_every_kind("mkdir out; seq 3 | tee out/made > list", r"
        elsewhere 'rm -r out; echo 4 >> list'; elsewhere 'echo out > .gitignore'; trunkline pull
        trunkline backout 2; touch out/junk; trunkline drop; trunkline status
        trunkline land -m Back; trunkline ls out
    "), @"
    $ elsewhere 'rm -r out; echo 4 >> list'; elsewhere 'echo out > .gitignore'; trunkline pull
    Deleted files in this commit:
      out/made
    New files in this commit:
      .gitignore
    At trunk 3; 3 files changed.
    $ trunkline backout 2; touch out/junk; trunkline drop; trunkline status
    Committed <id> Back out 2: Elsewhere (2 files).
    Dropped <id> Back out 2: Elsewhere (2 files). The files are as they were.
    Based on trunk 3.
    Not committed:
      modified list
      added    out/made
    $ trunkline land -m Back; trunkline ls out
    New files in this commit:
      out/made
    Landed as 4.
    made
    ");
}

#[test]
fn our_version_of_a_file_that_was_deleted_and_ignored_lands() {
    assert_snapshot!(in_every_kind(FILES, r"
        echo ours > list; trunkline commit -m Ours; echo edited > other
        elsewhere 'rm list other; (echo list; echo other) > .gitignore'; trunkline pull > /dev/null 2>&1
        sed -i '/^[<=>]/d' list; trunkline pull --continue > /dev/null 2>&1
        sed -i '/^[<=>]/d' other; trunkline status
        trunkline land -m Edited; trunkline cat list; trunkline cat other
    "), @"
    $ echo ours > list; trunkline commit -m Ours; echo edited > other
    Committed <id> Ours (1 file).
    $ elsewhere 'rm list other; (echo list; echo other) > .gitignore'; trunkline pull > /dev/null 2>&1
    New files in this commit:
      .gitignore
    Deleted files in this commit:
      list
      other
    [exit 3]
    $ sed -i '/^[<=>]/d' list; trunkline pull --continue > /dev/null 2>&1
    [exit 3]
    $ sed -i '/^[<=>]/d' other; trunkline status
    Based on trunk 2.
    Local commits, oldest first:
      <id> Ours (1 file)
    Not committed:
      added    other
    A pull has stopped at your uncommitted edits. Run `trunkline pull --continue` or `--abort`.
    $ trunkline land -m Edited; trunkline cat list; trunkline cat other
    New files in this commit:
      other
    Landed 2 commits as 3 to 4.
    ours
    edited
    ");
}

#[test]
fn an_emptied_commit_takes_an_amend_and_never_lands_empty() {
    assert_snapshot!(in_every_kind(FILES, r"
        echo below > below; trunkline commit -m Below; sed -i s/5/ours/ list; trunkline commit -m Top
        elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
        trunkline revert list; echo top > top; trunkline commit --amend
        rm top; trunkline commit --amend; trunkline status
        trunkline land; trunkline log
        echo new > new; trunkline commit -m New; rm new; trunkline commit --amend; trunkline land
        cd ..; trunkline release work
    "), @"
    $ echo below > below; trunkline commit -m Below; sed -i s/5/ours/ list; trunkline commit -m Top
    Committed <id> Below (1 file).
    Committed <id> Top (1 file).
    $ elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
    [exit 3]
    $ trunkline revert list; echo top > top; trunkline commit --amend
    Reverted 1 file.
    Amended <id> Top (1 file).
    $ rm top; trunkline commit --amend; trunkline status
    Amended <id> Top (empty).
    Based on trunk 2.
    Local commits, oldest first:
      <id> Below (1 file)
      <id> Top (empty)
    Nothing to commit.
    $ trunkline land; trunkline log
    Landed as 3.
    3  <date>  admin  Below
    2  <date>  admin  Elsewhere
    1  <date>  admin  Elsewhere
    $ echo new > new; trunkline commit -m New; rm new; trunkline commit --amend; trunkline land
    Committed <id> New (1 file).
    Amended <id> New (empty).
    Error: the local commits change nothing
    Hint: add to the newest with `trunkline commit --amend`, or `trunkline drop` it
    [exit 1]
    $ cd ..; trunkline release work
    Released work.
    ");
}

#[test]
fn a_file_added_beneath_one_that_the_checkout_does_not_hold_is_moved_aside() {
    let cluster = Cluster::small();
    elsewhere(&cluster, FILES);
    cluster.run("checkout work list").ok();
    assert_snapshot!(transcript(&cluster, "work", r"
        mkdir other; echo ours > other/new; trunkline land -m Ours 2>&1 | grep -v Hint
        mv other~local ours; trunkline land -m Moved; trunkline cat ours/new
    "), @r#"
    $ mkdir other; echo ours > other/new; trunkline land -m Ours 2>&1 | grep -v Hint
    New files in this commit:
      other/new
    Error: these files have conflicts that are not resolved in commit 1 of 1, "Ours"
      other~local/new
    [exit 3]
    $ mv other~local ours; trunkline land -m Moved; trunkline cat ours/new
    Landed as 2.
    ours
    "#);
}

#[test]
fn reverting_a_conflict_and_dropping_a_commit_keep_what_was_committed() {
    assert_snapshot!(in_every_kind(FILES, r"
        sed -i s/5/precious/ list; echo dear > new; trunkline commit -m Ours
        elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
        trunkline revert --all; rm new; trunkline drop
        grep -rI dear .; trunkline undo; trunkline undo; grep precious list
    "), @"
    $ sed -i s/5/precious/ list; echo dear > new; trunkline commit -m Ours
    Committed <id> Ours (2 files).
    $ elsewhere 'sed -i s/5/theirs/ list'; trunkline pull > /dev/null 2>&1
    [exit 3]
    $ trunkline revert --all; rm new; trunkline drop
    Reverted 1 file.
    Dropped <id> Ours (1 file). The files are as they were.
    $ grep -rI dear .; trunkline undo; trunkline undo; grep precious list
    ./.trunkline/displaced/2/<id>-dropped/new:dear
    Undid operation 5, drop.
    These files have conflicts:
      list
    Undid operation 4, revert.
    precious
    ");
}

#[test]
fn submodule_links_keep_their_files_and_are_backed_out() {
    let link = |digit: &str| {
        format!(
            "git -C git update-index --add --cacheinfo 160000,{},link\n\
             git -C git -c user.name=A -c user.email=a@example.com commit -qm Link\n",
            digit.repeat(40)
        )
    };
    let transcripts = Kind::all().into_iter().map(|kind| {
        let cluster = Cluster::small();
        cluster
            .shell(&format!("git init -q git\n{}{}trunkline import git git", link("1"), link("2")))
            .ok();
        kind.make(&cluster, "work");
        transcript(
            &cluster,
            "work",
            r"
            echo precious > link/file; trunkline status; trunkline revert link/file
            (cd ..; trunkline release work); cat link/file
            trunkline backout 2; trunkline land; trunkline cat link | cut -c1-3
            rm link/file; cd ..; trunkline release work
        ",
        )
    });
    let mut transcripts: Vec<_> = transcripts.collect();
    transcripts.dedup();
    assert_snapshot!(transcripts.join("\nAnother kind:\n"), @"
    $ echo precious > link/file; trunkline status; trunkline revert link/file
    Based on trunk 2.
    Submodule folders with files of yours, which cannot land:
      link
    Nothing to commit.
    Reverted 0 files.
    $ (cd ..; trunkline release work); cat link/file
    Error: $ROOT/work holds work that has not landed
    Hint: see it with `trunkline status`; land it, or pass --force
    precious
    $ trunkline backout 2; trunkline land; trunkline cat link | cut -c1-3
    Committed <id> Back out 2: Link (1 file).
    Landed as 3.
    111
    $ rm link/file; cd ..; trunkline release work
    Released work.

    ");
}

/// Lands `bytes` as the file `large`, cut at fixed places as a custom client might.
fn land_in_other_chunks(cluster: &Cluster, bytes: &[u8]) {
    let parts = Vec::from_iter(bytes.chunks(BLOB_BYTES_MAX / 2));
    let blobs = Vec::from_iter(parts.iter().flat_map(|part| pack_content(part, Mode::File).1));
    let chunk = |blob: &Object| Chunk { blob: blob.id(), size: blob.plain_len() as u32 };
    let list = postcard::to_stdvec(&ChunkList(blobs.iter().map(chunk).collect())).unwrap();
    let (kind, length) = (ObjectKind::ChunkList, (list.len() as u32).to_le_bytes());
    let packed = [&[kind as u8][..], &length, &list].concat();
    let list = Object::verify(kind.id_of(&list), packed.into()).unwrap();
    let file =
        FileEntry { content: ContentId(list.id().0), size: bytes.len() as u64, mode: Mode::File };
    let draft = NewChangeset {
        change_id: ChangeId::new("custom").unwrap(),
        message: "Large".to_owned(),
        authorship: None,
        changes: Changes::new(vec![Change::write("large".parse().unwrap(), file)]).unwrap(),
        git_commit: None,
    };
    let manifest = cluster.manifest();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
        let mut staging = client.stage();
        for blob in blobs {
            staging.add_object(blob).await.unwrap();
        }
        staging.add_object(list).await.unwrap();
        let objects = staging.finish().await.unwrap();
        client
            .land(LandRequest {
                base: Seq::ZERO,
                base_id: None,
                stack: vec![draft],
                objects,
                ..Default::default()
            })
            .await
            .unwrap();
    });
}

#[test]
fn a_large_file_in_other_chunks_is_not_modified() {
    let transcripts = Kind::all().into_iter().map(|kind| {
        let cluster = Cluster::small();
        land_in_other_chunks(&cluster, &Vec::from_iter((0..3_000_000).map(|at| (at % 251) as u8)));
        ["unused", "work"].into_iter().for_each(|name| kind.make(&cluster, name));
        elsewhere(&cluster, "echo tail >> large");
        transcript(
            &cluster,
            "work",
            r"
            touch ../unused/large; trunkline release ../unused
            touch large; trunkline status
            printf x | dd of=large conv=notrunc status=none; trunkline status
            trunkline revert large; trunkline pull; tail -c 5 large
        ",
        )
    });
    let mut transcripts: Vec<_> = transcripts.collect();
    transcripts.dedup();
    assert_snapshot!(transcripts.join("\nAnother kind:\n"), @"
    $ touch ../unused/large; trunkline release ../unused
    Released ../unused.
    $ touch large; trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ printf x | dd of=large conv=notrunc status=none; trunkline status
    Based on trunk 1.
    Not committed:
      modified large
    $ trunkline revert large; trunkline pull; tail -c 5 large
    Reverted 1 file.
    At trunk 2; 1 file changed.
    tail
    ");
}

#[test]
fn a_change_to_a_file_that_was_renamed_and_then_deleted_is_a_conflict() {
    let script = "mv old new; trunkline commit -m Moved > /dev/null; rm new
        elsewhere 'echo theirs >> old'
        trunkline pull > /dev/null 2>&1; grep -c 'theirs' new";
    assert!(in_every_kind("seq 9 > old; echo 1 > other", script).ends_with("new\n2\n"));
}

#[test]
fn the_upper_folder_of_an_overlay_does_not_pass_for_a_checkout() {
    if !Kind::Overlay.is_possible() {
        return;
    }
    let cluster = Kind::Overlay.in_new_cluster("echo 1 | tee edited > untouched");
    let copy = "echo 2 > work/edited; cp -a work whole; umount work
        cp -a work/.trunkline/layers/upper rescued";
    cluster.shell(copy).ok();
    for folder in ["work/.trunkline/layers/upper", "rescued"] {
        assert_eq!(cluster.run_in(folder, "land -m Edit").code(), 1, "{folder}");
    }
    cluster.run_in("whole", "land -m Edit").ok();
    assert_eq!(cluster.run("ls").ok(), "edited\nuntouched\n");
}

#[test]
fn the_upper_folder_of_an_overlay_without_a_marker_does_not_pass_for_a_checkout() {
    if !Kind::Overlay.is_possible() {
        return;
    }
    // Commit a0f6f1e wrote no marker. A plain `cp -r` drops the overlay's extended attributes.
    for (command, copy) in [("true", "cp -a"), ("trunkline status", "cp -r")] {
        let cluster = Kind::Overlay.in_new_cluster("echo 1 | tee edited > untouched");
        let rescue = format!(
            "(cd work; rm .trunkline/overlay; echo 2 > edited; {command}); umount work
            {copy} work/.trunkline/layers/upper rescued"
        );
        cluster.shell(&rescue).ok();
        assert_eq!(cluster.run_in("rescued", "land -m Edit").code(), 1, "{copy}");
    }
}

#[test]
fn a_copy_of_an_upper_folder_without_any_marker_lands_no_deletion_that_is_not_confirmed() {
    if !Kind::Overlay.is_possible() {
        return;
    }
    let cluster = Kind::Overlay.in_new_cluster("echo 1 | tee edited unwanted > untouched");
    let rescue = "rm work/.trunkline/overlay; echo 2 > work/edited; umount work
        cp -r work/.trunkline/layers/upper rescued";
    cluster.shell(rescue).ok();
    for _ in 0..2 {
        assert_eq!(cluster.run_in("rescued", "land -m Edit").code(), 3);
    }
    let settle = "trunkline revert untouched; trunkline resolve unwanted; trunkline land -m Edit";
    cluster.shell(&format!("set -e; cd rescued; {settle}")).ok();
    assert_eq!(cluster.shell("trunkline ls; trunkline cat edited").ok(), "edited\nuntouched\n2\n");
    cluster.shell("cd rescued; rm untouched; trunkline land -m Delete").ok();
}

#[test]
fn a_rename_lands_with_its_content_while_the_blob_store_is_down() {
    let cluster = Cluster::with("--caches 1");
    cluster.land("First", &[("first", "the only copy")]);
    let content = pack_content(b"the only copy", Mode::File).0.content;
    let stored =
        cluster.path("cluster/blobs").join(trunkline_store::BlobStore::key(content.into()));
    cluster.run("checkout work").ok();
    // This many files make a checkpoint, after which the replica's records tell of the content.
    let many = (0..1100).map(|n| serde_json::json!({"path": format!("many/{n}"), "text": ""}));
    cluster.land_changes("Many", many.collect());
    cluster.wait_until_stored_and_derived();
    cluster.wait_until_only_stored(2);
    std::fs::remove_file(&stored).unwrap();
    cluster.shell("mv cluster/blobs away; cd work; mv first second; trunkline land -m Rename").ok();
    cluster.shell("mv away cluster/blobs").ok();
    crate::harness::wait_until("the content is in the blob store again", || stored.exists());
}

#[test]
fn status_does_not_take_older_markers_for_a_merge_with_a_symlink() {
    let cluster = Kind::Plain.in_new_cluster("seq 9 > list");
    elsewhere(&cluster, "rm list; ln -s theirs list");
    let markers = r"printf '%s\n' '<<<<<<< ours' 1 ======= 2 '>>>>>>> theirs' > work/list";
    cluster.shell(markers).ok();
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    let status = cluster.run_in("work", "status").ok();
    assert!(status.contains("list: the other version is not in it; `revert` it"), "{status}");
}
