#!/usr/bin/env python3
"""P129: a token keeps many unread watches open. Its own land, which needs most of `total_memory_bytes`, must still be accepted."""
from log_lib import *

TOTAL_BYTES, WATCHES, LAND_BYTES = 16 << 20, 300, 5 << 20


def main(tmp):
    cluster = small_cluster(tmp, replicas=1, total_memory_bytes=TOTAL_BYTES)
    node, token = cluster.replicas[0], cluster.new_token("ada")
    body = {"change_id": "large", "base": 0, "changes": [{"path": "large", "text": "x" * LAND_BYTES}]}
    with contextlib.ExitStack() as watches:
        for _ in range(WATCHES):
            same(watches.enter_context(cluster.connect(node, "/v1/watch?from=1", token=token)).status, 200, "a watch")
        beside = [cluster.http(node, "/v1/land", body, token=token, timeout=20).status for _ in range(3)]
    alone = cluster.ask(node, "/v1/land", body, token=token)
    need(alone.status == 200, f"without the watches, the land got {alone.body[:200]}")
    expect(200 in beside, f"beside {WATCHES} watches of its token the land got {beside}, and without them it was accepted")
    return "the land was accepted"


case(main)
