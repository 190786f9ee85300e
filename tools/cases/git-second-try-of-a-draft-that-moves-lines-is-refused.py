#!/usr/bin/env python3
"""An amended draft only moves lines, lands and is reverted. The trunk then edits that file. A cherry-pick of the land
must be accepted. With CONTROL=1 the draft also adds a line."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    shell(cluster, "git clone -q $APP ada")

    def ada(script, must=True):
        return shell(cluster, f"cd ada; review() {{ git push -q origin HEAD:refs/for/main; }}; {script}", must)

    ada('trunkline git-hook; save a "$(seq 32)" Sort; review')
    ada(f"(echo 2; echo 1; seq 3 {31 if CONTROL else 30}) > a; git commit -qa --amend --no-edit; review")
    ada("trunkline submit d2; git reset -q --hard HEAD^; git pull -q --rebase; git tag land; git revert HEAD")
    ada("sed -i s/^15$/other/ a; git commit -qam Other; git push -q; git cherry-pick land")
    code, said = ada("git push", must=False)
    expect("other changes" not in said, "the cherry-pick of the land was refused")
    need(code == 0, said)
    return "the second try has landed"


case(main)
