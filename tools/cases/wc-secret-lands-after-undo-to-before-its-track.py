#!/usr/bin/env python3
"""A user tracks and commits an ignored secret by mistake, goes back to before the `track` with `undo --to`, and lands
another edit. `undo --to N` "brings back the base, the commits and the files exactly as operation N found them", and that
operation found the secret ignored. With CONTROL=1 the user runs `undo` twice instead."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": ".env\n", "main.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({".env": "secret\n", "main.py": lines(21)})
    work("track", ".env")
    track = work("op", "log").out.split()[0].decode()
    work("commit", "-m", "By mistake")
    if CONTROL:
        work("undo")
        work("undo")
    else:
        work("undo", "--to", track)
    landed = work("land", "-m", "Edit main", code=None)
    expect(on_trunk(cluster, ".env") is None, f"the secret is on the trunk: {landed.said}")
    return "the secret has not landed"


case(main)
