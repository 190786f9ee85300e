#!/usr/bin/env python3
"""A draft's secret is the only object of its week in a bucket with versioning. The first attempts to erase it fail,
because the credentials lack `s3:ListBucketVersions`, and the operator then grants that right. "`purge status` never
says `done` while a replica, either blob store, a regional cache or a search node still holds the content."
With CONTROL=1 the right is there from the start."""

from versioned_bucket_lib import *


def main(tmp):
    store, secret = VersionedBucket(), new_secret()
    cluster = small(tmp, "cluster", "--store", store.describe(tmp / "store.toml"))
    version = Person(cluster, "ada").save("leak", {"prod.env": secret})
    until(lambda: store.holders(secret), "the draft's content to reach the blob store")
    if not CONTROL:
        store.refuse = lambda request: (403, "AccessDenied", "Access Denied") if request.action == "versions" else None
    cluster.cli("purge", "prod.env", "--at", version, "--reason", "A leaked key")
    if not CONTROL:
        until(lambda: b"s3:ListBucketVersions" in cluster.cli("purge", "status", "--json")[1], "the status to name the right", 30)
        store.refuse = lambda request: None
    until(lambda: purge_is_done(cluster), "the purge to be done", 60)
    expect(not store.holders(secret), f"the purge is done, but an old version holds the secret: {store.holders(secret)}")
    return "no version of any object has the secret"


case(main)
