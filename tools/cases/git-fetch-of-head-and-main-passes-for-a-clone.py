#!/usr/bin/env python3
"""The trunk's history has an imported merge. A fetch into an empty repository that names both `HEAD` and `main` sends the
same request as a clone. It must bring the trunk's head, or fail."""
from git_lib import *


def main(tmp):
    cluster, source, empty = Cluster(tmp, replicas=1, caches=1), tmp / "source", tmp / "empty"
    git_ok(tmp, "init", "-q", "-b", "main", source)
    commit(source, {"a": "1\n"})
    git_ok(source, "checkout", "-q", "-b", "feature")
    commit(source, {"b": "1\n"})
    git_ok(source, "checkout", "-q", "main")
    git_ok(source, "merge", "-q", "--no-ff", "--no-edit", "feature")
    cluster.cli("import", "git", source)
    cluster.land({"c": "1\n"})

    git_ok(tmp, "init", "-q", empty)
    code, said = try_git(empty, "fetch", git_url(cluster), "HEAD", "main:refs/remotes/origin/main")
    has_head = try_git(empty, "cat-file", "-e", "origin/main:c")[0] == 0
    expect(code != 0 or has_head, f"`git fetch` exited 0 without origin/main: {said.splitlines()[-1]}")
    return "the fetch brought the head, or failed"


case(main)
