#!/usr/bin/env python3
"""P40: lands go on while the blob store is down, even if all replicas restart during the outage.
First it checks what holds: the replicas say what they wait for, and go on by themselves once the blob store is back."""

from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "1"})
    land = lambda: try_land(cluster, cluster.replicas[0], {os.urandom(4).hex(): "x"}).status == 200

    step("all replicas restart while the blob store is down")
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGKILL)
    # A replica does not start without the blob store's folder, so each is paused until the folder has gone.
    for node in cluster.replicas:
        start(cluster, node)
        until(lambda: cluster.http(node, "/healthz", timeout=1).status, "the replica to start")
        cluster.signal(node, signal.SIGSTOP)
    store, away = cluster.dir / "blobs", tmp / "unmounted"
    if not os.environ.get("CONTROL"):
        store.rename(away)
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGCONT)
    if eventually(land, 15):
        return "a land was accepted"

    need(
        b"bring the blob store back" in cluster.cli("cluster", "status", code=None)[1], "the status does not name the blob store"
    )
    away.rename(store)
    until(land, "a land with the blob store back")
    expect(False, "the restarted replicas took no land until the blob store was back")


case(main)
