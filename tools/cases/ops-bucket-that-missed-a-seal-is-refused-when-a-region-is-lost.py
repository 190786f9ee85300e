#!/usr/bin/env python3
"""One replica reaches the two buckets through other endpoints than the rest. It takes the lead during a short outage
of the second bucket, which then catches up. Later that replica and the first bucket are lost. "New contents go to the
other store." With CONTROL=1 the second bucket has no outage."""

from store_moves_lib import *


def main(tmp):
    first, second = Bucket(), Bucket()
    near_first, near_second = Bucket(first.objects), Bucket(second.objects)
    site = BucketSite(tmp, first, second)
    site.wait_until_in_both()
    leader = site.leader()
    near = next(node for node in site.replicas if node != leader)
    site.configure([near], near_first, near_second)
    if not CONTROL:
        second.refuse = near_second.refuse = outage
    need(site.elect(near), f"{near} has not got the lead")
    time.sleep(8)
    second.refuse = near_second.refuse = lambda request: None
    site.wait_until_in_both()
    need(site.stores_a_land_in(second), "the second bucket has not caught up")
    time.sleep(3)

    first.refuse = near_first.refuse = outage
    site.stop(near, signal.SIGKILL)
    expect(site.stores_a_land_in(second), f"the remaining bucket gets no content: {site.summary()!r}")
    return "the remaining bucket takes contents"


case(main, 240)
