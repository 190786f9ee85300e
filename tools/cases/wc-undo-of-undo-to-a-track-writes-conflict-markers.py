#!/usr/bin/env python3
"""A user tracks an ignored file, edits it, goes back to before the `track` with `undo --to`, and takes that back. `undo
--to` "is an operation too, so you can take it back", and `undo` "restores the base, commits and files that the last command
found". With CONTROL=1 the file is not edited after the `track`."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": ".env\n", "main.py": lines(20)})
    work = Copy(cluster, "work")
    wanted = lines(2)
    work.write({".env": wanted if CONTROL else lines(1)})
    work("track", ".env")
    track = work("op", "log").out.split()[0].decode()
    work.write({".env": wanted})
    work("undo", "--to", track)
    undone = work("undo", code=None)
    expect(work.read(".env") == wanted, f"the file holds {work.read('.env')!r}: {undone.said}")
    return "the file is as it was"


case(main)
