#!/usr/bin/env python3
"""P404: a destination holds the further of two backups. The guide to backups: only if "release 0.2.0 made the backup's last
run", or a read token, does a restore leave names in doubt.

A cluster of 0.2.0 has an approved draft. Release 0.2.0 backs it up, and then this release does, with an admin token.
After a restore the draft must land. The index's checksum decides which run counts, so the case tries several destinations.
With CONTROL=1 a change lands between the two runs."""

from access_lib import *
from servers_lib import old_cluster


def main(tmp):
    provider = Provider(tmp)
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=(*ALONE, *provider.describe()))
    cluster.land({"p/POLICY": "approvals = 1\n"})
    people = []
    for name in ("ada", "bob"):
        provider.subject, provider.claims, laptop = name, {"preferred_username": name}, Laptop(cluster, name)
        laptop.login()
        people.append(laptop.person())
    version = people[0].save("fix", {"p/a": "1"})
    people[1].do("fix", "review", version=version, vote="approve")
    for number in range(20):
        cluster.cli("backup", backup := tmp / f"backup-{number}")
        if CONTROL:
            cluster.land({"other": str(number)})
        run(binary(), "backup", backup, env=cluster.env)
        if len(list((backup / "index").iterdir())) > 1:
            break
    cluster.cli("down", "--dir", cluster.dir)
    run(binary(), "restore", backup, "--dir", tmp / "restored", env=cluster.env)
    status, answer = Person(small(tmp, "restored", *provider.describe())).post("fix", "submit")
    expect(status == 200, f"the submit of the approved draft got {answer.get('message')!r:.250}")
    return "the approval counts"


case(main, 180)
