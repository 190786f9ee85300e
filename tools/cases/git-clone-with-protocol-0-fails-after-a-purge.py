#!/usr/bin/env python3
"""A secret is removed and purged. A client then clones with version 0 of Git's protocol, as many libraries do.
The clone must work, as it does with version 2, which CONTROL=1 uses."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    leak = cluster.land({"app/key": "secret\n"})
    cluster.land({"app/key": "none\n"})
    cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
    until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    version = f"protocol.version={2 if CONTROL else 0}"
    tries = [try_git(tmp, "-c", version, "clone", "-q", git_url(cluster, "app"), f"repo{n}") for n in range(3)]
    expect(tries[-1][0] == 0, f"three clones exited {[code for code, _ in tries]}: {tries[-1][1][:160]!r}")
    return "the clone works"


case(main)
