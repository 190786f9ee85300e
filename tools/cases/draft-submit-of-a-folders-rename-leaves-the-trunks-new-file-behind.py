#!/usr/bin/env python3
"""A draft renames a folder, and a colleague adds a file to that folder during the review. A submit that names the draft must
not leave that file alone in the old folder. With CONTROL=1 the submit names no draft."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/main": lines(20)})
    work = Copy(cluster, "work")
    (work.root / "old").rename(work.root / "new")
    version = work.save("-m", "Rename the folder")
    cluster.land({"old/added": "added\n"})
    done = work("submit", *([] if CONTROL else [version]), code=None)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the submit has left old/added alone in the old folder")
    return "the new file is a conflict"


case(main)
