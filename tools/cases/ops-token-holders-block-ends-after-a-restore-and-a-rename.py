#!/usr/bin/env python3
"""P67: "An owner's block holds for every version until that owner lifts it."

Sam, an owner, blocks a draft with a token. The name is then bound to Sam's account, and a read token backs up. After the
restore, Sam gets the name `king`, and `sam` goes to a newcomer. The block must hold. With CONTROL=1 nothing is restored."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe())
    sam = Person(cluster, "sam")
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    version = Person(cluster, "pat").save("fix", {"a": "1\n"})
    sam.do("fix", "review", version=version, vote="block")
    cluster.cli("token", "bind", "sam", "--subject", provider.subject)
    Laptop(cluster).login()
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.new_token("backup", "read"))
    if not CONTROL:
        cluster.cli("down", "--dir", cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
        cluster = small(tmp, "restored", *provider.describe())
    pat = Person(cluster, "pat")
    need("unblock" in str(pat.post("fix", "submit")), "the block did not hold before the rename")
    cluster.cli("token", "bind", "king", "--subject", provider.subject)
    cluster.cli("token", "bind", "sam", "--subject", "newcomer")
    cluster.land({"POLICY": 'owners = ["king"]\napprovals = 0\n'}, override="Sam has a new name")
    status, answer = pat.post("fix", "submit")
    expect(status != 200, f"the draft landed against its owner's block: {answer}")
    need("unblock" in str(answer), f"the submit got {status} {answer}")
    return "the block holds"


case(main, 180)
