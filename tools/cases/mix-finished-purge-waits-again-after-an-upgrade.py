#!/usr/bin/env python3
"""A purge is done under 0.2.0, and the replicas are upgraded one at a time. Nothing has brought the content back,
so `purge status` must go on saying `done`. With CONTROL=1 the replicas have the new release from the start."""

from access_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster


def main(tmp):
    bucket = Bucket()
    flags = (*ALONE, "--store", bucket.describe(tmp / "store.toml"))
    cluster = (Cluster if CONTROL else old_cluster)(tmp, replicas=3, caches=1, flags=flags)
    leak = cluster.land({"prod.env": new_secret()})
    cluster.land({"prod.env": None})
    purge(cluster, "prod.env", leak)
    cluster.program = binary()
    # A distant bucket keeps the first erasure after a restart going until the status is read.
    bucket.refuse = lambda request: time.sleep(0.1)
    for node in cluster.replicas:
        restart_as(cluster, node, binary())
        [status] = cluster.json("purge", "status", TRUNKLINE_URL=node["url"])["purges"]
        expect(status["done"], f"after the upgrade of {node['name']}, the status is {status}")
    return "the purge stays done"


case(main)
