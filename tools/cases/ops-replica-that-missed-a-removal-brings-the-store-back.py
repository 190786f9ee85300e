#!/usr/bin/env python3
"""One of two buckets is removed by both documented steps while a replica is down. That replica returns, leads for a
moment, and then gets its new configuration. "Either store can be removed by the documented steps." With CONTROL=1 it
gets that configuration before it starts."""

from store_moves_lib import *


def main(tmp):
    removed, kept = Bucket(), Bucket()
    site = BucketSite(tmp, removed, kept)
    site.wait_until_in_both()
    absent, *present = site.replicas
    site.stop(absent)
    site.configure(present, kept)
    delete_notes_of_pair(kept)
    time.sleep(2)
    if CONTROL:
        site.copy(absent)
    site.start(absent), site.wait(absent)
    site.elect(absent)
    time.sleep(4)
    print(site.summary())
    site.roll(absent)

    site.land({"after.txt": "after"})
    site.wait_until_stored()
    is_released = within(20, lambda: site.metric(site.leader(), "trunkline_retained_bytes") == 0)
    expect(is_released, f"the replicas keep every new content until their room is full: {site.summary()[:400]!r}")
    return "the replicas release new contents"


case(main, 240)
