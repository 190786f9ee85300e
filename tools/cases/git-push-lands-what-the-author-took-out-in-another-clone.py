#!/usr/bin/env python3
"""Ada pushes a commit with a `Change-Id:` line for review. In a second clone she takes a stray file out of it, and the draft
lands. In the first clone she runs `git pull --rebase` and `git push`. The guide promises a refusal if "your draft was amended
before it landed, and your commit now holds what was taken out". With CONTROL=1 she amends the draft in a working copy."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    review = "git push -q $APP HEAD:refs/for/main"
    shell(cluster, f"git clone -q $APP ada; cd ada; trunkline git-hook; echo hunter2 > password; save fix 1; {review}")
    if CONTROL:
        shell(cluster, "trunkline checkout work; cd work; trunkline draft take d1; rm app/password; trunkline draft save")
    else:
        shell(cluster, f"git clone -q ada laptop; cd laptop; git rm -q password; git commit -q --amend --no-edit; {review}")
    shell(cluster, "trunkline submit d2; cd ada; git pull -q --rebase")
    _, said = shell(cluster, "cd ada; git push", must=False)
    files = shell(cluster, "trunkline ls app")[1].split()
    expect("password" not in files, f"the file that was taken out has landed: {said.splitlines()[0].strip()}")
    return "the file has stayed off the trunk"


case(main)
