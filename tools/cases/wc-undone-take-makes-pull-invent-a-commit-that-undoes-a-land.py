#!/usr/bin/env python3
"""Bob adds a fix to Ada's draft. Ada looks at his version with `draft take`, and goes back with `undo`. Bob's version is submitted, and Ada pulls.
`pull` keeps only what her commit gained since she saved it, which is nothing (P97, P228), so her next land must leave Bob's fix alone.
CONTROL=1 leaves out the take and its undo."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada, bob = (
        Copy(cluster, "ada", "plain", "app"),
        Copy(cluster, "bob", "plain", "app", TRUNKLINE_TOKEN=cluster.new_token("bob")),
    )
    ada.write({"app/main.py": lines(20, l3="ada's feature")})
    bob("draft", "take", ada.save("-m", "A feature"))
    both = lines(20, l3="ada's feature", l18="bob's fix")
    bob.write({"app/main.py": both, "app/test.py": "bob's test\n"})
    fixed = bob.save()
    if not CONTROL:
        ada("draft", "take", fixed)
        ada("undo")
    same(ada.read("app/main.py"), lines(20, l3="ada's feature"), "Ada's file")
    bob("submit", fixed)

    pulled = ada("pull")
    ada.write({"app/other.py": "y\n"})
    landed = ada("land", "-m", "Something else")
    expect(
        (on_trunk(cluster, "app/main.py"), on_trunk(cluster, "app/test.py")) == (both, "bob's test\n"),
        f"`pull` said {pulled.said!r}, `land` said {landed.said!r}, and Bob's fix and his test have left the trunk",
    )
    return "Bob's work is still on the trunk"


case(main)
