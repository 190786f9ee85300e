#!/usr/bin/env python3
"""A number is never given twice. Here the only store that knew of the last land is removed."""

from stores_lib import *


def main(tmp):
    cluster = two_stores(tmp, replicas=1)
    cluster.signal(cluster.replicas[0], signal.SIGSTOP)
    shell(cluster, "mv second away; cp -a replica-1/data old-disk")
    cluster.signal(cluster.replicas[0], signal.SIGCONT)
    last = cluster.land({"last": "acknowledged"})
    cluster.cli("down", "--dir", cluster.dir)

    shell(cluster, "rm -r replica-1/data blobs; mv old-disk replica-1/data; mv away second")
    redescribe(cluster, SECOND_TABLE, "")
    redescribe(cluster, '"blobs"', '"second"')
    start(cluster, cluster.replicas[0])
    until(lambda: status(cluster, cluster.replicas[0]), "the replica to start")
    serves = eventually(lambda: cluster.http(cluster.replicas[0], "/v1/head?min=0&fresh=true").status == 200, 10)
    expect(not serves, f"the older disk serves a trunk that lacks land {last}")
    return "the replica waits"


case(main)
