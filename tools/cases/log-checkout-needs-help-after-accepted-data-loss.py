#!/usr/bin/env python3
"""A machine has seen lands that `cluster accept-data-loss` then gives up. The operator has accepted that loss, so the
machine's `checkout` must work on the healthy cluster without further help."""
from log_lib import *

def main(tmp):
    cluster = small_cluster(tmp, caches=1)
    *lost, survivor = cluster.settled()
    cluster.land({"a": "1"})
    until(lambda: status(cluster, survivor).get("head") == 1, "the survivor to have land 1")
    cluster.signal(survivor, signal.SIGKILL)
    for n in range(0 if os.environ.get("CONTROL") else 3):
        until(lambda: try_land(cluster, lost[0], {f"b{n}": "x"}).status == 200, "a land")
        cluster.tell_client(n + 2)
    for node in lost:
        cluster.signal(node, signal.SIGKILL)
    start(cluster, survivor)
    until(lambda: cluster.cli("cluster", "accept-data-loss", "--yes", "--url", survivor["url"], code=None)[0] == 0, "the override")
    same(json.loads(cluster.get(cluster.caches[0], "/v1/head?fresh=true"))["seq"], 1, "the head after the loss")
    code, said = cluster.cli("checkout", tmp / "work", "--json", code=None)
    expect(code == 0, f"the cluster is healthy, and `checkout` on this machine exits {code}: {said[:200]!r}")
    return "the checkout worked"

case(main)
