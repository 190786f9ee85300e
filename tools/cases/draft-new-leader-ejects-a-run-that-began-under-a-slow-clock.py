#!/usr/bin/env python3
"""A candidate is made while the leader's clock is two hours behind, as after a boot. Under the next leader,
the run must still have its deadline of an hour. With CONTROL=1 the clock stays right."""

from clock_lib import *


def main(tmp):
    cluster = cluster_with_clock(tmp)
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    policy = 'queue = true\ninputs = ["lib"]\n[check.test]\nby = "ci"\ndeadline_seconds = 3600\n'
    cluster.land({"app/POLICY": policy, "lib/old": "1\n"})
    ci.do("fix", "check", name="test", at=ada.save("fix", {"app/a": "1\n"}), passed=True)
    cluster.land({"lib/new": "1\n"})
    with wrong_clock(cluster, -7200):
        ada.do("fix", "submit", wait=True)
        until(lambda: (ada.draft("fix").get("queue") or {}).get("candidate"), "a candidate")
        cluster.cli("down", "--dir", cluster.dir)
    cluster.up()
    ejected = within(10, lambda: ada.draft("fix").get("ejected"))
    expect(not ejected, f"the entry was ejected seconds into its run: {ejected}")
    return "the run has kept its hour"


case(main)
