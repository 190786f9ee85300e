#!/usr/bin/env python3
"""An owner approves a draft, and her token is revoked. The program of commit a0f6f1e backs the cluster up.
That command must fail, or the approval must stay void after a restore."""
from draft_lib import *
from servers_lib import wait_for_feature_level


def main(tmp):
    older = os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to a program that was built from commit a0f6f1e")
    cluster = Cluster(tmp, replicas=1, caches=1)
    wait_for_feature_level(cluster)
    cluster.land({"lib/POLICY": "owners = ['olga']"})
    ada, olga = Person(cluster, "ada"), Person(cluster, "olga")
    olga.do("fix", "review", version=ada.save("fix", {"lib/a": "new"}), vote="approve")
    cluster.cli("token", "revoke", "olga")
    need(ada.draft("fix")["needs"], "the revocation has not voided the approval")

    if run(older, "backup", tmp / "backup", code=None, env=cluster.env)[0] != 0:
        return "the backup failed"
    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    expect(Person(cluster, "ada").draft("fix")["needs"], "the approval counts again")
    return "the approval stays void"


case(main)
