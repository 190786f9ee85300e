#!/usr/bin/env python3
"""A cluster's bucket answers 500 for one content for good. An unreadable content must not keep later lands out of
a backup. With CONTROL=1 the bucket is well."""

from access_lib import *
from log_lib import metric, wait_until_stored


def main(tmp):
    bucket = Bucket()
    cluster = small(tmp, "cluster", "--store", bucket.describe(tmp / "store.toml"))
    cluster.land({"old": "an old version"})
    wait_until_stored(cluster)
    [key] = until(bucket.contents, "the stored content")
    head = cluster.land({"old": None, "new": "later work"})
    set_limits(cluster, stored_keep_s=0)
    wait_until_stored(cluster)
    until(lambda: metric(cluster, cluster.replicas[0], "trunkline_retained_bytes") == 0, "the replica to drop its copy", 30)
    bucket.refuse = lambda request: (500, "InternalError", "Failed") if request.key == key and not CONTROL else None
    code, output = said(cluster, "backup", tmp / "backup", TRUNKLINE_URL=cluster.replicas[0]["url"])
    restored = said(cluster, "restore", tmp / "backup", "--dir", tmp / "restored")[1]
    expect(f"up to {head}" in restored, f"the backup lacks land {head}; `backup` exited {code}: {output[-150:]!r}")
    return "the promise holds"


case(main)
