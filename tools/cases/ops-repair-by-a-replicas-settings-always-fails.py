#!/usr/bin/env python3
"""P59: "Each documented repair works: `restore` into the old store". The operator repairs a lost content on a replica's machine, which has
the store's volume, and names that replica's `node.toml` with `--store`. Every replica runs, so the command must not fail with the advice
to start them. With CONTROL=1 it names the `cluster.toml` in the folder from `init`."""

from ops_lib import *


def main(tmp):
    site = Site(tmp)
    site.land({"a": "1"})
    site.wait_until_stored()
    site.ok("backup", tmp / "backup")
    lost = list((site.root / "store").glob("[0-9a-f][0-9a-f]/*"))
    need(lost, "the blob store has no content")
    each(Path.unlink, lost)
    file = site.admin / "cluster.toml" if os.environ.get("CONTROL") else site.machine("replica-1") / "node.toml"
    code, said = site.say("restore", tmp / "backup", "--dir", tmp / "scratch", "--store", file)
    need(all(map(site.is_healthy, site.replicas)), "a replica is down")
    expect(code == 0, f"all replicas run, but the repair exited {code}: {said[-400:]}")
    return "the repair succeeds"


case(main)
