#!/usr/bin/env python3
"""A user adds a file in a mount, and runs `status`. A restore then loses the mount's base.
`pull --reattach` must keep the file without a conflict. Needs FUSE. With CONTROL=1 the file is committed."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "1\n"})
    cluster.cli("backup", tmp / "backup")
    cluster.land({"b": "1\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"new": "mine\n"})
    work(*(["commit", "-m", "Add a file"] if CONTROL else ["status"]))
    work.cluster = restored(cluster, tmp / "backup")
    pulled = work("pull", "--reattach", code=None)
    need(pulled.code in (0, 3), pulled.said)
    expect(pulled.code == 0, f"the pull made a conflict: {pulled.said}")
    return "the new file is no conflict"


case(main)
