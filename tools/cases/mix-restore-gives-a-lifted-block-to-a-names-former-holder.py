#!/usr/bin/env python3
"""P56: a restore keeps every review. A block holds "until that owner withdraws it or approves" (reference/policy.md).

Under release 0.2.0, Sam becomes `king`, and a new colleague gets the name `sam` and blocks a draft. After the upgrade she
withdraws that block, and a read token backs up. After a restore, the draft must land: King has never voted on it.
With CONTROL=1 an administrator backs up."""

from access_lib import *
from servers_lib import old_cluster, upgrade, wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    cluster = old_cluster(tmp, replicas=1, caches=1, flags=(*ALONE, *provider.describe()))
    Laptop(cluster, "first").login()
    cluster.cli("token", "bind", "king", "--subject", provider.subject)
    provider.subject = "colleague"
    cluster.cli("token", "bind", "sam", "--subject", provider.subject)
    laptop = Laptop(cluster)
    time.sleep(1.5)  # Events have their time in whole seconds.
    laptop.login()
    cluster.land({"POLICY": 'owners = ["sam", "king"]\napprovals = 0\n'})
    sam, version = laptop.person(), Person(cluster, "pat").save("fix", {"a": "1"})
    sam.do("fix", "review", version=version, vote="block")
    upgrade(cluster), wait_for_feature_level(cluster)
    sam.do("fix", "review", version=version, vote="withdraw")
    need("unblock" not in json.dumps(sam.draft("fix")), "the draft is blocked before the backup")
    cluster.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=cluster.token if CONTROL else cluster.new_token("backup", "read"))
    cluster.cli("down", "--dir", cluster.dir)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    restored = small(tmp, "restored", *provider.describe())
    wait_for_feature_level(restored)
    status, answer = Person(restored, "pat").post("fix", "submit")
    expect(status == 200, f"nobody blocks the draft, but after the restore its submit got {answer.get('message')!r}")
    return "the draft lands"


case(main)
