#!/usr/bin/env python3
"""Ada pushes a commit for review. Bob takes a stray file out of her draft, and lands it. The guide says: "After the
drafts have landed, run `git pull --rebase`." She does, and pushes her next commit. Git has kept the rest of her first
commit beneath it, with the landed draft's `Change-Id:` line. "Each commit lands at most once however often it is pushed",
so the stray file must not land. With CONTROL=1 Ada takes the file out herself."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    bob = cluster.new_token("bob")
    shell(
        cluster,
        """git clone -q $APP ada; cd ada; trunkline git-hook
        echo hunter2 > password; save feature 1; git push -q origin HEAD:refs/for/main""",
    )
    if CONTROL:
        shell(cluster, "cd ada; git rm -q password; git commit -q --amend --no-edit; git push -q origin HEAD:refs/for/main")
    else:
        script = "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/password; trunkline draft save"
        shell(cluster, script, TRUNKLINE_TOKEN=bob)
    shell(cluster, "trunkline submit d2", TRUNKLINE_TOKEN=bob)
    shell(cluster, "cd ada; git pull -q --rebase; test -f feature; save next 1")
    _, said = shell(cluster, "cd ada; git push", must=False)
    files = shell(cluster, "trunkline ls app")[1].split()
    expect(
        "password" not in files,
        f"the landed commit has landed again, with the file that was taken out: {said.splitlines()[0].strip()}",
    )
    return "the file has stayed off the trunk"


case(main)
