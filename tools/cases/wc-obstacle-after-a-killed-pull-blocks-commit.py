#!/usr/bin/env python3
"""A pull is killed, and a folder that it has yet to change becomes read-only. `commit` of an edit elsewhere must still work.
With CONTROL=1 the pull is not killed. The case needs root and strace."""

from job_lib import private_mounts
from work_lib import *


def main(tmp):
    private_mounts()
    cluster = lean_cluster(tmp)
    cluster.land({"own": "old\n", "locked/file": "old\n"})
    work = Copy(cluster, "work")
    cluster.land({"locked/file": "new\n"})
    work("pull", before=() if CONTROL else at_call("renameat2", 1), code=None)
    run("mount", "--bind", "-o", "ro", work.root / "locked", work.root / "locked")
    work.write({"own": "mine\n"})
    done = work("commit", "-m", "Mine", code=None)
    run("umount", work.root / "locked")
    expect(done.code == 0, f"`commit` said {done.said:.200}")
    return "the edit is committed"


case(main)
