#!/usr/bin/env python3
"""After an accepted loss of data, the cluster gets a new bucket as its second blob store. A backup job names that
bucket. "The blob store of a cluster is refused as a destination, because it would hold no second copy of any content."
With CONTROL=1 no loss is accepted first."""

from bucket_lib import *
from ops_lib import *


def main(tmp):
    site, bucket = Site(tmp), Bucket()
    site.land({"a.txt": "one"})
    if not CONTROL:
        survivor, *lost = site.replicas
        until(lambda: site.status(survivor).get("head") == 1, "the survivor to have the land")
        each(site.lose, lost)
        until(lambda: site.say("cluster", "accept-data-loss", "--dir", site.admin, "--yes")[0] == 0, "the loss", 40)
        site.roll(survivor)
        for node in lost:
            site.copy(node), site.start(node), site.wait(node)
    status = lambda: site.ok("cluster", "status", "--dir", site.admin)
    until(lambda: "joining" not in status(), "every replica to vote", 30)

    place = bucket.describe(site.root / "bucket.toml")
    site.description.write_text(site.description.read_text() + place.read_text().replace("[store.", "[second_store."))
    site.ok("init", site.description, "--dir", site.admin)
    leader = site.leader()
    site.roll(*sorted(site.replicas, key=lambda node: node == leader))
    until(lambda: "Every content is in both" in status(), "the second store to be filled", 60)

    code, output = site.say("backup", place)
    if code == 0:
        site.stop(leader), site.start(leader)
        restart = "works" if within(15, lambda: site.is_healthy(leader)) else "fails"
        expect(False, f"`backup` accepts the cluster's own store ({output!r}), and the restart of a replica then {restart}")
    need("blob store of a cluster" in output, f"`backup` failed otherwise: {output}")
    return "the cluster's blob store is refused as a destination"


case(main, 180)
