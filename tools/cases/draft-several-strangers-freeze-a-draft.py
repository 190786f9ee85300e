#!/usr/bin/env python3
"""Six strangers each save a version of Ada's draft, and fill their own room in its history with comments.
Ada must still be able to save her draft."""
from draft_lib import *


def main(tmp):
    cluster = Cluster(tmp)
    ada, strangers = Person(cluster, "ada"), [Person(cluster, f"stranger-{n}") for n in range(6)]
    ada.save("work", {"a": "Ada's work\n"})
    for stranger in strangers:
        stranger.try_save("work", {"a": stranger.name})
    for stranger in strangers:
        for _ in range(40):
            if stranger.post("work", "review", comments=[{"text": "x" * 60_000}])[0] != 200:
                break
    status, answer = ada.try_save("work", {"a": "Ada's work, again\n"})
    expect(status == 200, f"Ada's save got {status}: {answer.get('message')}")
    return "the creator can go on"


case(main)
