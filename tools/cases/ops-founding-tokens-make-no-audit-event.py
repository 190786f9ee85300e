#!/usr/bin/env python3
"""The audit stream must name each token that the cluster accepts, including the first administrator's.
With CONTROL=1 the case looks for a token from `token create`."""

from access_lib import *


def main(tmp):
    cluster, name = small(tmp), "ada" if CONTROL else "admin"
    cluster.land({"POLICY": "approvals = 0\n"})
    cluster.new_token("ada")
    events = [json.loads(line) for line in cluster.cli("audit", "--json")[1].splitlines()]
    names = [event["name"] for event in events if event["kind"] == "token_created"]
    expect(name in names, f"no event names the token {name!r}")
    return "the token has its event"


case(main)
