#!/usr/bin/env python3
"""P56, P67: a restore keeps every review, and "an owner's block holds for every version until that owner lifts it".

Sam, whose name an administrator has bound, blocks a draft under release 0.2.0. The cluster is upgraded, Sam is renamed,
and his block follows. An administrator backs up. After a restore, the block must hold.
With VARIANT=upgrade he is renamed before the upgrade, and nothing is restored.
With CONTROL=1 Sam blocks after the upgrade."""

from access_lib import *
from servers_lib import old_cluster, upgrade, wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=(*ALONE, *provider.describe()))
    laptop, pat = Laptop(cluster), Person(cluster, "pat")
    cluster.cli("token", "bind", "sam", "--subject", provider.subject)
    laptop.login()
    time.sleep(1.5)  # Events have their time in whole seconds.
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    sam, version = laptop.person(), pat.save("fix", {"a": "1"})
    if not CONTROL:
        sam.do("fix", "review", version=version, vote="block")
    if is_renamed_early := os.environ.get("VARIANT") == "upgrade":
        cluster.cli("token", "bind", "sam.king", "--subject", provider.subject)
    upgrade(cluster), wait_for_feature_level(cluster)
    if CONTROL:
        sam.do("fix", "review", version=version, vote="block")
    cluster.cli("token", "bind", "sam.king", "--subject", provider.subject)
    cluster.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    expect(pat.post("fix", "submit")[0] == 409, "after the upgrade, the blocked draft landed")
    if is_renamed_early:
        return "the block holds"
    cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    wait_for_feature_level(restored)
    expect(Person(restored, "pat").post("fix", "submit")[0] == 409, "after the restore, the blocked draft landed")
    return "the block holds"


case(main)
