#!/usr/bin/env python3
"""Ada's draft is amended in review, lands, and is reverted. She cherry-picks the commit of the land, commits a fix on top, and
pushes both for review. "Each commit becomes one draft." The cherry-pick holds exactly what has landed, so the push must not
be refused with the advice to drop it. With CONTROL=1 the draft lands without an amendment."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    review = "git push -q origin HEAD:refs/for/main"
    shell(cluster, f"git clone -q $APP ada; cd ada; trunkline git-hook; save feature 1; {review}")
    if not CONTROL:
        shell(cluster, f"cd ada; echo 2 > feature; git commit -qa --amend --no-edit; {review}")
    time.sleep(1.1)  # A land within the second of a save looks like a fetched draft.
    cluster.cli("submit", "d1" if CONTROL else "d2")
    shell(cluster, "cd ada; git pull -q --rebase; git revert --no-edit HEAD; git push -q; git cherry-pick HEAD^; save fix 1")
    code, said = shell(cluster, f"cd ada; {review}", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())}")
    return "both commits are drafts"


case(main)
