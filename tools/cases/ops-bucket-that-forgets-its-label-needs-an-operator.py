#!/usr/bin/env python3
"""P34, P133: The cluster recovers by itself from a blob store that forgets its newest puts.

A power cut comes so soon after `init` that the bucket loses every put, and so its label. A later land must still reach the
bucket. With CONTROL=1 the bucket keeps its label and its seals."""

import time

from bucket_lib import CONTROL, Bucket, cluster_on, some_files
from harness import case, expect


def main(tmp):
    cluster = cluster_on(tmp, bucket := Bucket(), replicas=3)
    for key in list(bucket.objects):
        if not (CONTROL and key.startswith("founders/")):
            del bucket.objects[key]
    time.sleep(5)  # The leader notices within this time.
    cluster.land(some_files(10))
    deadline = time.monotonic() + 60
    while not bucket.contents() and time.monotonic() < deadline:
        time.sleep(0.5)
    expect(bucket.contents(), "after 60 s, only the replicas have the landed contents")
    return "the contents have reached the bucket"


case(main)
