#!/usr/bin/env python3
"""A loss of data is accepted on one replica, and a new clone pushes a commit. That replica is then lost too, and a loss is
accepted on another, which has not heard of the first. `git pull --rebase` must keep the commit or fail."""
from git_lib import *
from mix_lib import say, start


def go_on_alone(cluster, survivor):
    start(cluster, survivor)
    until(lambda: say(cluster, "cluster", "accept-data-loss", "--yes", "--url", survivor["url"])[0] == 0, "the override", 30)
    until(lambda: try_git(cluster.dir, "ls-remote", say(cluster, "git-url")[1])[0] == 0, "the gateway", 60)


def main(tmp):
    cluster = Cluster(tmp, caches=1)
    cluster.land({"team/a": "0\n"})
    for node in cluster.replicas:
        cluster.get(node, "/v1/file/1/team/a")
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGTERM)
    first, second, _ = cluster.replicas
    go_on_alone(cluster, first)
    git_ok(tmp, "clone", "-q", say(cluster, "git-url", "team")[1], repo := tmp / "repo")
    commit(repo, {"work": "a day's work\n"})
    git_ok(repo, "push", "-q")
    cluster.signal(first, signal.SIGKILL)
    go_on_alone(cluster, second)

    code, said = try_git(repo, "pull", "--rebase")
    expect((repo / "work").exists(), f"`git pull --rebase` exited {code} with {said.splitlines()[-1]!r}, and the commit and its file are gone")
    return "the clone kept its commit"


case(main)
