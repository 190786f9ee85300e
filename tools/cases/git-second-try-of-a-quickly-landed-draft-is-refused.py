#!/usr/bin/env python3
"""A job's draft is saved, amended and landed within one second, and is then reverted. The commit of the land is cherry-picked and
pushed for review beneath a fix. "Each commit becomes one draft." With CONTROL=1 the draft lands a second later."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    review = "git push -q origin HEAD:refs/for/main"
    shell(cluster, "git clone -q $APP job; cd job; trunkline git-hook")
    for first in range(1, 40, 2):
        shell(cluster, f"cd job; save file{first} 1")
        time.sleep(1 - time.time() % 1)
        amend = f"echo 2 > file{first}; git commit -qa --amend --no-edit; {review}; sleep {1.1 * CONTROL}"
        shell(cluster, f"cd job; {review}; {amend}; trunkline submit d{first + 1}; git pull -q --rebase")
        dates = f"cd job; git fetch -q origin refs/drafts/d{first}; git show -s --format=%at HEAD FETCH_HEAD"
        if CONTROL or len(set(shell(cluster, dates)[1].split())) == 1:
            break
    else:
        need(False, "no draft has landed within the second of its first save")
    shell(cluster, "cd job; git revert --no-edit HEAD; git push -q; git cherry-pick HEAD^; save fix 1")
    code, said = shell(cluster, f"cd job; {review}", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())}")
    return "both commits are drafts"


case(main)
