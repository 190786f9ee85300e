#!/usr/bin/env python3
"""The blob store has lost one large file. A secret in another large file must still be purged. With CONTROL=1 nothing is lost."""

from access_lib import *
from log_lib import metric, wait_until_stored


def main(tmp):
    cluster = small(tmp)
    cluster.land({"other": os.urandom(1_000_000).hex()})
    set_limits(cluster, stored_keep_s=0)
    wait_until_stored(cluster)
    until(lambda: metric(cluster, cluster.replicas[0], "trunkline_retained_bytes") == 0, "the replica to drop its copy", 60)
    for path in [] if CONTROL else list((cluster.dir / "blobs").glob("??/*")):
        path.unlink()
    leak = cluster.land({"dump": os.urandom(1_000_000).hex()})
    cluster.land({"dump": None})
    code, output = said(
        cluster, "purge", "dump", "--at", str(leak), "--reason", "A leak", TRUNKLINE_URL=cluster.replicas[0]["url"]
    )
    expect(code == 0, f"`purge` exited {code}: {output[-200:]!r}")
    return "the promise holds"


case(main)
