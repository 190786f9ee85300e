#!/usr/bin/env python3
"""P66: "An approval counts only from an owner who is not an author." Every run of `backup` "saves which names have belonged
to one person, so that reviews still know that after a restore" (guides/backups.md).

The name `king` is bound to Ada's account, and then to another. After an administrator's backup, Ada gets that name back,
and approves her own draft. A read token backs up. The restored cluster refuses her approval, and an administrator backs it
up. A second restore must refuse the approval too. With CONTROL=1 an administrator takes every backup."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe())
    cluster.land({"POLICY": "approvals = 1\n"})
    for name, subject in [("king", provider.subject), ("king", "colleague"), ("ada", provider.subject)]:
        cluster.cli("token", "bind", name, "--subject", subject)
    laptop = Laptop(cluster)
    laptop.login()
    version = laptop.person().save("own", {"a": "1\n"})
    cluster.cli("backup", tmp / "backup")

    cluster.cli("token", "bind", "king", "--subject", provider.subject)
    laptop.login()
    laptop.person().do("own", "review", version=version, vote="approve")
    token = cluster.token if CONTROL else cluster.new_token("backup", "read")
    for name in ("second", "third"):
        need(Person(cluster).post("own", "submit")[0] != 200, "her approval counted before the second restore")
        cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=token)
        cluster.cli("down", "--dir", cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", tmp / name)
        cluster = small(tmp, name, *provider.describe())
        token = cluster.token
    expect(Person(cluster).post("own", "submit")[0] != 200, "the draft landed with only its author's approval")
    return "her own approval does not count"


case(main, 180)
