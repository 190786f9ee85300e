#!/usr/bin/env python3
"""Ada's draft is amended, lands as she last pushed it, and is reverted. A colleague changes another line of its file. She cherry-picks
her commit from its topic branch, and pushes it for review beneath a fix. "Each commit becomes one draft."
With CONTROL=1 the colleague changes another file."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "".join(f"{line}\n" for line in range(30))})
    review = "git push -q origin HEAD:refs/for/main"
    shell(cluster, f"git clone -q $APP ada; cd ada; trunkline git-hook; sed -i 1s/.*/first/ f; save a 1; {review}")
    shell(cluster, f"cd ada; echo 2 > a; git commit -qa --amend --no-edit; {review}; git branch topic")
    shell(cluster, "trunkline submit d2; cd ada; git pull -q --rebase; git revert --no-edit HEAD; git push -q")
    cluster.land({"app/g" if CONTROL else "app/f": "".join(f"{line}\n" for line in range(31))})
    shell(cluster, "cd ada; git pull -q --rebase; git cherry-pick topic; save fix 1")
    code, said = shell(cluster, f"cd ada; {review}", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())}")
    return "both commits are drafts"


case(main)
