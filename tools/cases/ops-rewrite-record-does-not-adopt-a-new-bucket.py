#!/usr/bin/env python3
"""The only bucket is lost, and there is no backup. The replicas get an empty bucket, and restart one at a time. "An
empty bucket at a new address replaces a lost one once you have repaired it from a backup or run `trunkline cluster
rewrite-record`." With CONTROL=1 the replicas restart together."""

from store_moves_lib import *


def main(tmp):
    lost, new = Bucket(), Bucket()
    site = BucketSite(tmp, lost)
    lost.refuse = outage
    site.configure([] if CONTROL else site.replicas, new)
    if CONTROL:
        for action in site.stop, site.copy, site.start:
            for node in site.replicas:
                action(node)
    time.sleep(5)
    answer = site.say("cluster", "rewrite-record")
    expect(site.stores_a_land_in(new), f"the bucket gets no content, and `rewrite-record` has answered {answer}")
    return "the new bucket takes contents"


case(main, 240)
