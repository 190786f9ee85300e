#!/usr/bin/env python3
"""A script makes two branches in one second. Their commits have the same author and subject, and add a line at the same place.
It pushes each for review. Both changes must then be in open drafts, or the second push must fail."""
from git_lib import *

DATES = {"GIT_AUTHOR_DATE": "1700000000 +0000", "GIT_COMMITTER_DATE": "1700000000 +0000"}


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/versions": "a 1\nb 1\n"})
    repo, ids = clone(cluster, tmp / "repo", "app"), []
    for branch, text in [("c", "a 1\nb 1\nc 1\n"), ("d", "a 1\nb 1\nd 1\n")]:
        git_ok(repo, "checkout", "-q", "-b", branch, "origin/main")
        commit(repo, {"versions": text}, "Update a dependency", **DATES)
        code, said = try_git(repo, "push", "origin", "HEAD:refs/for/main")
        need(code == 0 or ids, f"the first push failed: {said[-200:]}")
        ids += [said.split("Saved the draft ")[1].split()[0]] if code == 0 else []
    git_ok(repo, "checkout", "-q", "c")
    commit(repo, {"versions": text}, "Update a dependency", "--amend", **DATES)
    need(git_ok(repo, "rev-parse", "c") == git_ok(repo, "rev-parse", "d"), "an amend of the first commit differs from the second")
    expect(len(set(ids)) == len(ids), f"the second change replaced the first in the draft {ids[0]}")
    return "no change replaced another"


case(main)
