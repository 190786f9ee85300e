#!/usr/bin/env python3
"""Before a pull, the user keeps an uncommitted copy of a file. They resolve that file's conflict with their own version, and move it
over the copy. The commit must not take only the deletion."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    old, new, ours = "docs/list", "docs/moved", lines(30, l1="ours")
    cluster.land({old: lines(30)})
    work = Copy(cluster, "work", "plain", "docs")
    cluster.land({old: lines(30, l1="theirs")})
    work.write({old: ours})
    work("commit", "-m", "Edit")
    work.write({new: ours})
    work("pull", code=3)
    work.write({old: ours})
    os.rename(work.root / old, work.root / new)
    work("land", code=None)
    expect(on_trunk(cluster, old) or on_trunk(cluster, new), "the trunk has the file under neither name")
    return "the trunk kept the file"


case(main)
