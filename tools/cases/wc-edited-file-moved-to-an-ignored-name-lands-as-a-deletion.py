#!/usr/bin/env python3
"""A user moves a tracked file into a folder that an ignore rule matches, gives it a new name, changes one line, and lands.
A commit must be refused if a tracked file has moved to an ignored name. With CONTROL=1 the file keeps its name."""

from public_lib import *


def main(tmp):
    cluster, old = lean_cluster(tmp), "tools/release.py"
    new = "tools/build/release.py" if CONTROL else "tools/build/publish.py"
    cluster.land({".gitignore": "build/\n", old: lines(40), "tools/other.py": "pass\n"})
    work = Copy(cluster, "work")
    work.write({old: None, new: lines(40, l3="changed")})
    done = work("land", "-m", "Move the release script", code=None)
    need(done.code in (0, 1), done.said)
    expect(
        on_trunk(cluster, old) or on_trunk(cluster, new) or new in done.said,
        f"`land` never named {new}, and the head has the file under neither name: {done.said:.200}",
    )
    return "the file is on the trunk, or the command has named it"


case(main)
