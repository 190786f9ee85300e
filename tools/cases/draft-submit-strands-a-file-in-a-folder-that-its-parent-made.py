#!/usr/bin/env python3
"""`land` and `submit` also conflict if the change moves a folder to which the trunk has added a file since your base. A submit
and `draft rebase` conflict in the reverse case too (docs/reference/working-copies.md).

The lower draft of a stack makes a folder and lands, and a colleague renames that folder. The submit of the upper draft, which
adds a file to it, must conflict. So must a pull. With CONTROL=1 the folder is older than the stack."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/util" if CONTROL else "util": lines(30, l1="util")})
    ours = Copy(cluster, "ours")
    for name in ("main", "added"):
        ours.write({f"old/{name}": f"{name}\n" * 20})
        ours("commit", "-m", f"Add {name}")
    lower, upper = (draft["version"] for draft in ours.json("draft", "save")["drafts"])
    ours("submit", lower, cwd=tmp)

    theirs = Copy(cluster, "theirs")
    (theirs.root / "old").rename(theirs.root / "new")
    theirs("land", "-m", "Rename the folder")

    pulled = ours("pull", code=None)
    done = ours("submit", upper, code=None, cwd=tmp)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the submit has left old/added alone in the old folder")
    expect(pulled.code == 3, f"the pull has left old/added alone in the old folder: {pulled.said}")
    return "the new file is a conflict"


case(main)
