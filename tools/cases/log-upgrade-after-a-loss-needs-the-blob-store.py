"""A cluster that once accepted a loss of data under an older program takes lands after an upgrade, although its blob store fails."""
from log_lib import *
from servers_lib import old_cluster


def main(tmp):
    cluster = old_cluster(tmp, replicas=3, caches=0)
    survivor, *lost = cluster.replicas
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGKILL)
    start(cluster, survivor)
    until(lambda: cluster.cli("cluster", "accept-data-loss", "--yes", "--url", survivor["url"], code=None)[0] == 0, "the loss", 30)
    for node in lost:
        start(cluster, node)
    cluster.settled()
    until(lambda: try_land(cluster, survivor, {"before": ""}, change_id="before").status == 200, "a land")

    step("upgrade while the store fails to list the revocations")
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGTERM)
    (cluster.dir / "blobs/revocations").symlink_to("revocations")
    for node in cluster.replicas:
        node["command"][0] = binary()
        start(cluster, node)
    cluster.settled()
    lands = eventually(lambda: try_land(cluster, survivor, {"after": ""}, change_id="after").status == 200, 10)
    expect(lands, "the upgraded replicas take no land while the blob store fails")
    return "the land was accepted"


case(main)
