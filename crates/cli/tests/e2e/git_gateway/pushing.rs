//! Pushes that land, and pushes that must not.

use std::io::Write;

use serde_json::json;
use trunkline_git_format::pack::PackWriter;
use trunkline_git_format::packet::{FLUSH, put_line};
use trunkline_git_format::{GitId, GitKind};

use super::{expect_refusal, small_cluster};
use crate::harness::Cluster;

#[test]
fn a_stale_push_is_rebased_and_a_pull_drops_the_local_commits() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.land("Meanwhile", &[("app/b", "theirs\n")]);
    let push =
        cluster.in_app("save a one; git mv a moved; git commit -qm Move; git push 2>&1").ok();
    assert!(push.contains("remote: Landed as 4."), "{push}");
    assert_eq!(
        (cluster.cat("app/moved"), cluster.cat("app/b")),
        ("one\n".into(), "theirs\n".into())
    );
    assert!(cluster.run("log app/moved").ok().contains("Write a"));
    let original = cluster.in_app("git rev-parse HEAD").ok();
    let pulled = cluster.in_app("git pull -q --rebase; git fsck --strict --no-dangling; git log --format='%an: %s' @{u}; git status -sb");
    assert_eq!(
        pulled.ok(),
        "Ada: Move\nAda: Write a\nadmin: Meanwhile\nadmin: Start\n## main...origin/main\n"
    );
    assert_eq!(cluster.show(original.trim())["seq"], 4);
}

#[test]
fn a_push_on_the_newest_commit_keeps_its_id_and_lands_once() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.land("In another folder", &[("other/c", "new")]);
    cluster.in_app("save a one; git push -q; git push -q; git fetch -q; git diff --quiet @{u}; test $(git rev-parse @) = $(git rev-parse @{u})").ok();
    cluster.land("Later", &[("app/b", "theirs")]);
    let again = cluster.in_app(
        "git push -q origin HEAD:refs/heads/land/x; save c two; git push -q; git push 2>&1",
    );
    assert!(again.ok().contains("Landed as 5."));
    assert_eq!(cluster.head_seq(), 5);
}

#[test]
fn a_conflict_names_its_paths_and_lands_nothing() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.land("Meanwhile", &[("app/a", "theirs\n")]);
    insta::assert_snapshot!(cluster.in_app("save c fine; save a mine; git push 2>&1 | sed 's/ *$//'"), @"
    remote: These paths have changed on the trunk since your last pull:
    remote:   a (land 2)
    remote: Run `git pull --rebase`, and push again. A forced push cannot replace what has landed.
    To http://127.0.0.1:$PORT+3/trunk.git:/app.git
     ! [remote rejected] main -> main (conflict in a; run `git pull --rebase`)
    error: failed to push some refs to 'http://127.0.0.1:$PORT+3/trunk.git:/app.git'
    [exit 1]
    ");
    assert_eq!(cluster.head_seq(), 2);
    cluster.in_app("git pull -q --rebase -X theirs; git push -q").ok();
    assert_eq!(cluster.cat("app/a"), "mine\n");
}

#[test]
fn a_push_fills_a_new_folder() {
    let cluster = small_cluster();
    cluster.land("Start", &[("other/c", "c")]);
    cluster.shell("git clone -q $GIT/trunk.git:/new/app.git").ok();
    let pushed =
        cluster.in_app("save a 1; save b 2; git push -q; git push -q; git rev-parse HEAD").ok();
    assert_eq!((cluster.head_seq(), cluster.cat("new/app/b")), (3, "2\n".into()));
    assert!(cluster.in_app("git ls-remote").ok().starts_with(pushed.trim()));
}

#[test]
fn a_push_fills_a_folder_whose_path_was_a_file() {
    let cluster = small_cluster();
    cluster.land("A file", &[("app", "text")]);
    cluster.shell("git clone -q $GIT/trunk.git:/app.git").ok();
    expect_refusal(cluster.in_app("save a 1; git push"), "lies beneath the file");
    let delete = |path| cluster.land_changes("Delete", json!([{"path": path, "delete": true}]));
    delete("app");
    cluster.in_app("git push").ok();
    assert_eq!(cluster.cat("app/a"), "1\n");

    // The folder's repository has no commit for the file's lands, so no pull could catch up with them.
    delete("app/a");
    cluster.land("A file again", &[("app", "text")]);
    delete("app");
    cluster.in_app("git pull -q --rebase; save b 2; git push").ok();
    assert_eq!(cluster.cat("app/b"), "2\n");
}

