#!/usr/bin/env python3
"""P67: "An owner's block holds for every version until that owner lifts it." It "follows them through a rename with
`token bind`" (reference/policy.md).

Sam blocks a draft, and a read token backs up. After the restore, an administrator binds Sam's account to a new name,
and lists that name as the owner. The block must hold. With CONTROL=1 the administrator binds his old name first."""

from access_lib import *
from servers_lib import wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    cluster = small(tmp, "cluster", *provider.describe())
    laptop = Laptop(cluster)
    laptop.login()
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    laptop.person().do("fix", "review", version=Person(cluster, "pat").save("fix", {"a": "1"}), vote="block")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.new_token("backup", "read"))
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    wait_for_feature_level(restored)
    for name in ["sam", "sam.king"] if CONTROL else ["sam.king"]:
        restored.cli("token", "bind", name, "--subject", provider.subject)
    restored.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    expect(Person(restored, "pat").post("fix", "submit")[0] == 409, "the draft landed against its owner's block")
    return "the block holds"


case(main)
