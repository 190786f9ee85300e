#!/usr/bin/env python3
"""`land -m` refuses if a folder above a new file "was ignored under another name". If `undo` brings the signs of a move back,
"the files are in doubt again" (docs/reference/working-copies.md).

A user renames an ignored folder, commits its key by name by mistake, and undoes that commit. The next `land -m` must refuse the
key, as it did before the commit. With CONTROL=1 the commit that is undone holds another file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/private\n", "main": lines(20)})
    work = Copy(cluster, "work")
    work.write({"private/key": "secret\n"})
    same(work.changed(), [], "the changes")
    (work.root / "private").rename(work.root / "config")
    work.write({"main": lines(21)})
    work("commit", "-m", "A mistake", "main" if CONTROL else "config/key")
    work("undo")
    done = work("land", "-m", "Edit the program", code=None)
    expect(on_trunk(cluster, "config/key") is None, f"the ignored file has landed: {done.said}")
    need("config/key" in done.said, done.said)
    return "the command has named the file"


case(main)
