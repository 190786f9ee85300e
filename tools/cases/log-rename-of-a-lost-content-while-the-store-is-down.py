#!/usr/bin/env python3
"""The blob store loses a content, and is then unmounted. A land names that content under a new path, without its bytes.
If that land is acknowledged, its file must be readable once the blob store is back."""
from log_lib import *

def main(tmp):
    cluster = small_cluster(tmp, replicas=1)
    node, work, store = cluster.replicas[0], tmp / "work", cluster.dir / "blobs"
    cluster.land({"first": "the only copy"})
    wait_until_stored(cluster)
    (lost,) = blobs(cluster)
    pass_a_checkpoint(cluster)
    wait_until_stored(cluster)
    cluster.cli("checkout", work)
    lost.unlink()
    if not os.environ.get("CONTROL"):
        store.rename(tmp / "unmounted")

    (work / "first").rename(work / "second")
    code = cluster.cli("land", "-m", "Rename", cwd=work, code=None)[0]
    if not store.exists():
        (tmp / "unmounted").rename(store)
    if code != 0:
        return "the land was refused"
    wait_until_stored(cluster)
    reply = cluster.http(node, f"/v1/file/{cluster.head()}/second")
    expect(reply.body == b"the only copy", "`land` exited 0, but the renamed file cannot be read")
    return "the acknowledged land is readable"

case(main)
