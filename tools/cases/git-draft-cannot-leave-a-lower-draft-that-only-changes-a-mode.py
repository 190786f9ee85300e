#!/usr/bin/env python3
"""Ada pushes two commits for review: the first makes a script executable, and the second edits it. She drops the first.
The guide says: "amend or rebase the commits and push again, which saves new versions of the same drafts". Her commit has
nothing of the lower draft, so the push must be accepted. With CONTROL=1 the first commit edits a line instead."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/run": "".join(f"step {number}\n" for number in range(20))})
    lower = "sed -i 1s/step/first/ run" if CONTROL else "chmod +x run"
    shell(
        cluster,
        f"""git clone -q $APP ada; cd ada; trunkline git-hook
        {lower}; git commit -qam Lower; echo last >> run; git commit -qam Upper
        git push -q origin HEAD:refs/for/main; git rebase -q --onto origin/main HEAD^; test ! -x run""",
    )
    code, said = shell(cluster, "cd ada; git push -q origin HEAD:refs/for/main", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())}")
    return "the draft has left its stack"


case(main)
