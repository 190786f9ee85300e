#!/usr/bin/env python3
"""A waiting submit lands even if the leader changes (design/promises.md).

The leader is killed after the provider has replaced Ada's refresh token, and before its answer arrives.
Her draft must land. With CONTROL=1 the leader stops cleanly."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = Cluster(tmp, replicas=3, caches=1, flags=(*ALONE, *provider.describe(lifetime="8s")))
    olga, laptop = Person(cluster, "olga"), Laptop(cluster)
    cluster.cli("token", "bind", "olga", "--subject", "00u2")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    laptop.login()
    ada = laptop.person()
    version = ada.save("fix", {"a": "1"})
    ada.do("fix", "submit", wait=True)
    until(lambda: ada.send("GET", "/v1/draft/fix")[0] == 401, "the token to end", 40)
    leader, provider.renewal_seconds = cluster.settled()[0], 3
    olga.do("fix", "review", version=version, vote="approve")
    time.sleep(1.5)
    cluster.signal(leader, signal.SIGTERM if CONTROL else signal.SIGKILL)
    until(lambda: not olga.draft("fix").get("waiting"), "the submit to end", 60)
    expect(olga.draft("fix").get("seq"), "the submit was cancelled")
    return "the draft landed"


case(main)
