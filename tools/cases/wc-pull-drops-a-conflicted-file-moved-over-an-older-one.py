#!/usr/bin/env python3
"""A pull has stopped at a conflict. The user resolves it, and moves the file over an uncommitted file. That file is either similar and
from before the pull, or unrelated and from an earlier stop. The commit must take the file under its new name, not only its deletion."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    dropped = []
    for name in ["similar", "earlier-stop"]:
        old, new = f"{name}/list", f"{name}/moved"
        cluster.land({old: lines(30)})
        work = Copy(cluster, name, "plain", name)
        cluster.land({old: lines(30, l1="theirs")})
        work.write({old: lines(30, l1="ours")})
        work("commit", "-m", "Edit")
        if name == "similar":
            work.write({new: lines(30, l5="an older attempt")})
            work("pull", code=3)
        else:
            work.write({old: lines(30, l1="ours again")})
            work("commit", "-m", "Edit again")
            work("pull", code=3)
            work.write({old: lines(30, l1="both"), new: "scratch\n"})
            work("pull", "--continue", code=3)
        work.write({old: lines(30, l1="resolved")})
        os.rename(work.root / old, work.root / new)
        work("land", code=None)
        if on_trunk(cluster, old) is None and on_trunk(cluster, new) is None:
            dropped.append(name)
    expect(not dropped, f"the trunk has the file under neither name in these variants: {dropped}")
    return "the trunk kept the file"


case(main)
