#!/usr/bin/env python3
"""A draft renames a folder, and a colleague adds a file to that folder during the review. "A land also conflicts if it moves
a folder to which the trunk has added a file since your base", so the submit must not leave that file alone in the old folder.
With CONTROL=1 the user runs `land` instead."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/main": lines(20)})
    work = Copy(cluster, "work")
    (work.root / "old").rename(work.root / "new")
    work.save("-m", "Rename the folder")
    cluster.land({"old/added": "added\n"})
    done = work("land" if CONTROL else "submit", code=None)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the submit has left old/added alone in the old folder")
    return "the new file is a conflict"


case(main)
