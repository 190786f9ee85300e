#!/usr/bin/env python3
"""In a checkout of `app`, the user writes `app/.env`, which the top `.gitignore` hides. A restore loses the land that added this rule.
A command that removes a rule lands no file because of it (P312). CONTROL=1 runs `status` before the restore, which caches the rule."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": "x\n"})
    cluster.cli("backup", tmp / "backup")
    cluster.land({".gitignore": ".env\n"})
    work = Copy(cluster, "work", "plain", "app")
    work.write({"app/.env": "KEY=secret\n", "app/main.py": "y\n"})
    if CONTROL:
        work("status")
    work.cluster = cluster = restored(cluster, tmp / "backup")
    pulled = work("pull", "--reattach")
    landed = work("land", "-m", "A change", code=None)
    expect(
        on_trunk(cluster, "app/.env") is None,
        f"the pull said {pulled.said!r}, `land` said {landed.said!r}, and the secret is on the trunk",
    )
    return "the file stayed hidden"


case(main)
