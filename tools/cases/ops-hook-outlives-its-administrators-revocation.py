#!/usr/bin/env python3
"""An administrator adds a hook, and is revoked. A revocation ends access, so their receiver must get no later lands.
With CONTROL=1 the hook is removed too."""

from public_lib import *


def main(tmp):
    cluster, (url, posts) = lean_cluster(tmp), receiver()
    hook = cluster.json("hook", "add", url, "--on", "landed", TRUNKLINE_TOKEN=cluster.new_token("eve", "admin"))["id"]
    if CONTROL:
        cluster.cli("hook", "remove", hook)
    cluster.cli("token", "revoke", "eve")
    cluster.land({"a": "text"}, message="Confidential")
    expect(not within(3 if CONTROL else 30, lambda: "Confidential" in str(posts)), "the receiver got a later land's message")
    return "the promise holds"


case(main)
