#!/usr/bin/env python3
"""`land` and `submit` also conflict if the change moves a folder to which the trunk has added a file since your base. A submit
and `draft rebase` conflict in the reverse case too (docs/reference/working-copies.md).

A colleague lands two commits: one moves a folder's files, and the next deletes what is left in it. The submit of a draft that
adds a file to that folder must conflict, as a pull of it does. With CONTROL=1 the two commits are in the other order."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/main": lines(20), "old/util": lines(30, l1="util"), "old/BUILD": "obsolete\n"})
    ours, theirs = Copy(cluster, "ours"), Copy(cluster, "theirs")
    ours.write({"old/added": "added\n"})
    version = ours.save("-m", "Add a file")

    move = {f"new/{name}": theirs.read(f"old/{name}") for name in ("main", "util")} | {"old/main": None, "old/util": None}
    commits = [move, {"old/BUILD": None}]
    for files in reversed(commits) if CONTROL else commits:
        theirs.write(files)
        theirs("commit", "-m", "A step of the move")
    theirs("land")

    pulled = ours("pull", code=None)
    need(pulled.code == 3, f"a pull sees no conflict: {pulled.said}")
    done = ours("submit", version, code=None, cwd=tmp)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the submit has left old/added alone in the old folder, although a pull calls that a conflict")
    return "the new file is a conflict"


case(main)
