#!/usr/bin/env python3
"""P160: Once `token revoke` has returned, no node serves that token, even one that is cut off.

A token is revoked while a follower is paused and an older copy of the only bucket stands in, as `cluster status` says. The bucket
comes back, and the follower goes on, cut off from its peers. It must not serve the token. With CONTROL=1 the bucket stays."""

from bucket_lib import *
from core_lib import NO_SEARCH, cluster_status, dropping_connections_to, own_network, ports_of, small_cluster, wait_until_dropped


def main(tmp):
    own_network()
    bucket = Bucket()
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")), stored_keep_s=1)
    ada, bob = cluster.new_token("ada"), cluster.new_token("bob")
    seq = cluster.land({"file": "text\n"})
    wait_until_dropped(cluster)
    current, copy = bucket.objects, dict(bucket.objects)
    cluster.land({"later": "later\n"})
    wait_until_dropped(cluster)
    follower = cluster.settled()[-1]
    until(lambda: cluster.http(follower, f"/v1/file/{seq}/file", token=ada).status == 200, "the follower to serve the token")
    cluster.signal(follower, signal.SIGSTOP)

    with dropping_connections_to(ports_of(cluster, follower)[1]):
        if not CONTROL:
            bucket.objects = copy
            until(lambda: "older copy" in cluster_status(cluster), "the copy to be noticed", 30)
        step("revoke the token")
        code, text = said(cluster, "token", "revoke", "ada")
        if code == 75:
            return "the revocation asks to be repeated"
        need(code == 0, text)
        bucket.objects = current
        until(lambda: "older copy" not in cluster_status(cluster), "the bucket to be back", 30)
        time.sleep(10)

        step("the follower goes on, and reaches only the bucket")
        with dropping_connections_to(*(ports_of(cluster, node)[1] for node in cluster.replicas if node is not follower)):
            cluster.signal(follower, signal.SIGCONT)
            read = lambda token: cluster.http(follower, f"/v1/file/{seq}/file", token=token).status
            until(lambda: read(bob) == 200, "the follower to serve a valid token", 30)
            # The command has warned of 60 s more.
            expect(within(65, lambda: read(ada) != 200), "the follower still serves the token 75 s after its revocation")
    return "the follower refuses the token"


case(main, 400)
