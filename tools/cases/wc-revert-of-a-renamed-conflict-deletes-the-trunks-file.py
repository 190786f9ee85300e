#!/usr/bin/env python3
"""The user renames and edits a file without committing, and a pull has a conflict at the new name.
If the pull advises `revert PATH` to take the trunk's version, a working file must hold that version afterwards."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"old": lines(20)})
    work = Copy(cluster, "work")
    work.write({"old": None, "new": lines(20, l5="mine")})
    theirs = lines(20, l5="theirs")
    cluster.land({"old": theirs})
    pull = work("pull", code=3)
    need(work.json("status")["conflicts"] == ["new"], f"the conflict is not at the new name: {pull.said}")
    if "take the trunk's with `trunkline revert PATH`" not in pull.said:
        return "the pull did not advise `revert PATH`"
    work("revert", "new")
    work("pull", "--continue")
    expect(theirs in (work.read("old"), work.read("new")), "after `revert new`, neither name holds the trunk's version")
    return "`revert` took the trunk's version"


case(main)
