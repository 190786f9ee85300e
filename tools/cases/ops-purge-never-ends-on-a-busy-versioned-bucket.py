#!/usr/bin/env python3
"""A file of 10 MB is purged from a bucket with versioning that answers every tenth request with `SlowDown`. "A request
that gets `SlowDown` or 429 is repeated with growing pauses", and a purge "takes a few seconds".
With CONTROL=1 the bucket is just as busy, but spares the requests about versions."""

import itertools

from versioned_bucket_lib import *


def main(tmp):
    store, count = VersionedBucket(), itertools.count(1)
    cluster = small(tmp, "cluster", "--store", store.describe(tmp / "store.toml"))
    leak = cluster.land({"dump.sql": rng.randbytes(5_000_000).hex()})
    cluster.land({"dump.sql": None})
    until(lambda: len(store.contents()) > 10, "the chunks to reach the blob store", 30)

    spared = ("versioning", "versions", "versionId") if CONTROL else ()
    slow_down = 503, "SlowDown", "Please reduce your request rate."
    store.refuse = lambda request: slow_down if request.action not in spared and next(count) % 10 == 0 else None
    cluster.cli("purge", "dump.sql", "--at", str(leak), "--reason", "A leaked key")
    is_done = within(90, lambda: purge_is_done(cluster))
    expect(is_done, f"the purge is not done after 90 s: {cluster.json('purge', 'status')['purges'][0].get('problem')}")
    return "the purge has ended"


case(main, 240)
