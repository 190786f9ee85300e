//! Six ways in which a gateway that seems to work fails its users. The design page explains each.

use rustix::process::Signal;

use super::{expect_refusal, for_git, small_cluster};
use crate::harness::{Cluster, Running, wait_until};

const RECEIVED: &str = "trunkline_git_objects_received_total";
const SENT: &str = "trunkline_git_objects_sent_total";

#[test]
fn a_push_from_an_old_shallow_clone_uploads_only_its_own_objects() {
    let cluster = small_cluster();
    cluster.land_numbered(0..200);
    cluster.land_numbered(200..210);
    cluster.shell("git clone -q --depth 1 $GIT/trunk.git app").ok();
    // The clone's only commit is then neither the first one nor at a doubling distance from the head.
    (0..5).for_each(|round| _ = cluster.land("Meanwhile", &[("news", &round.to_string())]));
    cluster.stop("git-1", Signal::TERM);
    cluster.restart();
    cluster.in_app("save folder-1/file-1 mine; git push -q").ok();
    assert_eq!(cluster.metric("git-1", RECEIVED), 4);

    // Under another token nothing is known of the clone, and the client's own negotiation helps.
    let other = cluster.git_url("git-1", &cluster.new_token("--name other --role land"));
    let push = format!("git -c push.negotiate=true push -q {other}/trunk.git main");
    cluster.in_app(&format!("git reset -q --hard HEAD~1; save folder-2/file-2 mine; {push}")).ok();
    assert_eq!(cluster.metric("git-1", RECEIVED), 8);
}

#[test]
fn a_second_push_without_a_pull_does_not_overwrite_a_land_from_in_between() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.land("A colleague's", &[("app/b", "theirs\n"), ("app/d/e", "theirs\n")]);
    cluster.in_app("save a first; git push -q").ok();
    // After a restart, the lands in between come from the replicas and not from the feed.
    for _ in 0..2 {
        for (path, reason) in [("b", "conflict in b;"), ("d", "conflict in d;")] {
            expect_refusal(cluster.in_app(&format!("save {path} mine; git push")), reason);
            cluster.in_app("git reset -q --hard HEAD~1").ok();
        }
        cluster.stop("git-1", Signal::TERM);
        cluster.restart();
    }
    assert_eq!((cluster.head_seq(), cluster.cat("app/b")), (3, "theirs\n".into()));
    // The chain's own landed commits are no conflict, and are not landed again.
    cluster.in_app("save a second; git push -q; save a third; git push -q; git push -q").ok();
    assert_eq!((cluster.head_seq(), cluster.cat("app/a")), (5, "third\n".into()));
    cluster.land("A later one", &[("app/a", "theirs\n")]);
    expect_refusal(cluster.in_app("save a fourth; git push"), "a (land 6)");
}

#[test]
fn a_lagging_gateway_never_takes_back_a_landed_commit() {
    let cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    cluster.clone_app();
    let second = cluster.git_url("git-2", &cluster.manifest().token);
    cluster.shell(&format!("git ls-remote {second}/trunk.git:/app.git")).ok();
    cluster.land("Meanwhile", &[("app/b", "theirs")]);
    cluster.signal("git-2", Signal::STOP);
    cluster
        .in_app(&format!(
            "save new mine; git push -q; git remote set-url origin {second}/trunk.git:/app.git"
        ))
        .ok();
    // The second gateway wakes up behind, and cannot learn the head.
    cluster.stop("cache-1", Signal::KILL);
    cluster.signal("git-2", Signal::CONT);
    let mut pull = cluster.command("sh");
    let pull =
        Running::start(pull.args(["-c", "cd app; git pull -q --rebase; echo $? $(cat new b)"]));
    wait_until("the second gateway has lost the feed", || {
        cluster.get("git-2", "/healthz").status == 503
    });
    cluster.restart();
    assert_eq!(pull.next_line(), "0 mine theirs");
}

#[test]
fn a_clone_without_trees_reads_what_it_needs_and_can_still_push() {
    let cluster = small_cluster();
    cluster.land_numbered(0..100);
    cluster.shell("git clone -q --filter=tree:0 --no-checkout $GIT/trunk.git app").ok();
    assert_eq!(cluster.metric("git-1", SENT), 1);
    cluster.in_app("git show HEAD:folder-1/file-1").ok();
    assert_eq!(cluster.metric("git-1", SENT), 1 + 11 + 1);
    cluster.land("Meanwhile", &[("news", "n")]);
    cluster
        .in_app(
            "git checkout -q main; save mine 1; git push -q; git pull -q --rebase; cat news mine",
        )
        .ok();
}

