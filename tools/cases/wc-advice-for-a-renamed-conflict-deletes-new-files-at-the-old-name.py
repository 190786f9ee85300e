#!/usr/bin/env python3
"""The user renames and edits a file, and makes a new folder under its old name, without committing. A pull has a
conflict at the new name. Following the pull's advice to take the trunk's version must not delete the folder's file."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"old": lines(20)})
    work = Copy(cluster, "work")
    work.write({"old": None, "new": lines(20, l5="mine"), "old/part": "unrelated work\n"})
    cluster.land({"old": lines(20, l5="theirs")})
    pull = work("pull", code=3)
    need(work.json("status")["conflicts"] == ["new"], f"the conflict is not at the new name: {pull.said}")
    if "(for an uncommitted rename, name both paths)" not in pull.said:
        return "the pull did not advise reverting both paths"
    work("revert", "old", "new", code=None)
    expect(keeps(work, "unrelated work"), "`revert old new` deleted old/part and kept no copy")
    return "the new file was kept"


case(main)
