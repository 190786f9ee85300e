#!/usr/bin/env python3
"""An owner approves a draft, and the owner's token is revoked. The backup then loses one file, in its folder `voided`.
`verify` exits 1 if a backup's draft is damaged (P58), and an approval stays void after a restore (P328). With CONTROL=1 no file is lost."""

from outside_lib import *


def main(tmp):
    cluster, place = small(tmp), tmp / "backup"
    cluster.land({"pay/POLICY": 'owners = ["olga"]\n'})
    Person(cluster, "olga").do(
        "fix", "review", version=Person(cluster, "ada").save("fix", {"pay/code": "unreviewed\n"}), vote="approve"
    )
    cluster.cli("token", "revoke", "olga")
    need(Person(cluster, "bob").post("fix", "submit")[0] != 200, "the revocation has not voided the approval")
    cluster.cli("backup", place)
    lists = list(place.glob("voided/*"))
    need(lists, "the backup keeps its voided votes elsewhere")
    if not CONTROL:
        lists[0].unlink()

    if said(cluster, "verify", "--backup", place)[0] == 1:
        need(not CONTROL, "`verify` fails on a whole backup")
        return "`verify` notices the loss"
    cluster.cli("restore", place, "--dir", tmp / "new")
    status, answer = Person(small(tmp, "new"), "bob").post("fix", "submit")
    expect(status != 200, f"`verify` and `restore` exited 0, and the draft then landed on the revoked owner's approval: {answer}")
    return f"the submit got {status}"


case(main)
