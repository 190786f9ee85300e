#!/usr/bin/env python3
"""A pull in a mount is killed just after it has saved its plan. Then the node cache ends, and the cluster is down. `status` must still show the user's edit.
With CONTROL=1 there is no pull. The case needs strace."""

from work_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"own": "old\n", "theirs": "old\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"own": "mine\n"})
    work("status")
    cluster.land({"theirs": "new\n"})
    state = work.root / ".trunkline/state"
    before = state.read_bytes()
    for count in () if CONTROL else range(1, 5):
        done = work("pull", before=(*at_call("fsync", count), "-P", state.parent), code=None)
        need(done.code != 0, "the pull was not killed")
        if state.read_bytes() != before:
            break
    cluster.cli("daemon", "stop")
    cluster.cli("down", "--dir", cluster.dir)
    done = work("mount", work.root, cwd=tmp, code=None)
    done = done if done.code else work("status", code=None)
    expect(done.code == 0 and "own" in done.said, f"the command said {done.said:.200}")
    return "`status` shows the edit"


case(main)
