#!/usr/bin/env python3
"""After a purge, a CI job runs `git init`, and fetches its commit by id together with the branch. The gateway takes that for a clone.
A fetch that needs a purged content fails (P88). It must not exit 0 and leave the job without the refs that it has named."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/a": "0\n"})
    leak = cluster.land({"app/key": "secret\n"})
    cluster.land({"app/key": "none\n"})
    last = cluster.land({"app/a": "1\n"})
    if not CONTROL:
        cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
        until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    wrong = []
    for n, wanted in enumerate([remote_refs(cluster, "app")["refs/heads/main"], f"refs/lands/{last}"]):
        repo = new_repo(tmp / f"job{n}")
        git_ok(repo, "remote", "add", "origin", git_url(cluster, "app"))
        code, said = try_git(repo, "fetch", "-q", "origin", wanted, "+refs/heads/*:refs/remotes/origin/*")
        need(code == 0 or not CONTROL, said)
        if code == 0 and try_git(repo, "rev-parse", "--verify", "origin/main")[0] != 0:
            wrong.append((wanted, said[-110:], (repo / ".git/FETCH_HEAD").read_text()))
    expect(not wrong, f"the fetch exited 0, but there is no origin/main; wanted, output and FETCH_HEAD: {wrong}")
    return "each fetch has failed or brought its refs"


case(main)
