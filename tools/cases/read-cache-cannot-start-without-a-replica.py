#!/usr/bin/env python3
"""P33: while the replicas are down, a regional cache serves what it holds, even after a restart."""

from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp, caches=1)
    cache, path = cluster.caches[0], f"/v1/file/{cluster.land({'file': 'text'})}/file"
    cluster.get(cache, path)
    stop(cluster)
    start_node(cluster, cache)
    until(lambda: cluster.http(cache, "/healthz").status, "the cache to listen")
    time.sleep(5)
    status = cluster.http(cache, path).status
    expect(status == 200, f"the restarted cache answers {status} for a file that it has served before")
    return "the cache serves the file"


case(main)
