#!/usr/bin/env python3
"""backups.md: a repair "exits with 1 unless a majority of the replicas confirms that the folder is no older copy". All replicas crash just after
a seal, and an older copy lies where the blob store was. Two replicas start again, and must not confirm that copy.
With CONTROL=1 they stop cleanly."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, extra="[limits]\nstored_keep_s = 0\n")
    store, running = site.root / "store", site.replicas[:2]
    for name in "old", "new":
        site.land({name: name})
        site.wait_until_stored()
        until(lambda: all(site.metric(it, "trunkline_retained_bytes") == 0 for it in site.replicas), "a seal", 60)
        if name == "old":
            time.sleep(1), run("cp", "-a", store, tmp / "old")
    site.ok("backup", tmp / "backup")
    for node in site.replicas:
        site.stop(node, signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
    store.rename(tmp / "real"), (tmp / "old").rename(store)
    each(site.start, running)
    until(lambda: all(map(site.status, running)), "two replicas to answer")
    time.sleep(3)
    code, said = site.say("restore", tmp / "backup", "--dir", tmp / "scratch", "--store", site.admin / "cluster.toml")
    expect(code != 0, f"the repair of the older copy exited 0: {said[-200:]}")
    need("older copy" in said, f"the repair failed for another reason: {said[-300:]}")
    return "the repair is refused"


case(main)
