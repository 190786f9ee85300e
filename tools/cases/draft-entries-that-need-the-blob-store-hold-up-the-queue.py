#!/usr/bin/env python3
"""P40: while the blob store is down, the cluster takes lands. P253: nobody can hold up a folder beyond the deadline of a run.

Four of Bob's drafts get their results during an outage, and cannot land, because only the blob store has their contents (that is known).
Ada's new draft needs nothing from the store, and is tested, but waits 30 s for each of Bob's in turn, though the deadline is 5 s.
With CONTROL=1 the store is down too, but Bob submits nothing.
"""

from core_lib import *
from draft_lib import *


def main(tmp):
    cluster = small_cluster(tmp, flags=NO_SEARCH, stored_keep_s=1)
    ada, bob, ci = (Person(cluster, name) for name in ("ada", "bob", "ci"))
    cluster.land({"app/POLICY": 'queue = true\n[check.test]\nby = "ci"\ndeadline_seconds = 5\n'})
    versions = {f"old-{n}": bob.save(f"old-{n}", {f"app/old-{n}": f"{n}\n"}) for n in range(4)}
    time.sleep(2), wait_until_dropped(cluster)
    step("the blob store goes away")
    (cluster.dir / "blobs").rename(cluster.dir / "away")
    versions["new"] = ada.save("new", {"app/new": "new\n"})
    for id, version in versions.items():
        if id == "new" or not CONTROL:
            (ada if id == "new" else bob).do(id, "submit", wait=True)
        ci.do(id, "check", name="test", at=version, passed=True)
        time.sleep(0.3)

    def has_landed():
        for entry in ci.must("GET", "/v1/queue")["entries"]:
            if entry["state"] == "testing":
                ci.post(entry["id"], "check", name="test", at=entry["candidate"], passed=True)
        return ada.draft("new")["state"] == "landed"

    if not eventually(has_landed, 75):
        raise Bug(f"after 75 s, a draft that needs no blob store has not landed: {ada.draft('new')['queue']['message']}")
    return "the new draft landed without the blob store"


case(main, 180)
