#!/usr/bin/env python3
"""P389: "Either store can be removed by the documented steps with no loss."

The first of two folder stores is away for one land, which the replicas keep. While the cluster is stopped, that store
returns and the second is lost. After both steps of "Remove a store", the cluster must land again, or `cluster status`
must name the seal to create, as the guide to backups says. With CONTROL=1 the first store is never away."""

from ops_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def main(tmp):
    first, second, away = tmp / "first", tmp / "second", tmp / "away"
    site = Site(tmp, stores=(first, second), extra="[limits]\nstored_keep_s = 0\n")
    status = lambda: site.say("cluster", "status", "--dir", site.admin)[1]
    seals = lambda store: {seal.name for seal in store.glob("founders/seal-*")}
    site.land({"a": "1"})
    until(lambda: "Every content is in both" in status() and seals(first) and seals(first) == seals(second), "both stores", 40)
    if not CONTROL:
        first.rename(away)
    site.land({"b": "2"})
    until(lambda: CONTROL or seals(second) - seals(away), "a seal without the first store", 90)
    time.sleep(2)
    need("Every content is in both" in status(), "the replicas have dropped a content")
    for node in site.replicas:
        site.stop(node)
    if not CONTROL:
        away.rename(first)
    shutil.rmtree(second)

    description = site.admin / "cluster.toml"
    description.write_text(re.sub(r"\[second_store\]\nfolder = .*\n", "", description.read_text()))
    site.ok("init", description, "--dir", site.admin)
    for node in site.replicas:
        site.copy(node), site.start(node)
    time.sleep(3)
    shutil.rmtree(first / "pairs")
    has_way_on = within(40, lambda: site.try_land("replica-1", {"c": "3"}, "later") or "seal-" in status())
    expect(has_way_on, f"nothing lands, and `cluster status` says: {status().splitlines()[-1][-230:]}")
    return "the cluster goes on with the first store"


case(main, 240)
