#!/usr/bin/env python3
"""A replica is added by the listed steps, and later dies. The others are restarted one at a time. `verify`, whose
settings name the first three replicas, "checks each replica's history, drafts and trees", and must exit 75 if "a
replica or a blob store did not answer". With CONTROL=1 the others are not restarted."""

from ops_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def main(tmp):
    site, added = Site(tmp), "replica-4"
    site.land({"a.txt": "one"})
    site.ok("cluster", "add-replica", added, "--host", "127.0.0.1", "--port", site.port + 10, "--dir", site.admin)
    site.copy(added), site.start(added), site.wait(added)
    until(lambda: "joining" not in site.ok("cluster", "status", "--dir", site.admin), "the new replica to vote", 30)
    urls = ",".join(f"http://{site.address(node)}" for node in site.replicas)
    until(lambda: site.address(added) in site.ok("cluster", "status", "--url", urls), "the others to name the new replica")
    site.stop(added, signal.SIGKILL)
    for node in [] if CONTROL else site.replicas:
        site.stop(node), site.start(node), site.wait(*site.replicas, seconds=60)

    results = []
    for _ in range(3):  # A replica that has just started may cause a 75 of its own.
        results.append(site.say("verify", "--url", urls))
        expect(results[-1][0] != 0, f"`verify` exits 0 while {added} is down: {results[-1][1]}")
    need(results[-1][0] == 75, f"`verify` gave {results[-1]}")
    return "`verify` says that it could not check everything"


case(main, 240)
