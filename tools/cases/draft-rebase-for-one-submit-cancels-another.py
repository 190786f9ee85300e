#!/usr/bin/env python3
"""The server's own rebases end no waiting submit: "A waiting draft above the stack is rebased too" (queue.md), and a waiting submit
lands once its draft needs nothing (design/promises.md).

`shared` and `docs` lie outside the queue, and `code` lies under it. `code` and `docs` are both built on `shared`. The submit of `docs` waits for an
approval. The queue rebases and lands `shared` and `code`. With CONTROL=1 `shared` lies under the queue too."""

from draft_lib import *
from review_lib import CONTROL, lines
from use_lib import within


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1, flags=("--git-gateways", "0", "--search-nodes", "0"))
    ada, bob, olga = (Person(cluster, name) for name in ("ada", "bob", "olga"))
    cluster.land({"app/POLICY": "queue = true\n", "app/main": lines(), "docs/POLICY": 'owners = ["olga"]\n'})
    shared = ada.save("shared", {"app/shared" if CONTROL else "tools/shared": "1\n"})
    code, docs = (
        ada.save("code", {"app/main": lines(l2="x")}, parent=shared),
        bob.save("docs", {"docs/page": "1\n"}, parent=shared),
    )
    bob.do("docs", "submit", version=docs, wait=True)
    cluster.land({"app/main": lines(l18="y")}, override="The trunk moves on")
    ada.do("code", "submit", version=code, wait=True)
    until(lambda: ada.draft("code")["state"] == "landed", "the queue to land its entry")
    time.sleep(2)
    olga.do("docs", "review", version=bob.draft("docs")["versions"][-1]["version"], vote="approve")
    if not within(10, lambda: bob.draft("docs")["state"] == "landed"):
        expect(False, "bob's approved draft did not land: " + " ".join(bob.cli("draft", "show", "docs")[1].split())[-420:])
    return "it was rebased and landed"


case(main)
