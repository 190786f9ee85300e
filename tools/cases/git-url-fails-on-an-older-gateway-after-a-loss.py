#!/usr/bin/env python3
"""A cluster accepts a loss of data under the program of commit a0f6f1e. All its nodes are then upgraded, apart from the Git gateway.
The URL that `git-url` prints must work."""
from git_lib import *
from mix_lib import Loss, restart_as, start


def main(tmp):
    newer, older = binary(), os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to a program that was built from commit a0f6f1e")
    os.environ["TRUNKLINE_BIN"] = older
    cluster = Cluster(tmp, caches=1)
    cluster.land({"team/a": "0\n"})
    loss = Loss(cluster)
    loss.accept()
    cluster.replicas += loss.lost
    for node in loss.lost:
        start(cluster, node)
    cluster.settled()
    for node in cluster.replicas + cluster.caches:
        restart_as(cluster, node, newer)
        cluster.settled()
    until(lambda: try_git(tmp, "ls-remote", git_url(cluster))[0] == 0, "the gateway", 30)

    url = run(newer, "git-url", env=cluster.env)[1].decode().strip()
    code, said = try_git(tmp, "ls-remote", url)
    expect(code == 0, f"Git exited {code} with {said.splitlines()[-1:]}")
    return "the URL works"


case(main)
