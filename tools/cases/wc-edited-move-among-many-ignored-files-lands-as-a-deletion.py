#!/usr/bin/env python3
"""A user moves a tracked file to an ignored folder, renames it and edits it. Its old folder holds over 200 ignored files.
A commit must be refused if a tracked file has moved to an ignored name. With CONTROL=1 there are no other ignored files."""

from public_lib import *


def main(tmp):
    cluster, old, new = lean_cluster(tmp), "tools/release.py", "build/publish.py"
    cluster.land({".gitignore": "build/\n*.log\n", old: lines(40), "tools/other.py": "pass\n"})
    work = Copy(cluster, "work")
    work.write({f"tools/{number}.log": "output\n" for number in range(0 if CONTROL else 201)})
    work.write({old: None, new: lines(40, l3="changed")})
    done = work("land", "-m", "Move the release script", code=None)
    need(done.code in (0, 1), done.said)
    expect(on_trunk(cluster, old) or on_trunk(cluster, new), f"the head has the file under neither name: {done.said:.200}")
    return "the file is on the trunk"


case(main)
