#!/usr/bin/env python3
"""A user tracks and commits a fixture whose name is ignored. A colleague renames its folder, so after a pull `status`
advises to "move it too". The user does, lands, and releases the working copy. "No command loses committed content", and
a hint "never leads to discarding work". With CONTROL=1 no rule matches the fixture's name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.tmp\n" if CONTROL else "*.log\n", "tests/parser.py": lines(20)})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    work.write({"tests/expected.log": "written by hand\n", "tests/parser.py": lines(21)})
    work("track", "tests/expected.log")
    work("commit", "-m", "Add a test and its fixture")
    (colleague.root / "tests").rename(colleague.root / "checks")
    colleague("land", "-m", "Move the tests")
    work("pull", code=3)
    need("tests/expected.log" in work("status").said, "`status` does not name the fixture")
    (work.root / "tests/expected.log").rename(work.root / "checks/expected.log")
    landed, released = work("land", code=None), work.release()
    expect(
        on_trunk(cluster, "checks/expected.log") or work.read("checks/expected.log"),
        f"the committed file is neither on the trunk nor on the disk: {landed.said} {released.said}",
    )
    return "the file still exists"


case(main)
