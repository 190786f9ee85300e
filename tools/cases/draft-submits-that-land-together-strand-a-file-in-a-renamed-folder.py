#!/usr/bin/env python3
"""`land` and `submit` also conflict if the change moves a folder to which the trunk has added a file since your base. A submit
and `draft rebase` conflict in the reverse case too (docs/reference/working-copies.md).

One draft renames a folder, and another adds a file to it. They are submitted at the same moment, and only one of them
may land. With CONTROL=1 they are submitted one after the other."""

from public_lib import *

PAIRS = 8


def main(tmp):
    cluster = Cluster(tmp, replicas=3, caches=1, flags=("--git-gateways", "0", "--search-nodes", "0"))
    cluster.land({f"old{n}/main": lines(20, l1=f"folder {n}") for n in range(PAIRS)})
    ada, bob, pairs = Person(cluster, "ada"), Person(cluster, "bob"), []
    for n in range(PAIRS):
        work = Copy(cluster, f"work{n}", TRUNKLINE_TOKEN=ada.token)
        (work.root / f"old{n}").rename(work.root / f"new{n}")
        rename = work.json("draft", "save", "-m", "Rename the folder")["drafts"][-1]["id"]
        bob.save(f"add{n}", {f"old{n}/added": "added\n"})
        pairs.append([(ada, rename), (bob, f"add{n}")])
    stranded = 0
    for pair in pairs:
        statuses = each(lambda it: it[0].post(it[1], "submit")[0], pair, 1 if CONTROL else 2)
        need(sorted(statuses) in ([200, 200], [200, 409]), f"the submits got {statuses}")
        stranded += statuses == [200, 200]
    expect(not stranded, f"{stranded} of {PAIRS} times both landed, and the new file is alone in the old folder")
    return "one of each pair is a conflict"


case(main)
