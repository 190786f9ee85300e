#!/usr/bin/env python3
"""A cluster is upgraded, except for one of its two caches. A backup that has both addresses must go through the new
cache, also if that pauses for a second. With CONTROL=1 it does not pause."""

import threading

from access_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=2, flags=ALONE)
    cluster.program = binary()
    new = cluster.caches[0]
    for node in [*cluster.replicas, new]:
        restart_as(cluster, node, binary())
    until(lambda: '"level":6' in (cluster.dir / "replica-1/node.log").read_text(), "feature level 6")
    version = Person(cluster, "ada").save("fix", {"a": "1"})
    Person(cluster, "olga").do("fix", "review", version=version, vote="block")
    urls = ",".join(node["url"] for node in cluster.caches)
    for attempt in range(12):
        resume = threading.Timer(1, os.kill, [new["pid"], signal.SIGCONT])
        if not CONTROL:
            os.kill(new["pid"], signal.SIGSTOP)
        resume.start()
        code, _ = cluster.cli("backup", tmp / f"safe-{attempt}", "--url", urls, code=None)
        resume.join()
        expect(code == 0, f"the backup exits with {code}")
    return "every backup goes through the new cache"


case(main)
