#!/usr/bin/env python3
"""A user tracks a fixture, renames and edits it, and lands. `release` refuses. The user runs `track --undo` on the old
name, and takes that back. "`undo` takes back the last command", and `release` "removes nothing while there is unlanded
work". With CONTROL=1 the user runs neither command."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.log\n", "parser.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"expected.log": "first try\n", "parser.py": lines(21)})
    work("track", "expected.log")
    (work.root / "expected.log").rename(work.root / "parser.log")
    work.write({"parser.log": "first try\nand more\n"})
    work("land", "-m", "Edit the parser", code=None)
    expect(work.release().code != 0, "the first release has deleted the file")
    if not CONTROL:
        work("track", "--undo", "expected.log")
        work("undo")
    released = work.release()
    expect(work.read("parser.log"), f"the file is neither on the trunk nor on the disk: {released.said}")
    return "the file still exists"


case(main)