/// A rebase would keep such a commit, and land it again.
#[test]
fn a_commit_that_changes_nothing_is_refused() {
    let cluster = small_cluster();
    cluster.clone_app();
    let push = "git commit -q --allow-empty -m Empty; save a 2; git push";
    expect_refusal(cluster.in_app(push), "git rebase -f --no-keep-empty");
    assert_eq!(cluster.head_seq(), 1);
    cluster.in_app("git rebase -q -f --no-keep-empty; git push").ok();
    cluster.shell("rm -rf app; git clone -q $GIT/trunk.git app").ok();
    expect_refusal(cluster.in_app(push), "git rebase -f --no-keep-empty");
    assert_eq!(cluster.head_seq(), 2);
}

#[test]
fn a_forced_push_is_told_that_the_commits_which_it_drops_stay() {
    let cluster = small_cluster();
    cluster.clone_app();
    let ordinary = cluster.in_app("save a 1; git push -q; save secret 1; git push 2>&1").ok();
    assert!(!ordinary.contains("forced"), "{ordinary}");
    for script in ["git reset -q --hard HEAD~1", "save b 2"] {
        let forced = cluster.in_app(&format!("{script}; git push --force 2>&1")).ok();
        assert!(forced.contains("They stay, even if this push was forced"), "{forced}");
    }
    assert_eq!(cluster.cat("app/secret"), "1\n");
}

#[test]
fn a_push_with_a_lease_works_in_the_form_that_the_guide_gives() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("save a mine; git push --force-with-lease=main:").ok();
    assert_eq!(cluster.cat("app/a"), "mine\n");
}

#[test]
fn an_atomic_push_is_accepted() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("save a 2; git push --atomic").ok();
    assert_eq!(cluster.cat("app/a"), "2\n");
}

#[test]
fn merges_forced_pushes_and_other_refs_are_refused_in_gits_own_output() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.land("Second", &[("app/a", "2\n")]);
    cluster.in_app("git pull -q; git tag v1").ok();
    let refusals = [
        (
            "git checkout -q HEAD~1; save x 1; git merge -q --no-edit main; git push origin HEAD:refs/heads/main",
            "is a merge",
        ),
        ("git push -f origin main~1:refs/heads/main", "even if it is forced"),
        (
            "git checkout -q --orphan new; save x 1; git push -f origin HEAD:refs/heads/main",
            "even if it is forced",
        ),
        (
            "git checkout -q --detach main; git commit -q --amend -m New; git push -f origin HEAD:refs/heads/main",
            "conflict in a",
        ),
        ("git checkout -q main; save x 1; git push origin HEAD:topic", "there is no branch topic"),
        ("git push origin v1:refs/tags/42", "42"),
        ("git push --atomic origin main v1", "one ref at a time"),
        ("git push origin :refs/heads/main", "cannot be deleted"),
        ("git push -o fast origin main", "no push option \"fast\""),
        ("save .trunkline 1; git push", "are reserved"),
    ];
    for (script, words) in refusals {
        expect_refusal(cluster.in_app(script), words);
    }
    assert_eq!(cluster.head_seq(), 2);
}

#[test]
fn a_change_id_that_another_writer_took_does_not_hide_a_commit() {
    let cluster = small_cluster();
    cluster.clone_app();
    let ada = cluster.git_url("git-1", &cluster.new_token("--name ada --role land"));
    let push = format!("git push {ada}/trunk.git:/app.git main");
    cluster.in_app(&format!("save a 1; {push}; save b 2")).ok();
    let commits = cluster.in_app("git rev-parse HEAD~1 HEAD").ok();
    let (first, second) = commits.trim().split_once('\n').unwrap();
    let id = cluster.show(2)["change_id"].as_str().unwrap().replace(first, second);
    cluster.post("cache-1", "/v1/land", &json!({"change_id": id, "base": 2, "changes": []}));
    expect_refusal(cluster.in_app(&push), "has taken the change id");
}

