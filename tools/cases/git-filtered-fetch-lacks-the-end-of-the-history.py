#!/usr/bin/env python3
"""The trunk's history has an imported merge. `git fetch --filter=blob:none` into an empty repository must bring a history
that `git log` can read, or fail."""

from git_lib import *


def main(tmp):
    cluster, source, empty = Cluster(tmp, replicas=1, caches=1), tmp / "source", tmp / "empty"
    git_ok(tmp, "init", "-q", "-b", "main", source)
    commit(source, {"a": "1\n"})
    git_ok(source, "checkout", "-q", "-b", "side")
    commit(source, {"b": "1\n"})
    git_ok(source, "checkout", "-q", "main")
    git_ok(source, "merge", "-q", "--no-ff", "--no-edit", "side")
    cluster.cli("import", "git", source)
    cluster.land({"c": "1\n"})

    git_ok(tmp, "init", "-q", empty)
    git_ok(empty, "remote", "add", "origin", git_url(cluster))
    if try_git(empty, "fetch", "--filter=blob:none")[0] != 0:
        return "the fetch failed"
    code, said = try_git(empty, "log", "--oneline", "origin/main")
    git_ok(empty, "fetch", "--depth", "1000")
    need(try_git(empty, "log", "--oneline", "origin/main")[0] == 0, "a fetch with --depth did not repair the repository")
    expect(code == 0, f"`git fetch` exited 0, and then `git log` said: {said.splitlines()[-1]}")
    return "the fetch brought a history that `git log` can read"


case(main)
