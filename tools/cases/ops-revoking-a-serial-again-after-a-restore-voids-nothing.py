#!/usr/bin/env python3
"""A sign-in is revoked after a backup with a read token, which is then restored into an empty blob store. The same
`token revoke --serial` must void that sign-in's approval there, or fail. With CONTROL=1 an administrator takes the backup."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe())
    cluster.land({"POLICY": "approvals = 1\n"})
    laptop = Laptop(cluster)
    laptop.login()
    laptop.person().do("fix", "review", version=Person(cluster, "bob").save("fix", {"a": "1\n"}), vote="approve")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.token if CONTROL else cluster.new_token("backup", "read"))
    events = [json.loads(line) for line in cluster.cli("audit", "--json")[1].splitlines()]
    by_serial = ["--serial", next(str(event["serial"]) for event in events if event["kind"] == "signed_in")]
    cluster.cli("token", "revoke", *by_serial)
    same(Person(cluster).draft("fix")["reviews"], [], "the votes after the first revocation")
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    code, _ = restored.cli("token", "revoke", *by_serial, code=None)
    expect(code != 0 or not Person(restored).draft("fix")["reviews"], "`token revoke` exited 0, and the approval still counts")
    return "the approval is void, or the command has failed"


case(main)
