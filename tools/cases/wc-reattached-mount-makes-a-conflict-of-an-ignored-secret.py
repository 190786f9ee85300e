#!/usr/bin/env python3
"""A restore loses the land that brought an ignore rule. A mount has a secret under that rule, and an edit. The user reattaches,
keeps the files as they are with `resolve .`, and lands. If a command removes a rule, "the files that the rule was hiding then stay
hidden". CONTROL=1 uses a checkout."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/server.py": lines(20)})
    cluster.cli("backup", tmp / "backup")
    cluster.land({".gitignore": ".env\n"})
    work = Copy(cluster, "work", "plain" if CONTROL else "mount")
    work.write({"app/.env": "secret\n", "app/server.py": lines(21)})
    same(work.changed(), ["app/server.py"], "the changes")
    work.cluster = restored(cluster, tmp / "backup")
    if work("pull", "--reattach", code=None).code == 3:
        work("resolve", ".")
    landed = work("land", "-m", "Edit the server", code=None)
    expect(not on_trunk(work.cluster, "app/.env"), f"the secret is on the trunk: {landed.said}")
    need(landed.code == 0, landed.said)
    return "the secret has not landed"


case(main)
