//! Clone, stale push and pull with Git libraries. `scripts/tools` installs them.

use super::small_cluster;
use crate::harness::{needs, repository};

/// `program` takes a step's name, the folder of a clone, and a URL or a file to commit.
fn clone_push_and_pull(program: &str, probe: &str) {
    let mut cluster = small_cluster();
    cluster
        .set_variable("SCRIPTS", repository().join("crates/cli/tests/e2e/git_gateway").display());
    cluster.set_variable("LIBRARIES", needs::tool_folder("git_libraries").display());
    cluster.set_variable("PYTHONDONTWRITEBYTECODE", 1);
    if !needs::have("the Git libraries", cluster.shell(probe).code() == 0) {
        return;
    }
    let url = format!("{}/trunk.git:/app.git", cluster.node("git-1").url);
    let run = |arguments: &str| cluster.shell(&format!("{program} {arguments}"));
    cluster.land("First", &[("app/a", "a\n"), ("app/b", "b\n"), ("other/c", "c\n")]);
    cluster.land_numbered(0..3);
    cluster.land("Second", &[("app/deep/d", "d\n")]);

    run(&format!("clone app {url}")).ok();
    run(&format!("shallow-clone shallow {url}")).ok();
    let counts =
        "for clone in app shallow; do git -C $clone rev-list --count HEAD; cat $clone/deep/d; done";
    assert_eq!(cluster.shell(counts).ok(), "2\nd\n1\nd\n");

    cluster.land("Meanwhile", &[("app/b", "theirs\n")]);
    cluster.write("app/a", "mine\n");
    run("push app a").ok();
    assert_eq!((cluster.head_seq(), cluster.cat("app/a")), (5, "mine\n".into()));

    // The library's own pull merges or rebases, although the pushed commit now has another id.
    run("pull app -").ok();
    assert_eq!(cluster.in_app("git status --short; cat a b").ok(), "mine\ntheirs\n");

    // A merge cannot be pushed, so the guide says to move the branch to the fetched head.
    run("reset app -").ok();
    cluster.land("Again", &[("app/b", "theirs again\n")]);
    cluster.write("app/b", "mine\n");
    let refusal = run("push app b");
    assert!(refusal.code() != 0 && refusal.to_string().contains("conflict in b"), "{refusal}");

    run("reset app -").ok();
    let head = cluster.shell("git ls-remote $GIT/trunk.git:/app.git HEAD | cut -f1").ok();
    let pulled =
        cluster.in_app("git fsck --strict --no-dangling; git rev-parse HEAD; cat a b").ok();
    assert_eq!(pulled, format!("{head}mine\ntheirs again\n"));

    // A push on the newest commit keeps its id, also from a clone that is shallow.
    run("pull shallow -").ok();
    cluster.write("shallow/b", "again\n");
    run("push shallow b").ok();
    let pushed = cluster.shell("git -C shallow rev-parse HEAD").ok();
    assert_eq!(cluster.shell("git ls-remote $GIT/trunk.git:/app.git HEAD | cut -f1").ok(), pushed);
}

#[test]
fn with_pygit2() {
    let python = "$LIBRARIES/python/bin/python";
    clone_push_and_pull(
        &format!("{python} $SCRIPTS/with_pygit2.py"),
        &format!("{python} -c 'import pygit2'"),
    );
}

#[test]
fn with_dulwich() {
    let python = "$LIBRARIES/python/bin/python";
    clone_push_and_pull(
        &format!("{python} $SCRIPTS/with_dulwich.py"),
        &format!("{python} -c 'import dulwich'"),
    );
}

#[test]
fn with_isomorphic_git() {
    let node = "NODE_PATH=$LIBRARIES/node_modules node";
    let probe = format!("{node} -e 'require(\"isomorphic-git\")'");
    clone_push_and_pull(&format!("{node} $SCRIPTS/with_isomorphic_git.cjs"), &probe);
}
