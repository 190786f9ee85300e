#!/usr/bin/env python3
"""P160: Once `token revoke` has returned, no node serves that token, even one that is cut off.

A token is revoked while a regional cache is paused. An older copy of the only bucket then stands in, as `cluster status` says.
The cache goes on, and reaches no replica. It must not serve the token. With CONTROL=1 the bucket stays."""

from bucket_lib import *
from core_lib import NO_SEARCH, cluster_status, small_cluster, wait_until_dropped
from log_lib import start


def main(tmp):
    bucket = Bucket()
    cluster = small_cluster(tmp, caches=1, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")), stored_keep_s=1)
    ada, cache, leader = cluster.new_token("ada"), cluster.caches[0], cluster.settled()[0]
    seq = cluster.land({"file": "text\n"})
    wait_until_dropped(cluster)
    copy = dict(bucket.objects)
    cluster.land({"later": "later\n"})
    wait_until_dropped(cluster)
    cluster.get(cache, f"/v1/file/{seq}/file", token=ada)
    cluster.signal(cache, signal.SIGSTOP)
    cluster.env["TRUNKLINE_URL"] = leader["url"]

    step("restart the replicas, so that no news waits in the cache's sockets")
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGKILL)
    for node in cluster.replicas:
        start(cluster, node)
    cluster.settled()

    step("revoke the token")
    cluster.cli("token", "revoke", "ada")
    if not CONTROL:
        bucket.objects = copy
        until(lambda: "older copy" in cluster_status(cluster), "the copy to be noticed", 30)

    step("the cache goes on, and reaches only the bucket")
    for node in cluster.replicas:
        cluster.signal(node, signal.SIGKILL)
    cluster.signal(cache, signal.SIGCONT)
    time.sleep(70)  # The command may have warned of 60 s more.
    status = cluster.http(cache, f"/v1/file/{seq}/file", token=ada).status
    expect(status != 200, "the cache still serves the token 70 s after its revocation has returned")
    return f"the cache answers {status}"


case(main, 400)
