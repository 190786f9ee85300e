#!/usr/bin/env python3
"""P33: without a majority, a replica serves the numbers that it knows, even while it rebuilds its trees.

The history has twice as many changes as a view may hold. So the older number is refused
until the backfill has passed a third of the history, and no other reader is needed to show that."""

from servers_lib import *

LANDS, FILES = 200, 4096


def main(tmp):
    cluster = bare_cluster(tmp, replicas=3)
    step("land a long history")
    leader = cluster.settled()[0]
    for seq in range(1, LANDS + 1):
        changes = [{"path": f"d{n % 64}/f{n}", "text": str(seq)} for n in range(FILES)]
        body = {"change_id": f"land-{seq}", "base": seq - 1, "message": "A change", "changes": changes}
        same(cluster.ask(leader, "/v1/land", body).status, 200, f"land {seq}")
    survivor, *others = cluster.settled()
    read = lambda seq: cluster.http(survivor, f"/v1/file/{seq}/d0/f0")
    until(lambda: read(LANDS).status == 200, "the tree at the head", 60)

    step("lose the majority and the trees")
    for node in others:
        cluster.signal(node, signal.SIGKILL)
    (Path(survivor["data_dir"]) / "derived").rename(tmp / "lost")
    until(lambda: gap_lands(cluster, survivor), "derivation to start over", 60)
    until(lambda: read(LANDS).status == 200, "the head to be served again", 60)

    step("read earlier numbers")
    replies = {seq: read(seq) for seq in (LANDS - 1, LANDS - 40)}
    refused = {seq: reply for seq, reply in replies.items() if reply.status != 200}
    expect(
        not refused,
        f"with the head at {LANDS}, "
        + "; ".join(f"a read at {seq} gets {reply.status}: {reply.body[:120].decode()}" for seq, reply in refused.items()),
    )
    for seq, reply in replies.items():
        same(reply.body, str(seq).encode(), f"the file at {seq}")
    need(gap_lands(cluster, survivor) > LANDS * 4 // 5, "the backfill had gone too far before the reads")
    return "the replica serves earlier numbers before it has their trees"


def gap_lands(cluster, replica):
    lines = cluster.get(replica, "/metrics").decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith("trunkline_derivation_gap_lands"))


case(main, seconds=600)
