#!/usr/bin/env python3
"""P282: "A healthy cluster is done within 60 s." A large file is purged, and its cleaned copy is saved as a draft, which expires.
After a follower's restart, every replica must still come to call the purge done. With CONTROL=1 no replica restarts."""

from core_lib import *
from draft_lib import Person


def main(tmp):
    cluster = small_cluster(tmp, flags=NO_SEARCH, week_s=3, upload_keep_s=8)
    admin, text = Person(cluster), rng.randbytes(2_000_000).hex()
    leak = cluster.land({"dump": text + "the secret"})
    cluster.land({"dump": None})
    cluster.cli("purge", "dump", "--at", str(leak), "--reason", "A leak")
    told_by = lambda node: cluster.cli("purge", "status", code=None, TRUNKLINE_URL=node["url"])[1].decode()
    is_done = lambda: all(re.search(r"\bdone\b", told_by(node)) for node in cluster.replicas)
    until(is_done, "the purge", 60)
    admin.save("cleaned", {"dump": text})
    until(is_done, "the purge after the save", 60)
    until(lambda: admin.ask("GET", "/v1/draft/cleaned")[0] == 410, "the draft to expire", 60)
    follower = cluster.settled()[1]
    if not CONTROL:
        cluster.signal(follower, signal.SIGTERM)
        start(cluster, follower)
    cluster.settled()
    time.sleep(2)
    expect(eventually(is_done, 60), f"the leader and its followers say {[told_by(node) for node in cluster.settled()]}")
    return "every replica calls the purge done"


case(main, 300)
