#!/usr/bin/env python3
"""A copy of a folder passes for it for about a minute. Here the other folder is down meanwhile."""

from stores_lib import *


def main(tmp):
    cluster = two_stores(tmp)
    time.sleep(3)
    shell(cluster, "mv blobs away; cp -a second old")
    cluster.land({"later": "more text"})
    time.sleep(70)
    shell(cluster, "mv second volume; mv old second")
    expect(eventually(lambda: status_says(cluster, "Both blob stores are down"), 10), "the copy passes for the volume")
    return "the copy counts as down"


case(main)