/// A pack that is put together by hand.
#[derive(Default)]
struct Objects(Vec<(GitKind, Vec<u8>)>);

impl Objects {
    fn add(&mut self, kind: GitKind, bytes: impl Into<Vec<u8>>) -> GitId {
        self.0.push((kind, bytes.into()));
        GitId::of(kind, &self.0.last().unwrap().1).unwrap()
    }

    fn tree(&mut self, entries: &[(&str, GitId)]) -> GitId {
        let entry = |(name, id): &(&str, GitId)| [name.as_bytes(), b"\0", &id.0].concat();
        self.add(GitKind::Tree, Vec::from_iter(entries.iter().flat_map(entry)))
    }

    fn pack(&self) -> Vec<u8> {
        let mut writer = PackWriter::new(self.0.len() as u32);
        self.0.iter().for_each(|(kind, bytes)| writer.add(*kind, bytes));
        writer.finish()
    }
}

/// Posts a push to the folder `app`, and gives the gateway's report.
fn post_push(cluster: &Cluster, commit: GitId, pack: &[u8]) -> String {
    let mut body = Vec::new();
    put_line(&mut body, format!("{} {commit} refs/heads/main\0report-status", GitId::ZERO));
    let mut file = std::fs::File::create(cluster.path("push")).unwrap();
    file.write_all(&[&body, FLUSH, pack].concat()).unwrap();
    let flags =
        ["--data-binary", "@push", "-H", "Content-Type: application/x-git-receive-pack-request"];
    String::from_utf8(cluster.curl("git-1", "/trunk.git:/app.git/git-receive-pack", &flags).body)
        .unwrap()
}

#[test]
fn hostile_and_truncated_packs_land_nothing() {
    let cluster = small_cluster();
    cluster.clone_app();
    let parent = cluster.in_app("git rev-parse HEAD").ok();
    let build = |person: &str, make_tree: &dyn Fn(&mut Objects, GitId) -> GitId| {
        let mut objects = Objects::default();
        let blob = objects.add(GitKind::Blob, "text");
        let tree = make_tree(&mut objects, blob);
        let commit =
            format!("tree {tree}\nparent {parent}author {person}\ncommitter {person}\n\nHi\n");
        (objects.add(GitKind::Commit, commit), objects.pack())
    };
    let expect = |(commit, pack): (GitId, Vec<u8>), words: &str| {
        let report = post_push(&cluster, commit, &pack);
        assert!(
            report.contains("ng refs/heads/main") && report.contains(words),
            "{words}: {report}"
        );
    };
    let with_tree =
        |make_tree: &dyn Fn(&mut Objects, GitId) -> GitId| build("A <a> 1 +0000", make_tree);
    let with_names = |names: &[&str]| {
        with_tree(&|objects, blob| {
            objects.tree(&Vec::from_iter(names.iter().map(|it| (*it, blob))))
        })
    };

    expect(with_names(&["100644 .."]), "not a valid path");
    expect(with_names(&["100644 .GIT"]), "not a valid path");
    expect(with_names(&["120000 .gitmodules"]), "not a valid path");
    expect(with_names(&["100644 x/y"]), "contains `/`");
    expect(with_names(&["100644 x", "100644 x"]), "is repeated");
    expect(with_names(&["100644 y", "100644 x"]), "not sorted");
    expect(with_names(&["100666 x"]), "unknown mode");
    expect(with_names(&["40000 x"]), "lacks the tree");
    expect(
        with_tree(&|objects, _| objects.tree(&[("100644 x", GitId([9; 20]))])),
        "lacks the blob",
    );
    expect(build("A a 1 +0000", &|_, blob| blob), "`author` line");
    // Forty small trees describe 2^40 files.
    let bomb = |objects: &mut Objects, blob| {
        let leaf = objects.tree(&[("100644 x", blob)]);
        (0..40).fold(leaf, |tree, _| objects.tree(&[("40000 a", tree), ("40000 b", tree)]))
    };
    expect(with_tree(&bomb), "land it in parts");
    let zeros = |objects: &mut Objects, _| objects.add(GitKind::Blob, vec![0; 257 << 20]);
    expect(with_tree(&zeros), "holds over 256 MiB");

    let (commit, pack) = with_names(&["100644 x"]);
    for length in [5, 30, pack.len() - 1] {
        expect((commit, pack[..length].to_vec()), "the pack cannot be read");
    }
    expect((commit, Vec::new()), "is not a commit of this repository");
    assert_eq!(cluster.head_seq(), 1);
    assert!(post_push(&cluster, commit, &pack).contains("ok refs/heads/main"));
}

