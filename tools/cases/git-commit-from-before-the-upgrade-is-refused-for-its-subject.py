#!/usr/bin/env python3
"""Under 0.2.0, Ada asks for review of two commits with one subject, which edit different lines of one file. The later one lands.
After the upgrade she pulls and pushes the first. The refusal `has landed with other changes` means that "your draft was amended
or merged before it landed", but hers was not. With CONTROL=1 she asks for review after the upgrade."""

from git_shell_lib import *
from mix_lib import restart_as
from servers_lib import old_cluster, wait_for_feature_level


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada")

    def review_both():
        for line in (5, 25):
            shell(cluster, f"cd ada; git switch -qc line-{line} origin/main; sed -i s/^{line}$/new/ f")
            shell(cluster, "cd ada; git commit -qam 'Update a dependency'; git push -q origin HEAD:refs/for/main; sleep 2")
        shell(cluster, "trunkline submit d2")

    if not CONTROL:
        review_both()
    for node in cluster.replicas + cluster.caches + cluster.gateways:
        restart_as(cluster, node, binary())
    wait_for_feature_level(cluster)
    until(lambda: shell(cluster, "git -C ada fetch", must=False)[0] == 0, "the fetch", 30)
    if CONTROL:
        review_both()
    code, said = shell(cluster, "cd ada; git switch -q line-5; git pull -q --rebase; git push origin HEAD:main", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())[-400:]}")
    return "the push has landed"


case(main)
