#!/usr/bin/env python3
"""The store loses one chunk of an old version of a large file. `backup` saves all the rest, and the cluster is later restored from it.
An administrator must still be able to purge an unrelated secret there (P280, P281), as they could before the restore.
With CONTROL=1 nothing is lost."""

from log_lib import blobs, metric, small_cluster, wait_until_stored
from mix_lib import say
from outside_lib import *


def main(tmp):
    first = small_cluster(tmp, replicas=1, flags=("--search-nodes", "0"), stored_keep_s=1)
    old = land_file(first, "old.bin", rng.randbytes(4 << 20))
    leak = first.land({"old.bin": None, "key": "hunter2", "other-key": "hunter3"})
    first.land({"key": None, "other-key": None})
    wait_until_stored(first)
    until(lambda: metric(first, first.replicas[0], "trunkline_retained_bytes") == 0, "the contents' release", 40)
    first.cli("down", "--dir", first.dir)
    if not CONTROL:
        max(blobs(first), key=lambda file: file.stat().st_size).unlink()
    first.up()
    purge(first, "other-key", leak)
    print("backup:", say(first, "backup", tmp / "backup"))
    print(
        "purge of the lost file:",
        say(first, "purge", "old.bin", "--at", old, "--reason", "Lost", TRUNKLINE_CACHE_DIR=str(tmp / "admin")),
    )
    first.cli("restore", tmp / "backup", "--dir", tmp / "second")
    first.cli("down", "--dir", first.dir)

    second = small(tmp, "second")
    print("purge of the lost file:", say(second, "purge", "old.bin", "--at", old, "--reason", "Lost"), flush=True)
    code, output = say(second, "purge", "key", "--at", leak, "--reason", "A leaked key")
    expect(code == 0, f"the restored cluster can purge nothing: exit {code}, {output[-200:]!r}")
    return "the restored cluster purges the secret"


case(main)
