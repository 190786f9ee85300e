#!/usr/bin/env python3
"""P40: lands go on while the blob store is down. Here one replica of three comes back with an empty disk, and a second restarts
before the new disk has become a voter. The simulation first met this in the seeds 5008300, 5016324 and 5100086 of commit 5629311."""

from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "1"})
    running, emptied, restarted = cluster.replicas
    land = lambda: try_land(cluster, running, {os.urandom(4).hex(): "x"}).status == 200

    step("the blob store fails to list the records")
    records = cluster.dir / "blobs/positions"
    until(lambda: any(records.glob("*/*")), "a record")
    if not os.environ.get("CONTROL"):
        records.rename(tmp / "records"), records.symlink_to("positions")
    for node in emptied, restarted:
        cluster.signal(node, signal.SIGKILL)
    cluster.wipe(emptied)
    start(cluster, emptied), start(cluster, restarted)
    if eventually(land, 15):
        return "a land was accepted"

    need(records.is_symlink(), "no land was accepted although the blob store works")
    records.unlink(), (tmp / "records").rename(records)
    until(land, "a land with the blob store back")
    expect(False, "the replicas took no land until the blob store was back")


case(main)
