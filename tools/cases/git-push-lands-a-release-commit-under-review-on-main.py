#!/usr/bin/env python3
"""Ada pushes a version bump for review on a new release branch. She then commits a fix on top, and pushes it to `main`.
By git-gateway.md, a commit beneath the pushed one must not be that of a draft. The bump must stay off the trunk, as it does once its draft has landed."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/VERSION": "2.0-dev\n", "app/code": "bug\n"})
    cluster.cli("branch", "create", "release/1")
    ada = Person(cluster, "ada")
    repo = clone(cluster, tmp / "repo", None, ada.token)
    git_ok(repo, "switch", "-q", "release/1")
    commit(repo, {"app/VERSION": "1.0\n"}, "Set the release's version")
    git_ok(repo, "push", "origin", "HEAD:refs/for/release/1")
    if CONTROL:
        ada.cli("submit", "d1", code=0)
    commit(repo, {"app/code": "fixed\n"}, "Fix the bug")
    code, _ = try_git(repo, "push", "origin", "HEAD:main")
    expect(
        ada.file("head", "app/VERSION") == "2.0-dev\n", f"the push exited {code}, and the trunk now has the release's app/VERSION"
    )
    return "the release's commit has stayed off the trunk"


case(main)
