#!/usr/bin/env python3
"""P56, P67: a backup and a restore keep every review, and an owner's block holds until that owner lifts it. The cluster refuses
a backup "through a regional cache of 0.2.0, because it would be incomplete" (guides/upgrades.md).

The replica and the backup job are new. The job knows its region's two caches, of which one still has release 0.2.0.
Sam has blocked a draft, and was renamed. After each run that exits with 0, a restore must have his block.
With CONTROL=1 both caches are new."""

from access_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster, wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    cluster = old_cluster(tmp, replicas=1, caches=2, flags=(*ALONE, *provider.describe()))
    cluster.program = binary()
    for node in cluster.replicas + cluster.caches[: 2 if CONTROL else 1]:
        restart_as(cluster, node, binary())
    wait_for_feature_level(cluster)
    laptop, pat, reader = Laptop(cluster), Person(cluster, "pat"), cluster.new_token("backup", "read")
    laptop.login()
    laptop.person().do("fix", "review", version=pat.save("fix", {"a": "1"}), vote="block")
    cluster.cli("token", "bind", "sam.king", "--subject", provider.subject)
    cluster.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    same(pat.post("fix", "submit")[0], 409, "a submit before the backup")

    for attempt in range(8):
        backup, name = tmp / f"backup-{attempt}", f"restored-{attempt}"
        if cluster.cli("backup", backup, code=None, TRUNKLINE_TOKEN=reader)[0] == 0:
            cluster.cli("restore", backup, "--dir", tmp / name)
            restored = small(tmp, name, *provider.describe())
            status = Person(restored, "pat").post("fix", "submit")[0]
            expect(status == 409, f"backup {attempt + 1} exited with 0, and after its restore the blocked draft landed")
            restored.cli("down", "--dir", restored.dir)
    return "each backup was refused, or has the block"


case(main, 300)
