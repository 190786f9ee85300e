#!/usr/bin/env python3
"""A pull in a mount is killed after it has saved its plan, but before the mount has moved. The cluster then falls silent. `commit` must
still take the user's edit."""

from wc_lib import *

KILLER = ("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync", "-e")


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"mine": "old\n", "theirs": "old\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"mine": "edited\n"})
    cluster.land({"theirs": "new\n"})
    state = (work.root / ".trunkline/state").read_bytes()
    for count in range(1, 20):
        work("pull", before=(*KILLER, f"inject=fsync:signal=KILL:when={count}"), code=None)
        if (work.root / ".trunkline/state").read_bytes() != state:
            break
    need(work.read("theirs") == "old\n", "the pull was not killed in time")
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGSTOP)
    commit = work("commit", "-m", "Offline", code=None)
    expect(commit.code == 0, f"`commit` exited {commit.code}: {commit.said}")
    return "`commit` took the edit"


case(main)
