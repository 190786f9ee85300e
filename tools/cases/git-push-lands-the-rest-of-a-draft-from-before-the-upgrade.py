#!/usr/bin/env python3
"""Under 0.2.0, Ada pushes a commit without a `Change-Id:` line for review. After the upgrade, a file is taken out of her
draft, which lands. She pulls and pushes. That file must not land. With CONTROL=1 she asks for review after the upgrade."""

from git_shell_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster, wait_for_feature_level


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    shell(cluster, "git clone -q $APP ada; cd ada; echo 1 > stray; save feature 1")
    review = "git -C ada push -q origin HEAD:refs/for/main"
    if not CONTROL:
        shell(cluster, review)
    for node in cluster.replicas + cluster.caches + cluster.gateways:
        restart_as(cluster, node, binary())
    wait_for_feature_level(cluster)
    until(lambda: shell(cluster, "git -C ada fetch", must=False)[0] == 0, "the fetch", 30)
    if CONTROL:
        shell(cluster, review)
    shell(cluster, "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/stray; trunkline draft save")
    shell(cluster, "trunkline submit d2; cd ada; git pull -q --rebase")
    code, said = shell(cluster, "cd ada; git push", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
