#!/usr/bin/env python3
"""A user edits a file in a mount. Its content at the mount's base is then replaced on the trunk and purged, and the user runs `revert`.
`status` must then show no change. CONTROL=1 leaves out the purge."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    leak = cluster.land({"settings": "key = hunter2\n", "main.py": "pass\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"settings": "key = mine\n"})
    cluster.land({"settings": "key =\n"})
    if not CONTROL:
        cluster.cli("purge", "settings", "--at", str(leak), "--reason", "A leak")
        until(lambda: "done" in said(cluster, "purge", "status")[1], "the purge", 60)
        until(lambda: "hunter2" not in work("diff", code=None).said, "this machine to learn of the purge", 40)
    work("revert", "settings")
    expect(not work.changed(), f"after `revert`, `status` shows {work.json('status')['changes']}")
    return "`status` shows no change"


case(main)
