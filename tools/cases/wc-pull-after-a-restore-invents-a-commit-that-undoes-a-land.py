#!/usr/bin/env python3
"""Ada saves a draft, and pulls a colleague's land in the same file. A restore loses that land. She reattaches, the colleague
lands the lost fix again, and her draft is rebased and submitted. Her `pull` must drop the landed commit and keep only what she added, which is nothing (P97, P92),
so her next land must leave the colleague's fix alone. CONTROL=1 leaves out her pull of the land that is lost."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada = Copy(cluster, "ada", "plain", "app")
    ada.write({"app/main.py": lines(20, l3="ada's feature")})
    version = ada.save("-m", "A feature")
    cluster.cli("backup", tmp / "backup")
    cluster.land({"app/main.py": lines(20, l18="bob's fix")})
    if not CONTROL:
        ada("pull")

    ada.cluster = cluster = restored(cluster, tmp / "backup")
    cluster.land({"docs/outage": "We are back.\n"})
    if ada("pull", "--reattach", code=None).code == 3:
        # The lost version cannot be fetched, so she resolves the file by hand: the trunk's text and her own line.
        ada.write({"app/main.py": lines(20, l3="ada's feature")})
        ada("pull", "--continue")
    same(ada.read("app/main.py"), lines(20, l3="ada's feature"), "her file after the reattach")
    cluster.land({"app/main.py": lines(20, l18="bob's fix")})
    cluster.cli("submit", cluster.json("draft", "rebase", version)["id"])
    both = lines(20, l3="ada's feature", l18="bob's fix")
    same(on_trunk(cluster, "app/main.py"), both, "the trunk's file after the submit")

    pulled = ada("pull")
    ada.write({"app/other.py": "y\n"})
    landed = ada("land", "-m", "Something else")
    expect(
        on_trunk(cluster, "app/main.py") == both,
        f"`pull` said {pulled.said!r}, `land` said {landed.said!r}, and Bob's fix has left the trunk",
    )
    return "Bob's fix is still on the trunk"


case(main)
