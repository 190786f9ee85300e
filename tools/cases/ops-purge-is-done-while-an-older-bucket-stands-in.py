#!/usr/bin/env python3
"""P361: `purge status` never says `done` while a replica, either blob store, a regional cache or a search node still holds the
content, or is down.

An older copy of the only bucket stands in, and `cluster status` says so. A purge erases the copy. It must not be `done` until
the cluster's own bucket, which still has the secret, is back. With CONTROL=1 the bucket is only down meanwhile."""

from bucket_lib import *
from core_lib import NO_SEARCH, cluster_status, small_cluster, wait_until_dropped

SECRET = "password = hunter2\n"


def main(tmp):
    bucket = Bucket()
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")), stored_keep_s=1)
    leaked = cluster.land({"prod.env": SECRET})
    cluster.land({"prod.env": None})
    wait_until_dropped(cluster)
    copy = dict(bucket.objects)
    cluster.land({"later": "later\n"})
    wait_until_dropped(cluster)

    current = bucket.objects
    has_secret = lambda: any(SECRET.encode() in body for body in list(current.values()))
    need(has_secret(), "the bucket lacks the secret")
    if CONTROL:
        bucket.refuse = lambda request: None if request.action == "get" else (503, "ServiceUnavailable", "Try again.")
    else:
        bucket.objects = copy
        until(lambda: "older copy" in cluster_status(cluster), "the copy to be noticed")
    code, text = said(cluster, "purge", "prod.env", "--at", str(leaked), "--reason", "A leak")
    need(code in (0, 75), text)
    is_done = lambda: re.search(r"\bdone\b", said(cluster, "purge", "status")[1])
    expect(not (within(15, is_done) and has_secret()), "the purge is done, although the cluster's own bucket has the secret")

    bucket.objects, bucket.refuse = current, lambda request: None
    cluster.cli("purge", "prod.env", "--at", str(leaked), "--reason", "A leak")
    until(is_done, "the purge to finish", 60)
    expect(not has_secret(), "the purge is done, although the bucket has the secret")
    return "the purge waits for the cluster's own bucket"


case(main, 180)
