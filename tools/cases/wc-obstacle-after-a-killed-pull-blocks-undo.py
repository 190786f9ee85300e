#!/usr/bin/env python3
"""A pull is killed, and a folder that it has yet to change becomes read-only. `undo` must still take that pull back.
With CONTROL=1 the folder stays writable. The case needs root and strace."""

from job_lib import private_mounts
from work_lib import *


def main(tmp):
    private_mounts()
    cluster = lean_cluster(tmp)
    cluster.land({"own": "old\n", "locked/file": "old\n"})
    work = Copy(cluster, "work")
    cluster.land({"locked/file": "new\n"})
    work("pull", before=at_call("renameat2", 1), code=None)
    run("mount", "--bind", "-o", "rw" if CONTROL else "ro", work.root / "locked", work.root / "locked")
    done = work("undo", code=None)
    run("umount", work.root / "locked")
    expect(done.code == 0, f"`undo` said {done.said:.200}")
    return "the pull is undone"


case(main)
