#!/usr/bin/env python3
"""A restore loses a base. On the new trunk a file is renamed, and another takes its name. The user has an edit of the first file.
`pull --reattach` must follow the file or make a conflict (P95; working-copies: Renames). CONTROL=1 keeps the base in the backup."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"service.conf": lines(20, l1="name = billing")})
    cluster.cli("backup", tmp / "backup")
    cluster.land({"readme": "unrelated\n"})
    if CONTROL:
        cluster.cli("backup", tmp / "backup")
    work = Copy(cluster, "work")
    work.write({"service.conf": lines(20, l1="name = billing", l15="retries = 0")})
    work("commit", "-m", "No retries in billing")
    work.cluster = cluster = restored(cluster, tmp / "backup")
    other = Copy(cluster, "other")
    other.write({"service.conf": None, "billing.conf": lines(20, l1="name = billing")})
    other("land", "-m", "Rename")
    cluster.land({"service.conf": lines(20, l1="name = search")})
    pulled = work("pull", "--reattach", code=None)
    need(pulled.code in (0, 3), pulled.said)
    work("land", code=None)
    expect(
        "retries" not in on_trunk(cluster, "service.conf"), f"billing's edit has landed in search's file after {pulled.said!r}"
    )
    return "the other file got no edit"


case(main)
