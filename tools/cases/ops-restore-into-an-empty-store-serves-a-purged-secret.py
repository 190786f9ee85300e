#!/usr/bin/env python3
"""A secret is purged after the last backup, which is then restored into an empty blob store, with settings that
reach neither a node nor the folder of the old cluster. No restore may undo a purge. With CONTROL=1 a backup runs after the purge."""

from access_lib import *


def main(tmp):
    cluster, secret = small(tmp), new_secret()
    leak = cluster.land({"prod.env": secret})
    cluster.land({"prod.env": None})
    cluster.cli("backup", tmp / "backup")
    purge(cluster, "prod.env", leak)
    if CONTROL:
        cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored")
    reply = restored.ask(restored.caches[0], f"/v1/file/{leak}/prod.env")
    expect(secret.encode() not in reply.body, "the restored cluster serves the purged secret")
    return "the promise holds"


case(main)
