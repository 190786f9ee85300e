#!/usr/bin/env python3
"""The server merges and lands Ada's draft, which is then reverted. She rewords her commit, which gets a later date, and
pulls and pushes. The reverted line must not land again. With CONTROL=1 she leaves the commit as it is."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada")

    def ada(script, must=True):
        return shell(cluster, f"cd ada; review() {{ git push -q origin HEAD:refs/for/main; }}; {script}", must)

    ada("trunkline git-hook; git switch -qc topic; sed -i s/^15$/stray/ a; git commit -qam Feature; review")
    ada("git switch -q main; sed -i s/^13$/other/ a; git commit -qam Other; git push -q")
    ada("trunkline draft rebase d1; trunkline submit d2; git pull -q --rebase; git revert HEAD; git push -q")
    ada("git switch -q topic")
    if not CONTROL:
        ada("git log -1 --format=%B | sed s/^Feature/Better/ | git commit -q --amend --date=now -F -")
    ada("save next 1; git pull -q --rebase origin main; git push origin HEAD:main", must=False)
    expect("stray" not in ada("git fetch -q; git show origin/main:a")[1], "the reverted line has landed again")
    return "the line has stayed off the trunk"


case(main)
