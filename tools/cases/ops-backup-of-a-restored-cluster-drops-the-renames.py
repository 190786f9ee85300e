#!/usr/bin/env python3
"""P56, P67: a restore keeps every review, and "an owner's block holds for every version until that owner lifts it".

Sam blocks a draft and is renamed. A read token backs up. The backup is restored, one replica of three dies within a second of
the start, and the job goes on backing up into the same place. After a second restore, the block must hold.
With CONTROL=1 all three run."""

from access_lib import *
from ops_lib import Site
from servers_lib import wait_for_feature_level


def main(tmp):
    provider = Provider(tmp)
    provider.claims = {"preferred_username": "sam"}
    back_up = lambda it: it.cli("backup", tmp / "backup", TRUNKLINE_TOKEN=it.new_token("backup", "read"))
    cluster = small(tmp, "cluster", *provider.describe())
    laptop = Laptop(cluster)
    laptop.login()
    laptop.person().do("fix", "review", version=Person(cluster, "pat").save("fix", {"a": "1"}), vote="block")
    cluster.cli("token", "bind", "sam.king", "--subject", provider.subject)
    cluster.land({"POLICY": 'owners = ["sam.king"]\napprovals = 0\n'})
    back_up(cluster), cluster.cli("down", "--dir", cluster.dir)

    site = Site(tmp, extra=(tmp / "sign-in.toml").read_text(), start=False)
    site.ok("restore", tmp / "backup", "--dir", site.admin, "--store", site.description)
    site.ok("init", site.description, "--dir", site.admin)
    for node in site.replicas:
        site.copy(node), site.ok("cluster", "bootstrap", "--config", site.machine(node) / "node.toml")
    for node in site.replicas:
        site.start(node)
    site.wait(*site.replicas)
    if not CONTROL:
        site.stop(next(node for node in site.replicas if node != site.leader()), signal.SIGKILL)
    reader = json.loads(site.ok("token", "create", "--name", "backup", "--role", "read", "--json"))["token"]
    if CONTROL:
        time.sleep(5)  # The feature level rises.
    site.ok("backup", tmp / "backup", TRUNKLINE_TOKEN=reader)

    cluster.cli("restore", tmp / "backup", "--dir", tmp / "third")
    third = small(tmp, "third", *provider.describe())
    wait_for_feature_level(third)
    expect(Person(third, "pat").post("fix", "submit")[0] == 409, "after the second restore, the blocked draft landed")
    return "the block holds"


case(main)
