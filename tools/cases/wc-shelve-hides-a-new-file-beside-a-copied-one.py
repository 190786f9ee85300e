#!/usr/bin/env python3
"""A user starts a folder with a copy of another folder's Makefile and a new header, and edits the original Makefile.
Nothing moves, and no rule has ever matched the header. The user shelves, unshelves and lands. "`shelve` and `unshelve` lose
no work." With CONTROL=1 the original Makefile is not edited."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"a/.gitignore": "config.h\n", "a/Makefile": lines(20)})
    work = Copy(cluster, "work")
    work.write({"b/Makefile": lines(20), "b/config.h": "written by hand\n"})
    if not CONTROL:
        work.write({"a/Makefile": lines(21)})
    work("shelve", "task")
    work("unshelve", "task")
    landed = work("land", "-m", "Add b", code=None)
    expect(
        on_trunk(cluster, "b/config.h") or landed.code and "b/config.h" in work.changed(),
        f"the new file has dropped out of the work: {landed.said}",
    )
    return "the new file still counts"


case(main)
