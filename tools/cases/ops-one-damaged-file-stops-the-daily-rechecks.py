#!/usr/bin/env python3
"""The blob store loses a new content of which nobody has a copy, so it cannot be repaired. An old content then rots.
`verify --record` "covers everything in thirty runs" (P403), so it must name that one too. With CONTROL=1 the new content is not lost."""

from design_lib import *


def main(tmp):
    cluster = Replicas(tmp)
    set_limits(cluster, stored_keep_s=1)
    admin, texts = Person(cluster), {name: rng.randbytes(8).hex() for name in ("old", "new")}
    stored = lambda name: next(path for path in (cluster.dir / "blobs").glob("??/*") if texts[name].encode() in path.read_bytes())
    verify = lambda: admin.cli("verify", "--record", tmp / "record.json")
    cluster.land({"old": texts["old"]})
    for n in range(28):
        cluster.land({f"file-{n}": str(n)})
    same(verify()[0], 0, "the first run")
    cluster.land({"new": texts["new"]})
    wait_until_stored(cluster), time.sleep(5)
    if not CONTROL:
        stored("new").unlink()
    stored("old").unlink()
    need('"old"' in admin.cli("verify")[1], "a full check misses the old content too")
    expect(any('"old"' in verify()[1] for _ in range(62)), "62 daily runs never named the old content")
    return "a daily run names the old content"


case(main)
