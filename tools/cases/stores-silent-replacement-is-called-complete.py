#!/usr/bin/env python3
"""The status is right about the copies. Here a store that does not answer replaces the second."""

from stores_lib import *


def main(tmp):
    cluster = two_stores(tmp)
    time.sleep(3)
    (cluster.dir / "third").mkdir()
    redescribe(cluster, '"second"', '"third"')
    for replica in reversed(cluster.settled()):
        cluster.signal(replica, signal.SIGTERM)
        start(cluster, replica)
        cluster.settled()
    until(lambda: status_says(cluster, "The second blob store is down"), "the new store to count as down")
    expect(not eventually(lambda: status_says(cluster, COMPLETE), 10), "an empty store is called complete")
    return "the status warns of single copies"


case(main)
