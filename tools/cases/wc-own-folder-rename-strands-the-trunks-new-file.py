#!/usr/bin/env python3
"""The user renames a folder, and a colleague lands a new file in it with an edit of its neighbour. `pull` moves the edit to the new folder.
"A new file in a folder that has moved away is a conflict too" (49c9c1c6), so the new file must not stay behind in silence. CONTROL=1 swaps the two sides."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20)})
    work, other = Copy(cluster, "work"), Copy(cluster, "other")
    mover, adder = (other, work) if CONTROL else (work, other)
    (mover.root / "app").rename(mover.root / "service")
    adder.write({"app/main.py": lines(20, l1="import helper"), "app/helper.py": "x = 1\n"})
    other("land", "-m", "Theirs")
    done = work("land", "--pull", "-m", "Ours", code=None)
    need(done.code in (0, 3), done.said)
    expect(
        done.code == 3 or "helper" in done.said or on_trunk(cluster, "service/helper.py"),
        f"app/helper.py is left alone in app: {done.said!r}",
    )
    return "the user was told"


case(main)
