#!/usr/bin/env python3
"""P33: without a majority, a node serves the files that it holds, even while the blob store is down too."""

from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp, replicas=3, caches=1)
    path = f"/v1/file/{cluster.land({'file': 'text'})}/file"
    survivor, *paused = cluster.settled()
    nodes = [survivor, cluster.caches[0]]
    each(lambda node: cluster.get(node, path), nodes)
    step("take the majority and the blob store away")
    (cluster.dir / "blobs").rename(cluster.dir / "blobs-moved")
    each(lambda node: cluster.signal(node, signal.SIGSTOP), paused)
    began, refusing = time.monotonic(), []
    while not refusing and time.monotonic() < began + 70:
        refusing = [node["name"] for node in nodes if cluster.http(node, "/v1/head?min=0").status == 503]
        time.sleep(0.5)
    served_s = time.monotonic() - began
    step("bring the majority back, but not the blob store")
    each(lambda node: cluster.signal(node, signal.SIGCONT), paused)
    each(lambda node: cluster.get(node, "/v1/head?min=0"), cluster.nodes)
    cluster.land({"another": "text"})
    expect(not refusing, f"{refusing} stopped serving after {served_s:.0f} s")
    return "both nodes kept serving"


case(main, seconds=150)
