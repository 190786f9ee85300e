#!/usr/bin/env python3
"""The cluster moves to a new bucket, and one replica misses the move. After step 1 of "Remove a store", `verify`
passes, so the operator empties the old bucket, and then does step 2. "A replica that has missed the change, and still
names only the removed store, passes the lead on and lets the replicas drop no content." With CONTROL=1 the old bucket
is emptied after step 2."""

from store_moves_lib import *


def main(tmp):
    old, new = Bucket(), Bucket()
    site = BucketSite(tmp, old)
    *present, absent = site.replicas
    site.stop(absent)
    site.configure(present, old, new)
    site.wait_until_in_both()
    site.configure(present, new)
    site.start(absent), site.wait(absent)
    until(lambda: site.say("verify")[0] == 0, "`verify` to pass", 30)
    if not CONTROL:
        old.objects.clear()
    time.sleep(12)
    delete_notes_of_pair(new)
    time.sleep(3)
    if CONTROL:
        within(20, lambda: "not the cluster's blob store" in site.summary())
        old.objects.clear()

    at = site.land({"after.txt": "after"})
    site.wait_until_stored()
    within(20, lambda: all(site.metric(node, "trunkline_retained_bytes") == 0 for node in site.replicas))
    print(site.summary())
    site.roll(absent)
    read = lambda: site.http(present[0], f"/v1/file/{at}/after.txt")
    expect(within(10, lambda: read().body == b"after"), f"the acknowledged land {at} has lost its file: {read()[:2]}")
    return "the file is readable"


case(main, 240)
