#!/usr/bin/env python3
"""Two stacked commits edit a file of 1.2 MB, far apart. The lower one is amended, and lands. The upper one is rebased onto main,
and holds only its own line, so its push for review must be saved. With CONTROL=1 the file is small."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    shell(
        cluster,
        f"""git clone -q $APP ada; cd ada; trunkline git-hook; seq -f 'package %g' {100 if CONTROL else 90000} > f; git commit -qam Fill; git push -q
        sed -i '2a lower' f; git commit -qam Lower; echo upper >> f; git commit -qam Upper; git push -q origin HEAD:refs/for/main
        git switch -q --detach HEAD^; sed -i '10a nit' f; git commit -qa --amend --no-edit; git push -q origin HEAD:refs/for/main
        trunkline submit d3; git fetch -q; git rebase -q --onto origin/main main^ main""",
    )
    code, said = shell(cluster, "cd ada; git push origin HEAD:refs/for/main", must=False)
    expect(code == 0, f"a commit with only its own edit is refused: {said}")
    return "the upper draft got its next version"


case(main)
