#!/usr/bin/env python3
"""A program changes a mapped file in a mount and calls no `msync`. The node cache is killed, and the user unmounts the dead mount by hand.
The edit must be kept, or somebody must be told that it is lost. With CONTROL=1 the next command finds the dead mount."""

import mmap

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"table": "old\n"})
    cluster.cli("daemon", "stop", code=None)
    others = set(family())
    work = Copy(cluster, "work", "mount")
    node_cache = set(family()) - others
    with open(work.root / "table", "r+b") as file:
        table = mmap.mmap(file.fileno(), 0)
    table[:3] = b"new"
    for pid in node_cache:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not node_cache & set(family()), "the node cache to end")
    table.close()
    if not CONTROL:
        run("fusermount3", "-u", work.root)
    cluster.cli("mount", work.root)
    said = work("status").said
    expect("table" in said or "lost-write" in said, f"the file reads {work.read('table')!r}, and `status` says {said!r}")
    return "`status` tells of the write"


case(main)
