#!/usr/bin/env python3
"""P40: lands continue while the blob store is down. Here a draft that only renames a file is submitted at a replica,
although a regional cache has the file. A submit that waits takes the same way."""

from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp, replicas=3, caches=1, stored_keep_s=0)
    work, store = tmp / "work", cluster.dir / "blobs"
    cluster.land({"first": "text"})
    cluster.cli("checkout", work)
    (work / "first").rename(work / "second")
    cluster.cli("draft", "save", "-m", "Rename", cwd=work)
    (draft,) = json.loads(cluster.get(cluster.replicas[0], "/v1/drafts"))["drafts"]
    pass_a_checkpoint(cluster)
    wait_until_stored(cluster)
    retained = lambda: [metric(cluster, node, "trunkline_retained_bytes") for node in cluster.replicas]
    until(lambda: not any(retained()), "the replicas to drop their copies")

    store.rename(cluster.dir / "away")
    reply = cluster.http(cluster.replicas[0], f"/v1/draft/{draft['id']}/submit", {"version": "d1"})
    need(reply.status in (200, 503), f"the submit got {reply.status}: {reply.body}")
    expect(reply.status == 200, "the rename waits for the blob store")
    return "the rename has landed"


case(main)
