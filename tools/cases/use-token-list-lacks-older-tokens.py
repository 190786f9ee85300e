"""P119: `token list` shows every unexpired token that `token create` has made, also before an upgrade."""
from servers_lib import *


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    token = cluster.new_token("early")
    upgrade(cluster)
    cluster.get(cluster.replicas[0], "/v1/head", token=token)
    expect(b"early" in cluster.cli("token", "list")[1], "`token list` lacks a valid token from before the upgrade")
    return "the token is listed"


case(main)
