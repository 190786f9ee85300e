#!/usr/bin/env python3
"""A project merges `main` into `stable` by way of a topic branch, and tags v1 there. Later it tags v2 on `main`, and imports both.
`log v1..v2` lists what v2 adds, so it must not list a commit that v1 has through that merge. With CONTROL=1 it merges `main` itself."""

from links_lib import *


def main(tmp):
    cluster, source = small_cluster(tmp), new_repo(tmp / "source")
    commit(source, {"a": "0\n"}, "Start")
    git_ok(source, "branch", "stable")
    commit(source, {"a": "1\n"}, "An old fix")
    git_ok(source, "switch", "-qc", "topic")
    commit(source, {"b": "1\n"}, "Prepare the merge")
    git_ok(source, "switch", "-q", "stable")
    git_ok(source, "merge", "-q", "--no-ff", "-m", "A merge", "main" if CONTROL else "topic")
    commit(source, {"version": "1\n"}, "Release 1")
    git_ok(source, "tag", "v1")
    git_ok(source, "switch", "-q", "main")
    commit(source, {"a": "2\n"}, "A new fix")
    git_ok(source, "tag", "v2")
    cluster.cli("import", "git", source, "--ref", "main", "--branches", "stable", "--tags")
    listed = [land["message"].strip() for land in cluster.json("log", "v1..v2")["lands"]]
    wanted = git_ok(source, "log", "--format=%s", "v1..v2").splitlines()
    expect(listed == wanted, f"`log v1..v2` lists {listed}, and Git lists {wanted}")
    return "the log lists only what the release adds"


case(main)
