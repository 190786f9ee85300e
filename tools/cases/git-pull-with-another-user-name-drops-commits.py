#!/usr/bin/env python3
"""A clone's URL has the user name `git`, as those from older versions of `git-url` do. Its user pushes a commit after the last backup,
and the cluster is restored at the same address. With a new token, `git pull --rebase` must keep that commit or fail."""
from git_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"team/a": "0\n"})
    repo = clone(cluster, tmp / "repo", "team")
    cluster.cli("backup", tmp / "backup")
    commit(repo, {"work": "a day's work\n"})
    git_ok(repo, "push", "-q")

    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    git_ok(repo, "remote", "set-url", "origin", git_url(cluster, "team"))
    code, said = try_git(repo, "pull", "--rebase")
    expect((repo / "work").exists(), f"`git pull --rebase` exited {code} with {said.splitlines()[-1]!r}, and the commit and its file are gone")
    return "the clone kept its commit"


case(main)
