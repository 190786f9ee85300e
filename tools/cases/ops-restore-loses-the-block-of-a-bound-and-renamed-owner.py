#!/usr/bin/env python3
"""P56, P67: a restore keeps every review, and "an owner's block holds for every version until that owner lifts it".

An administrator has bound Sam's name, and has backed up. Sam blocks a draft and is renamed. A read token backs up again.
After a restore, the block must hold. With CONTROL=1 Sam has taken his first name by signing in, without a binding."""

from access_lib import *
from servers_lib import wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    cluster = small(tmp, "cluster", *provider.describe())
    laptop, pat, reader = Laptop(cluster), Person(cluster, "pat"), cluster.new_token("backup", "read")
    if not CONTROL:
        cluster.cli("token", "bind", "sam", "--subject", provider.subject)
    laptop.login()
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    cluster.cli("backup", tmp / "backup")

    laptop.person().do("fix", "review", version=pat.save("fix", {"a": "1"}), vote="block")
    cluster.cli("token", "bind", "sam.king", "--subject", provider.subject)
    cluster.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    same(pat.post("fix", "submit")[0], 409, "a submit before the restore")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=reader)
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    wait_for_feature_level(restored)
    expect(Person(restored, "pat").post("fix", "submit")[0] == 409, "after the restore, the blocked draft landed")
    return "the block holds"


case(main)
