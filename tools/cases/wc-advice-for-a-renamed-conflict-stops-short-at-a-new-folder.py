#!/usr/bin/env python3
"""The user renames and edits a file, and makes a new folder under its old name, without committing. A pull has a
conflict at the new name. If the user follows its advice to take the trunk's version, a working file must hold that version."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"old": lines(20)})
    work = Copy(cluster, "work")
    work.write({"old": None, "new": lines(20, l5="mine"), "old/part": "unrelated work\n"})
    theirs = lines(20, l5="theirs")
    cluster.land({"old": theirs})
    pull = work("pull", code=3)
    need(work.json("status")["conflicts"] == ["new"], f"the conflict is not at the new name: {pull.said}")
    need("revert the old name too, but only if nothing is there)" in pull.said, f"the advice has changed: {pull.said}")
    work("revert", "new")  # A folder is at the old name, so the advice ends here.
    work("pull", "--continue")
    expect(keeps(work, "theirs"), "after the advice to take the trunk's version, no file holds that version")
    return "the advice took the trunk's version"


case(main)
