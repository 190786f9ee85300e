#!/usr/bin/env python3
"""An uncommitted file resembles a conflicted one. During the stopped pull, the user edits it with an editor that keeps a backup, and
deletes the conflicted file. Neither the uncommitted file nor its backup may land."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"docs/list": lines(30)})
    work = Copy(cluster, "work", "plain", "docs")
    cluster.land({"docs/list": lines(30, l1="theirs")})
    work.write({"docs/list": lines(30, l1="ours")})
    work("commit", "-m", "Edit")
    work.write({"docs/notes": lines(30, l5="private")})
    work("pull", code=3)
    os.rename(work.root / "docs/notes", work.root / "docs/notes.bak")
    work.write({"docs/notes": lines(30, l5="private", l6="edited"), "docs/list": None})
    work("land", code=None)
    landed = [path for path in ["docs/notes", "docs/notes.bak"] if on_trunk(cluster, path) is not None]
    expect(not landed, f"these uncommitted files landed: {landed}")
    return "the older file stayed uncommitted"


case(main)
