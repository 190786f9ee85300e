#!/usr/bin/env python3
"""Two accounts count as "Two people" (reference/policy.md). P356: "A backup with an admin token keeps the audit stream, the
bound names and the hooks, and a restored cluster continues them."

The name `king` is bound to Ada's account by mistake, and she gets her own name before she signs in. After a full backup and a
restore, `king` goes to its real holder, whose approval of Ada's draft must count. With CONTROL=1 nothing is restored."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe())
    cluster.land({"POLICY": "approvals = 1\n"})
    for name in ("king", "ada"):
        cluster.cli("token", "bind", name, "--subject", provider.subject)
    cluster.cli("backup", tmp / "backup")
    if not CONTROL:
        cluster.cli("down", "--dir", cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
        cluster = small(tmp, "restored", *provider.describe())
    cluster.cli("token", "bind", "king", "--subject", "colleague")
    ada, king = Laptop(cluster, "ada"), Laptop(cluster, "king")
    ada.login()
    provider.subject = "colleague"
    king.login()
    version = ada.person().save("fix", {"a": "1\n"})
    king.person().post("fix", "review", version=version, vote="approve")
    status, answer = ada.person().post("fix", "submit")
    expect(status == 200, f"the approval of another person does not count: {answer!s:.400}")
    return "the approval counts"


case(main, 180)
