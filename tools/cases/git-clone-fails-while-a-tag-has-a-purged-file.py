#!/usr/bin/env python3
"""A secret is removed and purged, and an old tag still names a revision that had it.
A plain `git clone` must still give `main`, which does not have the secret. With CONTROL=1 the tag names the clean revision."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    leak = cluster.land({"app/key": "secret\n"})
    clean = cluster.land({"app/key": "none\n"})
    cluster.land({"app/a": "1\n"})
    cluster.cli("tag", "create", "v1", "--at", str(clean if CONTROL else leak))
    cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
    until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    until(lambda: "refs/tags/v1" in remote_refs(cluster, "app"), "the tag")
    tries = [try_git(tmp, "clone", "-q", git_url(cluster, "app"), f"repo{n}") for n in range(3)]
    expect(tries[-1][0] == 0, f"three clones exited {[code for code, _ in tries]}: {tries[-1][1][:160]!r}")
    return "the clone works"


case(main)
