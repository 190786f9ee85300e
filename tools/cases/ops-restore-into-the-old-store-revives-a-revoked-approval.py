#!/usr/bin/env python3
"""An owner's leaked token approves a draft, and a backup runs. The token is revoked, and the replicas are lost before the next backup. The operator restores
into the old blob store, which has the copy of the revocation. An approval that a revocation has voided "stays so after a restore" (P328).
With CONTROL=1 a backup runs after the revocation."""

from design_lib import *


def main(tmp):
    cluster, place = Replicas(tmp), tmp / "backup"
    cluster.land({"pay/POLICY": 'owners = ["olga"]\n'})
    Person(cluster, "olga").do(
        "fix", "review", version=Person(cluster, "ada").save("fix", {"pay/code": "unreviewed\n"}), vote="approve"
    )
    cluster.cli("backup", place)
    cluster.cli("token", "revoke", "olga")
    need(Person(cluster, "bob").post("fix", "submit")[0] != 200, "the revocation has not voided the approval")
    if CONTROL:
        cluster.cli("backup", place)
    cluster.down()

    cluster.cli("restore", place, "--dir", tmp / "new", "--store", store_file(tmp, cluster))
    status, answer = Person(Replicas(tmp, "new"), "bob").post("fix", "submit")
    expect(status != 200, f"the draft landed on the revoked owner's approval: {answer}")
    return f"the submit got {status}"


case(main)
