#!/usr/bin/env python3
"""P31: Failures cause only retryable errors. P71: A waiting submit lands once its draft needs nothing.

An older copy of the only bucket stands in for a while, and `cluster status` says so. It lacks a draft's content. A submit of
that draft must get a retryable error, as a read does, and a waiting submit must land when the bucket is back.
With CONTROL=1 the bucket is only down meanwhile."""

from bucket_lib import *
from core_lib import NO_SEARCH, cluster_status, small_cluster, wait_until_dropped


def main(tmp):
    bucket = Bucket()
    cluster = small_cluster(tmp, flags=(*NO_SEARCH, "--store", bucket.describe(tmp / "store.toml")), stored_keep_s=1)
    ada, olga = Person(cluster, "ada"), Person(cluster, "olga")
    cluster.land({"app/POLICY": 'owners = ["olga"]\napprovals = 1\n'})
    wait_until_dropped(cluster)
    copy = dict(bucket.objects)

    ada.save("direct", {"notes": "a text that only this draft has\n"})
    version = ada.save("waiting", {"app/main": "a text that only that draft has\n"})
    ada.do("waiting", "submit", wait=True)
    until(lambda: sum(b"draft has" in body for body in list(bucket.objects.values())) == 2, "the drafts to be stored")
    cluster.land({"later": "later\n"})
    wait_until_dropped(cluster)

    step("the bucket is away")
    current = bucket.objects
    if CONTROL:
        bucket.refuse = lambda request: (503, "ServiceUnavailable", "Try again.")
    else:
        bucket.objects = copy
        until(lambda: "older copy" in cluster_status(cluster), "the copy to be noticed")
    status, answer = ada.send("POST", "/v1/draft/direct/submit", {})
    olga.do("waiting", "review", version=version, vote="approve")
    time.sleep(4)
    bucket.objects, bucket.refuse = current, lambda request: None

    step("the bucket is back")
    ends = lambda: [it for it in ada.draft("waiting")["events"] if it["kind"] in ("landed", "submit_cancelled")]
    end = until(ends, "the waiting submit to end", 60)[0]
    need(ada.post("direct", "submit")[0] == 200, "the draft cannot land although the bucket is back")
    expect(end["kind"] == "landed", f"the waiting submit was cancelled, and the other got {status}: {end.get('reason')}")
    expect(status in (200, 503), f"the submit got {status} {answer}")
    return "both submits outlast the outage"


case(main)
