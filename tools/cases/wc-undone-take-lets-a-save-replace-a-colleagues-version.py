#!/usr/bin/env python3
"""Bob adds a fix to Ada's draft. Ada runs `draft take`, takes that back with `undo`, edits her own older commit, and saves.
`draft save` must refuse with code 3, because another working copy has saved the draft (P98, P228). CONTROL=1 leaves out the take and its undo."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20)})
    ada, bob = (
        Copy(cluster, "ada", "plain", "app"),
        Copy(cluster, "bob", "plain", "app", TRUNKLINE_TOKEN=cluster.new_token("bob")),
    )
    ada.write({"app/main.py": lines(20, l3="ada's feature")})
    bob("draft", "take", ada.save("-m", "A feature"))
    bob.write({"app/main.py": lines(20, l3="ada's feature", l18="bob's fix")})
    fixed = bob.save()
    if not CONTROL:
        ada("draft", "take", fixed)
        ada("undo")
    ada.write({"app/main.py": ada.read("app/main.py").replace("line 9\n", "more of ada's\n")})
    saved = ada("draft", "save", "--json", code=None)
    if saved.code == 3:
        return "the save was refused"
    need(saved.code == 0, saved.said)
    version = json.loads(saved.out)["drafts"][-1]["version"]
    expect(
        "bob's fix" in on_trunk(cluster, "app/main.py", version),
        f"`draft save` exits 0, and {version} replaces {fixed} without Bob's fix",
    )
    return "the new version has Bob's fix"


case(main)
