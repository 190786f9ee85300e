#!/usr/bin/env python3
"""P51: "Versions from 0.1.0 on work together, machines upgrade in any order." Exit code 1 of `verify` means "Something is
damaged" (guides/backups.md).

A cluster with one draft is upgraded. The daily `verify` still runs release 0.2.0, and must not report damage.
With CONTROL=1 the cluster has no draft."""

from access_lib import *
from mix_lib import say
from servers_lib import old_cluster, upgrade, wait_for_feature_level


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=ALONE)
    old = cluster.program
    cluster.land({"a": "1"})
    if not CONTROL:
        Person(cluster).save("fix", {"b": "1"})
    upgrade(cluster), wait_for_feature_level(cluster)
    until(lambda: say(cluster, "verify")[0] == 0, "this release to find the cluster sound", 30)
    # The replicas learn within seconds that no old cache is left.
    for _ in range(10):
        code, output = say(cluster, "verify", "--json", program=old)
        expect(code == 0, f"`verify` of 0.2.0 exits with {code} on a sound cluster: {' '.join(output.split()):.500}")
        time.sleep(1)
    return "the old command finds the cluster sound"


case(main)
