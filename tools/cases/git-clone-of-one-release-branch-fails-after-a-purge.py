#!/usr/bin/env python3
"""A secret is removed and purged. A release branch was cut after the removal.
`git clone --single-branch -b` of that branch must work, as a plain clone does. CONTROL=1 leaves out the purge."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    leak = cluster.land({"app/key": "secret\n"})
    cluster.land({"app/key": "none\n"})
    cluster.cli("branch", "create", "release/1")
    cluster.land({"app/a": "1\n"})
    if not CONTROL:
        cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
        until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    until(lambda: "refs/heads/release/1" in remote_refs(cluster, "app"), "the branch")
    tries = [
        try_git(tmp, "clone", "-q", "--single-branch", "-b", "release/1", git_url(cluster, "app"), f"repo{n}") for n in range(3)
    ]
    expect(tries[-1][0] == 0, f"three clones exited {[code for code, _ in tries]}: {tries[-1][1][:160]!r}")
    return "the clone works"


case(main)
