#!/usr/bin/env python3
"""`land` and `submit` also conflict if the change moves a folder to which the trunk has added a file since your base. A submit
and `draft rebase` conflict in the reverse case too (docs/reference/working-copies.md).

A colleague renames a folder, puts forwarding stubs at the old names, and later deletes the stubs. The submit of a draft that adds
a file to the old folder must conflict, as a pull of it does. With CONTROL=1 the stubs have other names."""

from public_lib import *

NAMES = ("main", "util")


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({f"old/{name}": f"{name}\n" * 20 for name in NAMES})
    ours, theirs = Copy(cluster, "ours"), Copy(cluster, "theirs")
    ours.write({"old/added": "added\n"})
    version = ours.save("-m", "Add a file")

    (theirs.root / "old").rename(theirs.root / "new")
    theirs("land", "-m", "Rename the folder")
    stubs = {f"old/{name}{'.stub' * CONTROL}": f"see new/{name}\n" for name in NAMES}
    for files in (stubs, dict.fromkeys(stubs)):
        theirs.write(files)
        theirs("land", "-m", "Add or delete the stubs")

    pulled = ours("pull", code=None)
    need(pulled.code == 3, f"a pull sees no conflict: {pulled.said}")
    done = ours("submit", version, code=None, cwd=tmp)
    need(done.code in (0, 3), done.said)
    expect(done.code == 3, "the submit has left old/added alone in the old folder, although a pull calls that a conflict")
    return "the new file is a conflict"


case(main)
