#!/usr/bin/env python3
"""P59: "Each documented repair works", and P51: "machines upgrade in any order". The command and one replica of three are upgraded.
The documented repair of a folder store must not fail with the advice to start replicas that run. With CONTROL=1 all three are upgraded."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, program=binary("trunkline-old"))
    site.land({"a": "1"})
    site.wait_until_stored()
    site.ok("backup", tmp / "backup")
    site.program = binary()
    site.roll(*site.replicas[: 3 if os.environ.get("CONTROL") else 1])
    lost = list((site.root / "store").glob("[0-9a-f][0-9a-f]/*"))
    need(lost, "the blob store has no content")
    each(Path.unlink, lost)
    code, said = site.say("restore", tmp / "backup", "--dir", tmp / "scratch", "--store", site.admin / "cluster.toml")
    need(all(map(site.is_healthy, site.replicas)), "a replica is down")
    expect(code == 0, f"all replicas run, but the repair exited {code}: {said[-400:]}")
    return "the repair succeeds"


case(main)
