#!/usr/bin/env python3
"""A hotfix branch of two commits is merged into `main`, which is tagged v2 and imported. Later the first of those commits is
tagged v1, and the import is run again. `log v2..v1` lists what v1 has and v2 lacks, so it must list nothing, as in Git.
With CONTROL=1 the first import is left out."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    shell(
        cluster,
        """git init -q -b main source; cd source; save a 0 Start; git switch -qc hotfix; save a 1 'A fix'; save b 1
        git switch -q main; git merge -q --no-ff -m 'A merge' hotfix; git tag v2""",
    )
    bring = "trunkline import git source --ref main --tags"
    if not CONTROL:
        shell(cluster, bring)
    shell(cluster, f"git -C source tag v1 hotfix^; {bring}")
    listed = [land["message"].strip() for land in cluster.json("log", "v2..v1")["lands"]]
    expect(not listed, f"`log v2..v1` lists {listed}, which v2 has")
    return "the log lists nothing"


case(main)
