#!/usr/bin/env python3
"""P67: "An owner's block holds for every version until that owner lifts it." It "follows them through a rename with
`token bind`" (reference/policy.md).

Sam blocks a draft under release 0.2.0. The cluster is upgraded, and a read token backs up. After the restore, an administrator
binds Sam's account to a new name, and lists that name as the owner. The block must hold.
With CONTROL=1 Sam blocks after the upgrade."""

from access_lib import *
from servers_lib import old_cluster, upgrade, wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=(*ALONE, *provider.describe()))
    laptop = Laptop(cluster)
    laptop.login()
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    sam, version = laptop.person(), Person(cluster, "pat").save("fix", {"a": "1"})
    if not CONTROL:
        sam.do("fix", "review", version=version, vote="block")
    upgrade(cluster), wait_for_feature_level(cluster)
    if CONTROL:
        sam.do("fix", "review", version=version, vote="block")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.new_token("backup", "read"))
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    wait_for_feature_level(restored)
    restored.cli("token", "bind", "sam.king", "--subject", provider.subject)
    restored.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    expect(Person(restored, "pat").post("fix", "submit")[0] != 200, "the draft landed against its owner's block")
    return "the block holds"


case(main)
