#!/usr/bin/env python3
"""An uncommitted file resembles a conflicted one. During the stopped pull, the user renames it. They then either give its old name to
the conflicted file, or edit it and delete the conflicted file. It is from before the conflict, so it must stay uncommitted."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    landed = []
    for name in ["name-reused", "edited"]:
        conflicted, notes, kept = f"{name}/list", f"{name}/notes", f"{name}/kept"
        cluster.land({conflicted: lines(30)})
        work = Copy(cluster, name, "plain", name)
        cluster.land({conflicted: lines(30, l1="theirs")})
        work.write({conflicted: lines(30, l1="ours")})
        work("commit", "-m", "Edit")
        work.write({notes: lines(30, l5="private")})
        work("pull", code=3)
        os.rename(work.root / notes, work.root / kept)
        if name == "name-reused":
            work.write({conflicted: lines(30, l1="resolved")})
            os.rename(work.root / conflicted, work.root / notes)
        else:
            work.write({kept: lines(30, l5="private", l6="edited"), conflicted: None})
        work("land", code=None)
        if on_trunk(cluster, kept) is not None:
            landed.append(name)
    expect(not landed, f"the uncommitted file landed in these variants: {landed}")
    return "the older file stayed uncommitted"


case(main)
