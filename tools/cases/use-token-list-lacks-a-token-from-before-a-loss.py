"""P119: `token list` shows every valid token that `token create` has made, also after an accepted loss of data."""
from servers_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=3, caches=0)
    wait_for_feature_level(cluster)
    cluster.new_token("early")
    *lost, survivor = cluster.settled()
    until(lambda: b"early" in cluster.cli("token", "list", "--url", survivor["url"], code=None)[1], "the survivor to catch up")
    cluster.signal(survivor, signal.SIGKILL)
    token = cluster.new_token("forgotten")

    step("accept the loss of the token's record")
    for node in lost:
        cluster.signal(node, signal.SIGKILL)
    start_node(cluster, survivor)
    until(lambda: cluster.cli("cluster", "accept-data-loss", "--yes", "--url", survivor["url"], code=None)[0] == 0, "the loss", 40)
    for node in lost:
        start_node(cluster, node)
    cluster.settled()
    if cluster.ask(survivor, "/v1/head", token=token).status == 401:
        return "the token is refused"
    listed = cluster.cli("token", "list", "--url", survivor["url"])[1]
    expect(b"forgotten" in listed, "`token list` lacks a token that is still valid")
    return "the token is listed"


case(main)
