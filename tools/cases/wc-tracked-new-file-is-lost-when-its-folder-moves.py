#!/usr/bin/env python3
"""A user writes a fixture whose name is ignored, runs `track` on it, moves its folder, lands, and releases the working
copy. "A tracked file stays tracked when its folder moves, even if an ignore rule matches it", and `release` "removes
nothing while there is unlanded work". With CONTROL=1 the user commits before the move."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.log\n", "tests/parser.py": lines(20)})
    work = Copy(cluster, "work", os.environ.get("KIND", "plain"))
    work.write({"tests/expected.log": "written by hand\n"})
    work("track", "tests/expected.log")
    same(work.changed(), ["tests/expected.log"], "the changes")
    if CONTROL:
        work("commit", "-m", "Add a fixture")
    (work.root / "tests").rename(work.root / "checks")
    landed, released = work("land", "-m", "Move the tests", code=None), work.release()
    expect(
        on_trunk(cluster, "checks/expected.log") or work.read("checks/expected.log"),
        f"the tracked file is neither on the trunk nor on the disk: {landed.said} {released.said}",
    )
    return "the file still exists"


case(main)
