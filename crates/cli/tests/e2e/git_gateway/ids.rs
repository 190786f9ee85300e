//! Commit ids: the same on every gateway, for ever, and unchanged by an import.

use rustix::process::Signal;
use serde_json::json;
use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq, Timestamp, pack_content};
use trunkline_protocol::{Authorship, LandRequest, NewChangeset};

use super::{expect_refusal, for_git, small_cluster};
use crate::harness::Cluster;

/// A history with a merge in its middle, a signature and a time zone.
pub(super) const OLD_REPOSITORY: &str = r#"
    git init -q -b main old; cd old
    export GIT_AUTHOR_DATE='1700000000 +0530' GIT_COMMITTER_DATE='1700000100 -0800'
    save() { mkdir -p $(dirname $1); echo $2 > $1; git add -A; git commit -qm "Write $1"; }
    save app/a 1; git checkout -qb side; save app/b 2; git checkout -q main; save app.c 3
    git merge -q --no-edit side; save app/a 4
    signed=$(git cat-file commit HEAD | sed '/^committer/a gpgsig line one\n line two')
    git reset -q --hard $(echo "$signed" | git hash-object -t commit -w --stdin); save doc/d 5"#;

/// Never change these ids. Every clone of every trunk depends on the function that gives them.
#[test]
fn derived_ids_never_change() {
    let cluster = small_cluster();
    cluster.shell(OLD_REPOSITORY).ok();
    cluster.run("import git old").ok();
    let ids = cluster
        .shell("for name in '' :/.git :/app.git; do git ls-remote $GIT/trunk.git$name HEAD | cut -f1; done");
    insta::assert_snapshot!(ids.ok(), @"
    8436b3237ae8f7cde966d3652c0d94213a61ac1e
    4fa8ce5555fbe0df9bdcd6427a8208a3702d0474
    a02653144d89f9f8933a72f2bf7cad4689f19ea8
    ");
}

#[test]
fn an_existing_clone_changes_its_remote_and_pulls_and_a_mirror_stays_current() {
    let cluster = small_cluster();
    cluster.shell(OLD_REPOSITORY).ok();
    cluster.shell("git clone -q old existing; git -C existing reset -q --hard HEAD~1").ok();
    cluster.shell("git clone -q --mirror old mirror; trunkline import git old").ok();
    let imported = cluster.shell("git -C old rev-parse HEAD").ok();
    cluster.land("After the move", &[("app/new", "n")]);
    let pull = "cd existing; git remote set-url origin $GIT/trunk.git; git pull -q --ff-only
        git fsck --strict --no-dangling; test ! -e .git/shallow; git rev-parse HEAD~1";
    assert_eq!(cluster.shell(pull).ok(), imported);

    cluster.shell("cd existing; echo x > app/a; git commit -qam Pushed; git push -q").ok();
    let pushed = cluster.shell("git -C existing rev-parse HEAD").ok();
    let mirror =
        "cd mirror; git remote set-url origin $GIT/trunk.git; git fetch -q; git rev-parse main";
    assert_eq!(cluster.shell(mirror).ok(), pushed);

    let derived = cluster.shell("git -C existing rev-parse HEAD~1").ok();
    for (id, seq) in
        [(imported.trim(), 5), (&imported[..9], 5), (&derived[..9], 6), (&pushed[..12], 7)]
    {
        assert_eq!(cluster.show(id)["seq"], seq);
    }
    expect_refusal(cluster.run("show abcdef0123"), "no local commit or Git id");
    // The trunk itself knows the whole id of an imported commit.
    cluster.stop("git-1", Signal::KILL);
    assert_eq!(cluster.show(imported.trim())["seq"], 5);
}

#[test]
fn two_gateways_and_a_rebuilt_one_agree() {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    let second = cluster.git_url("git-2", &cluster.manifest().token);
    let ids = |url: &str| {
        let names = "'' :/.git :/folder-1.git :/load.git";
        cluster
            .shell(&format!("for name in {names}; do git ls-remote {url}/trunk.git$name; done"))
            .ok()
    };
    cluster.land_numbered(0..30);
    // The first gateway derives a few lands at a time from the feed, and is killed in between.
    cluster.under_load(|load| {
        for round in 1..=3 {
            ids("$GIT");
            load.wait_for_progress();
            cluster.stop("git-1", Signal::KILL);
            cluster.restart();
            ids("$GIT");
            cluster.shell(&format!("git clone -q --bare $GIT/trunk.git during-{round}")).ok();
        }
    });
    let swap = json!([{"path": "folder-1/file-1", "delete": true}, {"path": "folder-1/file-1/x", "text": ""}]);
    cluster.land_changes("A file becomes a folder", swap);
    // The second derives all at once, and the rebuilt one from the replicas' path history.
    let expected = ids("$GIT");
    assert_eq!(ids(&second), expected);
    cluster.wipe("git-1");
    cluster.restart();
    assert_eq!(ids("$GIT"), expected);

    let script = "git clone -q $GIT/trunk.git; git -C trunk fsck --strict
        for earlier in during-*; do git -C trunk merge-base --is-ancestor $(git -C $earlier rev-parse main) main; done
        trunkline checkout native >/dev/null; diff -r -x .git -x .trunkline trunk native
        git -C trunk rev-list --count main";
    assert_eq!(cluster.shell(script).ok().trim(), cluster.head_seq().to_string());
}

/// The lands are those that an import makes of a commit with over 300,000 files.
#[test]
fn a_commit_that_was_imported_in_parts_keeps_its_id() {
    let cluster = small_cluster();
    let old =
        "git init -q old; cd old; touch a b; git add -A; git commit -qm Large; git rev-parse HEAD";
    let id = cluster.shell(old).ok().trim().to_owned();
    let raw = cluster.shell("git -C old cat-file commit HEAD").output.stdout;
    let manifest = cluster.manifest();
    let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (base, (path, suffix, git_commit)) in (0..).zip([("a", ":1", None), ("b", "", Some(raw))]) {
        assert_eq!(cluster.shell("git ls-remote $GIT/trunk.git").ok(), "");
        let (file, objects) = pack_content(b"", Mode::File);
        let changeset = NewChangeset {
            change_id: ChangeId::new(format!("git:{id}{suffix}")).unwrap(),
            message: "Large\n".into(),
            authorship: Some(Authorship {
                author: "Ada".into(),
                time: Timestamp(1),
                merged_commits: None,
            }),
            changes: Changes::new(vec![Change::write(path.parse().unwrap(), file)]).unwrap(),
            git_commit,
        };
        let objects = objects.into_iter().map(Into::into).collect();
        let request =
            LandRequest { base: Seq(base), stack: vec![changeset], objects, ..Default::default() };
        runtime.block_on(client.land(request)).unwrap();
    }
    assert_eq!(
        cluster.shell("git clone -q $GIT/trunk.git; git -C trunk rev-parse HEAD").ok().trim(),
        id
    );
}