/// Replacing the bytes that are not UTF-8 triples each message.
#[test]
fn a_push_ends_at_the_first_commit_whose_message_exceeds_the_limit_of_a_land() {
    let cluster = small_cluster();
    cluster.clone_app();
    let mut parent = cluster.in_app("git rev-parse HEAD").ok().trim().to_owned();
    let (mut objects, mut commits) = (Objects::default(), Vec::new());
    for number in 0..140 {
        let blob = objects.add(GitKind::Blob, number.to_string());
        let tree = objects.tree(&[("100644 x", blob)]);
        let people = "author A <a> 1 +0000\ncommitter A <a> 1 +0000";
        let headers = format!("tree {tree}\nparent {parent}\n{people}\n\n");
        commits.push(objects.add(GitKind::Commit, [headers.as_bytes(), &[0xff; 130_000]].concat()));
        parent = commits[number].to_string();
    }
    let report = post_push(&cluster, commits[139], &objects.pack());
    assert!(report.contains(&format!("commit {}: the land's paths", commits[129])), "{report}");
}

#[test]
fn log_follows_a_file_through_pushed_commits_that_move_and_edit_it() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "seq 100 > first; git add -A; git commit -qm Add; git push -q
        move() { git mv $1 $2; echo $2 >> $2; git add -A; git commit -qm $2; }
        move first second; git rm -q a; seq 500 600 > unrelated; move second third
        git push -q; git push -q";
    cluster.in_app(script).ok();
    assert_eq!(cluster.run("log --oneline app/third").ok(), "4 third\n3 second\n2 Add\n");
    assert_eq!(cluster.run("log --oneline app/unrelated").ok(), "4 third\n");
}

#[test]
fn equal_files_that_a_push_moves_keep_their_own_histories() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "mkdir old; save old/x same; save old/y same; mkdir first second
        git mv old/y first; git mv old/x second; git commit -qm Move; git push -q";
    cluster.in_app(script).ok();
    assert_eq!(cluster.run("log --oneline app/first/y").ok(), "4 Move\n3 Write old/y\n");
    assert_eq!(cluster.run("log --oneline app/second/x").ok(), "4 Move\n2 Write old/x\n");
}

#[test]
fn a_push_records_no_rename_between_files_that_hold_only_a_header() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "echo '# Copyright Example Corp.' > init; git add -A; git commit -qm Add
        git mv init BUILD; git commit -qm Replace; git push -q";
    cluster.in_app(script).ok();
    assert_eq!(cluster.run("log --oneline app/BUILD").ok(), "3 Replace\n");
}

#[test]
fn a_push_lands_although_the_gateway_cannot_compare_its_moved_files() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("seq 100000 > first; git add -A; git commit -qm Add; git push -q").ok();
    cluster.stop("git-1", rustix::process::Signal::TERM);
    let settings = cluster.read("cluster/git-1/node.toml");
    let limits = "\n[admission]\nland_memory_bytes = 6000000\nupload_memory_bytes = 6000000\n";
    cluster.write("cluster/git-1/node.toml", settings + limits);
    cluster.restart();
    let ada = cluster.git_url("git-1", &cluster.new_token("--name ada --role land"));
    let edit = "git mv first second; echo more >> second";
    let push = format!("git commit -qa -m Move; git push {ada}/trunk.git:/app.git main");
    cluster.in_app(&format!("{edit}; {push}")).ok();
    assert_eq!(cluster.head_seq(), 3);
}
