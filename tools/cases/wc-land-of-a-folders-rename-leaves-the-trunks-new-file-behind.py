#!/usr/bin/env python3
"""A user renames a folder, to which a colleague has added a file, and lands without a pull.
The new file must be a conflict, as it is in a pull. With CONTROL=1 the user pulls first."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/main": lines(20)})
    work = Copy(cluster, "work")
    (work.root / "old").rename(work.root / "new")
    work("commit", "-m", "Rename the folder")
    cluster.land({"old/added": "added\n"})
    done = work("pull" if CONTROL else "land", code=None)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the land has left old/added alone in the old folder")
    return "the new file is a conflict"


case(main)
