#!/usr/bin/env python3
"""P60: two of three replicas of a new cluster die in its first moments, and the operator accepts the loss. Lands must go on.
It is a race with the first rise of the feature level, so the case tries several clusters."""

import tomllib

from harness import *


def land_after_a_loss(tmp, name):
    cluster = Cluster(tmp, name, caches=1, flags=("--git-gateways", "0"))
    survivor, *lost = cluster.replicas
    for node in lost:
        cluster.signal(node, signal.SIGKILL)
    until(
        lambda: cluster.cli("cluster", "accept-data-loss", "--yes", "--dir", cluster.dir, code=None)[0] == 0, "the override", 60
    )
    token = tomllib.loads((cluster.dir / "client.toml").read_text())["token"]
    body, deadline = {"change_id": "after", "base": 0, "message": "After", "changes": []}, time.monotonic() + 20
    while (reply := cluster.http(survivor, "/v1/land", body, token=token)).status != 200 and time.monotonic() < deadline:
        time.sleep(0.2)
    cluster.cli("down", "--dir", cluster.dir)
    return reply


def main(tmp):
    for attempt in range(4):
        reply = land_after_a_loss(tmp, f"cluster{attempt}")
        expect(reply.status == 200, f"20 s after the loss was accepted, a land got {reply.status} {reply.body[:150]!r}")
    return "each survivor took a land"


case(main, 240)