#[test]
fn a_boundary_that_nobody_asked_for_is_explained_and_folders_have_none() {
    let cluster = small_cluster();
    let merge =
        "git init -q -b main app; cd app; mkdir src; touch src/a; git add -A; git commit -qm One
        git checkout -qb side; touch src/b; git add -A; git commit -qm Two; git checkout -q main
        git merge -q --no-ff --no-edit side; trunkline import git .";
    cluster.shell(merge).ok();
    for version in [0, 2] {
        let fetch = |name: &str, flags: &str| {
            let fetch =
                format!("git -c protocol.version={version} fetch {flags} origin 2>&1 || true");
            let init =
                format!("rm -rf new; git init -q new; cd new; git remote add origin $GIT/{name}");
            cluster.shell(&format!("{init}; {fetch}; git rev-list --count --remotes")).ok()
        };
        assert!(fetch("trunk.git", "").contains("fetch with --update-shallow"));
        assert!(fetch("trunk.git", "--update-shallow").ends_with("\n1\n"));
        assert!(fetch("trunk.git", "--depth 1000").ends_with("\n1\n"));
        assert!(fetch("trunk.git:/.git", "").ends_with("\n2\n"));
        assert!(fetch("trunk.git:/src.git", "").ends_with("\n2\n"));
        let clone =
            format!("rm -rf new; git -c protocol.version={version} clone -q $GIT/trunk.git new");
        cluster.shell(&format!("{clone}; git -C new fsck --strict; diff -r -x .git app new")).ok();
    }
}

/// The other quirks of clients are covered where those clients run.
#[test]
fn requests_queue_instead_of_being_refused() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.stop("git-1", Signal::TERM);
    let settings = cluster.read("cluster/git-1/node.toml");
    cluster.write(
        "cluster/git-1/node.toml",
        settings + "\n[admission]\nland_running = 1\nqueue_wait_ms = 1\n",
    );
    cluster.restart();
    let pushes = "for n in $(seq 12); do cp -r app app-$n; (cd app-$n; touch $n; git add -A; git commit -qm $n); done
        for n in $(seq 12); do git -C app-$n push -q & done; wait";
    cluster.shell(pushes).ok();
    assert_eq!(cluster.head_seq(), 13);
}

#[test]
fn a_fetch_that_git_would_ignore_for_want_of_an_imported_merge_fails() {
    let cluster = small_cluster();
    let merge = "git init -q -b main app; cd app; touch a; git add -A; git commit -qm One
        git clone -q --mirror . ../before; git checkout -qb side; touch b; git add -A
        git commit -qm Two; git checkout -q main; git merge -q --no-ff --no-edit side
        trunkline import git .";
    cluster.shell(merge).ok();
    cluster.land("Later", &[("c", "new")]);
    for version in [0, 2] {
        let fetch = |before: &str, flags: &str| {
            cluster.shell(&format!(
                "rm -rf mirror; cp -r before mirror; cd mirror; {before}
                 git -c protocol.version={version} fetch -q {flags} $GIT/trunk.git +main:main
                 git log -1 --format=%s main"
            ))
        };
        expect_refusal(fetch("true", ""), "lacks the imported merge");
        assert_eq!(fetch("true", "--depth 1").ok(), "Later\n");
        assert_eq!(fetch("git fetch -q", "").ok(), "Later\n");
    }
}

#[test]
fn a_fetch_of_an_imported_merge_into_an_empty_or_unrelated_repository_fails_and_a_clone_works() {
    let cluster = small_cluster();
    let merge = "git init -q -b main app; cd app; git commit -q --allow-empty -m One
        git checkout -qb side; touch b; git add -A; git commit -qm Two; git checkout -q main
        git merge -q --no-ff --no-edit side; trunkline import git .";
    cluster.shell(merge).ok();
    cluster.land("Later", &[("c", "new")]);
    for before in ["true", "git commit -q --allow-empty -m Unrelated"] {
        for command in [
            "fetch",
            "fetch --no-tags origin main",
            "fetch $GIT/trunk.git HEAD main:refs/remotes/origin/main",
            "-c http.userAgent=runner fetch",
            "pull origin main",
        ] {
            let run = cluster.shell(&format!(
                "rm -rf new; git init -q new; cd new; git remote add origin $GIT/trunk.git
                 {before}; git {command}"
            ));
            expect_refusal(run, "fetch with --update-shallow");
        }
    }
    // This name gets version 2, as does a fetch that began before the merge landed.
    let in_version_2 = "cd new; git -c http.userAgent=git/library fetch $GIT/trunk.git HEAD main:x";
    expect_refusal(cluster.shell(in_version_2), "protocol.version=0");
    let all_flags = ["--bare", "--mirror", "--single-branch", "--filter=tree:0", "-b main"];
    for flags in all_flags.into_iter().chain(["--single-branch -b main"]) {
        let clone = format!("rm -rf new; git clone -q {flags} $GIT/trunk.git new");
        assert_eq!(cluster.shell(&format!("{clone}; git -C new show main:c")).ok(), "new");
    }
}
