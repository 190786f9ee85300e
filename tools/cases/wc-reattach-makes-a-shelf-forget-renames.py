#!/usr/bin/env python3
"""An edit is shelved. The trunk renames its file, and another takes the name. All that is backed up, and a restore loses only a later, unrelated land.
After `pull --reattach`, `unshelve` must still follow the file or make a conflict (working-copies: Renames). CONTROL=1 loses no land."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"service.conf": lines(20, l1="name = billing")})
    work, other = Copy(cluster, "work"), Copy(cluster, "other")
    work.write({"service.conf": lines(20, l1="name = billing", l15="retries = 0")})
    work("shelve")
    other.write({"service.conf": None, "billing.conf": lines(20, l1="name = billing")})
    other("land", "-m", "Rename")
    cluster.land({"service.conf": lines(20, l1="name = search")})
    cluster.cli("backup", tmp / "backup")
    if not CONTROL:
        cluster.land({"readme": "unrelated\n"})
    work("pull")
    work.cluster = cluster = restored(cluster, tmp / "backup")
    work("pull", "--reattach")
    done = work("unshelve", code=None)
    need(done.code in (0, 3), done.said)
    expect(
        done.code == 3 or "retries" not in work.read("service.conf"), f"billing's edit is in search's file after {done.said!r}"
    )
    return "the other file got no edit"


case(main)
