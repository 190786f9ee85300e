#!/usr/bin/env python3
"""`cluster replace-replica --host` puts another machine in a replica's place, with the signing key and a vote. The audit
stream "has one event for each acknowledged [...] change of membership", and `audit` shows who changed the cluster.
With CONTROL=1 the replica moves by `remove-replica` and `add-replica`."""

from access_lib import *


def main(tmp):
    cluster = Cluster(tmp, caches=1, flags=ALONE)
    cluster.new_token("ada")
    events = lambda: cluster.cli("audit", "--json")[1].splitlines()
    before = until(events, "the audit stream to begin")
    change = lambda command, *flags: cluster.cli("cluster", command, "replica-3", "--dir", cluster.dir, *flags)
    if CONTROL:
        change("remove-replica")
    change("add-replica" if CONTROL else "replace-replica", "--host", "127.0.0.2")
    nodes = lambda: cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"]
    until(lambda: any(node["ready"] and "127.0.0.2" in node["url"] for node in nodes()), "the new machine to be ready", 30)
    expect(within(5, lambda: len(events()) > len(before)), "a new machine has become a member, and the audit stream has no event")
    return "the audit stream has the change"


case(main)
