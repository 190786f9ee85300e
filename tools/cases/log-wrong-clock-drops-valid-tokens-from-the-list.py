#!/usr/bin/env python3
"""P48: no promise of correctness depends on a clock. P119: `token list` shows the unexpired tokens that `token create` made.

One follower's clock is two days ahead while it serves one `token create`. Afterwards every clock is right, but an administrator's
token of one day is gone from `token list` for good, on all replicas, and still works. CONTROL=1 leaves the clock alone.
"""

from clock_lib import *


def main(tmp):
    cluster = cluster_with_clocks(tmp)
    contractor = cluster.new_token("contractor", "admin", "--expires-in", "1d")
    is_listed = lambda node: b"contractor" in cluster.cli("token", "list", TRUNKLINE_URL=node["url"])[1]
    need(all(map(is_listed, cluster.replicas)), "the token is not listed at first")
    follower = cluster.settled()[1]
    move_clock(cluster, follower, 0 if CONTROL else 2 * 86400)
    cluster.cli("token", "create", "--name", "other", "--role", "read", TRUNKLINE_URL=follower["url"], code=None)
    move_clock(cluster, follower, 0)
    cluster.land({"a": "1\n"}, token=contractor)
    expect(all(map(is_listed, cluster.replicas)), "an admin token that still lands is gone from `token list`")
    return "the token is still listed"


case(main)
