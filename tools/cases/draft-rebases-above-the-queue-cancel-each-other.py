#!/usr/bin/env python3
""" "A waiting draft above the stack is rebased too" (queue.md), and keeps its submit.

The lowest draft lies under a queue. Three more are stacked on it outside the queue, and each has a submit that waits for an approval. The queue lands the lowest as
a rebase, while unrelated files land. With CONTROL=1 nothing else lands meanwhile."""

import threading

from draft_lib import *
from review_lib import CONTROL, lines
from use_lib import within


def main(tmp):
    cluster = Cluster(tmp, replicas=3, caches=1, flags=("--git-gateways", "0", "--search-nodes", "0"))
    ada, bob, olga = (Person(cluster, name) for name in ("ada", "bob", "olga"))
    cluster.land({"app/POLICY": "queue = true\n", "docs/POLICY": 'owners = ["olga"]\n'})

    def land_elsewhere():
        while not CONTROL:
            name = os.urandom(8).hex()
            bob.send(
                "POST",
                "/v1/land",
                {"base": 1, "change_id": name, "message": "Unrelated", "changes": changes({f"other/{name}": "1\n"})},
            )
            time.sleep(1 / 80)

    threading.Thread(target=land_elsewhere, daemon=True).start()
    for round in range(20):
        path, ids = f"app/{round}", [f"page-{round}-{number}" for number in range(3)]
        base = cluster.land({path: lines()}, override="A new file")
        parent = lowest = ada.save(f"code-{round}", {path: lines(l2="x")}, base=base)
        for id in ids:
            version = ada.save(id, {f"docs/{id}": "1\n"}, parent=parent, base=base)
            ada.do(id, "submit", version=version, wait=True)
            parent = version
        cluster.land({path: lines(l18="y")}, override="The trunk moves on")
        ada.do(f"code-{round}", "submit", version=lowest, wait=True)
        until(lambda: ada.draft(f"code-{round}")["state"] == "landed", "the queue to land its entry")
        time.sleep(2)
        for id in ids:
            olga.do(id, "review", version=ada.draft(id)["versions"][-1]["version"], vote="approve")
            if not within(10, lambda: ada.draft(id)["state"] == "landed"):
                expect(
                    False,
                    f"round {round}: {id} is approved, and its submit never lands: {[it['message'] for it in ada.draft(id)['needs']]}",
                )
    return "all 60 submits landed"


case(main)
