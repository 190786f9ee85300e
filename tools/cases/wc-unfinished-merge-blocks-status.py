#!/usr/bin/env python3
"""A pull in a mount is killed before it has merged a file that both the user and the trunk have changed. The cluster then falls silent.
`status` must still list the user's edit."""

from wc_lib import *

KILLER = ("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync", "-e")


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"both": lines(9), "theirs": "old\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"both": lines(9, l9="mine")})
    cluster.land({"both": lines(9, l1="theirs"), "theirs": "new\n"})
    state = (work.root / ".trunkline/state").read_bytes()
    for count in range(1, 20):
        work("pull", before=(*KILLER, f"inject=fsync:signal=KILL:when={count}"), code=None)
        if (work.root / ".trunkline/state").read_bytes() != state:
            break
    need(work.read("theirs") == "old\n", "the pull was not killed in time")
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGSTOP)
    status = work("status", code=None)
    expect(status.code == 0 and "modified both" in status.said, f"`status` exited {status.code}: {status.said}")
    return "`status` listed the edit"


case(main)
