#!/usr/bin/env python3
"""The backup of a cluster of release 0.2.0 knows the names `ada` and `king`.
Ada then gets the name `king`, and only a read token backs up again.
After a restore, her approval of her own draft must not count. With CONTROL=1 an administrator takes the last backup."""

from access_lib import *
from servers_lib import old_cluster


def main(tmp):
    provider = Provider(tmp)
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=(*ALONE, *provider.describe()))
    cluster.land({"POLICY": "approvals = 1\n"})
    cluster.cli("token", "bind", "king", "--subject", "mistyped")
    laptop, reader = Laptop(cluster), cluster.new_token("backup", "read")
    laptop.login()
    version = laptop.person().save("own", {"a": "1\n"})
    cluster.cli("backup", tmp / "backup")

    cluster.cli("token", "bind", "king", "--subject", provider.subject)
    laptop.login()
    laptop.person().do("own", "review", version=version, vote="approve")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.token if CONTROL else reader)
    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = binary()
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    time.sleep(5)  # The replicas record their provider a moment after their first start.
    expect(Person(restored).post("own", "submit")[0] != 200, "the draft landed with only its author's approval")
    return "her own approval does not count"


case(main)
