#!/usr/bin/env python3
"""A secret is removed and purged, and a release branch is then cut at the head. No branch or tag has the file.
The guide on secrets says that a new clone is shallow, and needs a flag only if a tag has the file or if it takes a single release branch. So a clone of `main` alone must work."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    leak = cluster.land({"app/key": "secret\n"})
    cluster.land({"app/key": "none\n"})
    cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
    until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    if not CONTROL:
        cluster.cli("branch", "create", "release/1")
    tries = [try_git(tmp, "clone", "-q", "--single-branch", git_url(cluster, "app"), f"repo{n}") for n in range(3)]
    expect(tries[-1][0] == 0, f"three clones exited {[code for code, _ in tries]}: {tries[-1][1][:120]}")
    return "the clone works"


case(main)
