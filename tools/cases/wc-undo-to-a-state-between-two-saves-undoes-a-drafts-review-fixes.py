#!/usr/bin/env python3
"""Ada saves a draft, amends it, adds a reviewer's fix, saves again, and submits. Then she goes back with `undo --to` to the amended state, which she never saved.
What has landed must leave the stack in a pull, so her next land must leave the fix on the trunk. With CONTROL=1 she has saved that state too."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada = Copy(cluster, "ada", "plain", "app")
    ada.write({"app/main.py": lines(20, l3="the feature")})
    ada.save("-m", "A feature")
    ada.write({"app/main.py": lines(20, l3="the feature", l10="more")})
    ada("commit", "--amend")
    if CONTROL:
        ada.save()
    fixed = lines(20, l3="the feature", l10="more", l18="the check that the reviewer asked for")
    ada.write({"app/main.py": fixed})
    ada("commit", "--amend")
    amendment = max(entry["number"] for entry in ada.json("op", "log")["operations"])
    ada.save()
    ada("submit")
    ada("pull")

    ada("undo", "--to", str(amendment))
    ada("revert", "app/main.py")
    pulled = ada("pull", code=None)
    if pulled.code in (1, 3):
        return f"`pull` stopped: {pulled.said:.100}"
    ada.write({"app/other.py": "the next task\n"})
    ada("land", "-m", "The next task")
    expect(
        on_trunk(cluster, "app/main.py") == fixed,
        f"`pull` said {pulled.said!r}, and the next land took the review's fix off the trunk",
    )
    return "the review's fix is still on the trunk"


case(main)
