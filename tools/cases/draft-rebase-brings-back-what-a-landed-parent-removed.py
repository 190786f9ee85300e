#!/usr/bin/env python3
"""The lowest draft of a stack adds a line. The middle draft removes that line again, edits another, and lands directly.
A rebase and a submit of the top draft must fail, or leave the removed line out."""
from draft_lib import *

BODY = "".join(f"line {n}\n" for n in range(10))


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    ada = Person(cluster, "ada")
    cluster.land({"a": BODY})
    low = ada.save("low", {"a": "debug\n" + BODY})
    middle = ada.save("middle", {"a": BODY + "end\n"}, parent=low)
    ada.save("top", {"b": "text\n"}, parent=middle)
    cluster.land({"a": BODY + "end\n"}, token=ada.token, change_id="middle")

    ada.cli("draft", "rebase", "top")
    said = ada.cli("submit", "top")[1]
    expect("debug" not in ada.file(cluster.head(), "a"), f"the removed line is on the trunk, and the submit said {said!r}")
    return "the removed line stayed out"


case(main)
