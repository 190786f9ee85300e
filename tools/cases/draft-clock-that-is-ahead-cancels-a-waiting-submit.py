#!/usr/bin/env python3
"""A submit waits, and its token is good for an hour. For a few seconds the leader's clock is two hours ahead.
Once the clock is right again, an approval must land the draft. With CONTROL=1 the clock stays right."""

from clock_lib import *


def main(tmp):
    cluster = cluster_with_clock(tmp)
    ada, olga = Person(cluster, "ada", "--expires-in", "1h"), Person(cluster, "olga")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    version = ada.save("fix", {"a": "1\n"})
    same(ada.post("fix", "submit", wait=True)[0], 202, "the submit")
    with wrong_clock(cluster, 7200):
        # A revocation makes the leader look at every waiting submit.
        cluster.cli("token", "revoke", "nobody", "--no-wait")
        time.sleep(5)
    olga.do("fix", "review", version=version, vote="approve")
    expect(within(15, lambda: ada.draft("fix")["state"] == "landed"), "the submit has ended, although its token is still good")
    return "the draft has landed"


case(main)
