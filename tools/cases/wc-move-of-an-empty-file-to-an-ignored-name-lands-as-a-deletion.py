#!/usr/bin/env python3
"""A user moves an empty tracked file into a folder that an ignore rule matches, and lands.
A commit must be refused if a tracked file has moved to an ignored name. With CONTROL=1 the file is not empty."""

from public_lib import *


def main(tmp):
    cluster, old, new = lean_cluster(tmp), "tools/py.typed", "tools/build/py.typed"
    text = "partial\n" if CONTROL else ""
    cluster.land({".gitignore": "build/\n", old: text, "tools/other.py": "pass\n"})
    work = Copy(cluster, "work")
    (work.root / new).parent.mkdir()
    (work.root / old).rename(work.root / new)
    done = work("land", "-m", "Move the marker", code=None)
    need(done.code in (0, 1), done.said)
    expect(
        text in (on_trunk(cluster, old), on_trunk(cluster, new)) or new in done.said,
        f"`land` never named {new}, and the head has the file under neither name: {done.said:.200}",
    )
    return "the file is on the trunk, or the command has named it"


case(main)
