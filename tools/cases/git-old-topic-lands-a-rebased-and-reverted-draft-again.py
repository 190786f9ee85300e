#!/usr/bin/env python3
"""Ada's draft is rebased over a nearby edit, lands and is reverted. She pulls and pushes a topic on its first commit.
The reverted line must not land again. With CONTROL=1 the other edit is far away."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada")

    def ada(script, must=True):
        return shell(cluster, f"cd ada; review() {{ git push -q origin HEAD:refs/for/main; }}; {script}", must)

    ada("trunkline git-hook; git switch -qc topic; sed -i s/^15$/stray/ a; git commit -qam Feature; review")
    ada(f"git switch -q main; sed -i s/^{3 if CONTROL else 13}$/other/ a; git commit -qam Other; git push -q")
    ada("git cherry-pick topic; review; trunkline submit d2; git pull -q --rebase; git revert HEAD; git push -q")
    ada("git switch -q topic; save next 1; git pull -q --rebase origin main; git push origin HEAD:main", must=False)
    expect("stray" not in ada("git fetch -q; git show origin/main:a")[1], "the reverted line has landed again")
    return "the line has stayed off the trunk"


case(main)
