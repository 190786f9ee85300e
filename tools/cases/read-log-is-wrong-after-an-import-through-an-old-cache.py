#!/usr/bin/env python3
"""The replicas and the command are upgraded, and the regional cache still runs 0.2.0. An import brings a merge of `main` into
`stable` by way of a topic branch. "Versions from 0.1.0 on work together", and `log A..B` follows such a merge "if release
0.3.0 or a later one has imported that merge". So the import must fail, or the range must be right once the upgrade is done.
With CONTROL=1 the cache is upgraded before the import."""

from git_shell_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster, wait_for_feature_level


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    for node in cluster.replicas + cluster.caches * CONTROL:
        restart_as(cluster, node, binary())
    cluster.program = binary()
    wait_for_feature_level(cluster)
    shell(
        cluster,
        """git init -q -b main source; cd source; save a 0 Start; git branch stable; save a 1 'An old fix'
        git switch -qc topic; save b 1; git switch -q stable; git merge -q --no-ff -m 'A merge' topic; git tag v1
        git switch -q main; save a 2 'A new fix'; git tag v2""",
    )
    bring = f"{binary()} import git source --ref main --branches stable --tags"
    shell(cluster, bring, must=False)
    restart_as(cluster, cluster.caches[0], binary())
    shell(cluster, bring)
    listed = [land["message"].strip() for land in cluster.json("log", "v1..v2")["lands"]]
    expect(listed == ["A new fix"], f"`log v1..v2` lists {listed}, and Git lists only the new fix")
    return "the log lists only what the release adds"


case(main)
