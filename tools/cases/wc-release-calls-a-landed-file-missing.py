#!/usr/bin/env python3
"""A user tracks a fixture, deletes it, commits other work, writes and tracks the fixture again, lands, and runs a build.
`release` refuses only for a tracked file that has gone "missing before it is committed", and this one is on the disk and on
the trunk. With CONTROL=1 the fixture is not deleted."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.log\n", "parser.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"expected.log": "first try\n", "parser.py": lines(21)})
    work("track", "expected.log")
    if not CONTROL:
        work.write({"expected.log": None})
    work("commit", "-m", "Edit the parser", "parser.py")
    work.write({"expected.log": "second try\n"})
    work("track", "expected.log")
    work("land", "-m", "Add a fixture")
    need(on_trunk(cluster, "expected.log") == "second try\n", "the fixture has not landed")
    work.write({"build.log": "output\n"})
    released = work.release()
    expect(released.code == 0, f"everything has landed, but: {released.said}")
    return "the working copy is released"


case(main)
