#!/usr/bin/env python3
"""A user writes a fixture whose name is ignored, tracks it, gives it another ignored name, lands, and releases the working
copy. Of a tracked file that is gone, "Trunkline notices an unchanged or edited file under any ignored name", and `release`
"removes nothing while there is unlanded work". With CONTROL=1 the user commits before the rename."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.log\n", "tests/parser.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"tests/expected.log": "written by hand\n", "tests/parser.py": lines(21)})
    work("track", "tests/expected.log")
    if CONTROL:
        work("commit", "-m", "Add a fixture")
    (work.root / "tests/expected.log").rename(work.root / "tests/parser.log")
    landed, released = work("land", "-m", "Test the parser", code=None), work.release()
    expect(
        on_trunk(cluster, "tests/parser.log") or work.read("tests/parser.log"),
        f"the tracked file is neither on the trunk nor on the disk: {landed.said} {released.said}",
    )
    return "the file still exists"


case(main)
