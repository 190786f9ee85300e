#!/usr/bin/env python3
"""Ada pushes a commit for review, and then its cherry-pick for a release branch. Bob takes a stray file out of the first
draft, and lands it. The guide says: "After the drafts have landed, run `git pull --rebase`." She does, and pushes her next
commit. The guide promises a refusal if "your draft was amended before it landed, and your commit now holds what was taken
out". With CONTROL=1 she does not push the cherry-pick."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    cluster.cli("branch", "create", "stable")
    shell(cluster, "git clone -q $APP ada; cd ada; echo hunter2 > password; save fix 1; git push -q origin HEAD:refs/for/main")
    amend = "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/password; trunkline draft save"
    shell(cluster, amend, TRUNKLINE_TOKEN=cluster.new_token("bob"))
    if not CONTROL:
        shell(cluster, "cd ada; git switch -q stable; git cherry-pick -x main; git push -q origin HEAD:refs/for/stable")
    cluster.cli("submit", "d2")
    shell(cluster, "cd ada; git switch -q main; git pull -q --rebase; save next 1")
    _, said = shell(cluster, "cd ada; git push", must=False)
    files = shell(cluster, "trunkline ls app")[1].split()
    expect("password" not in files, f"the file that was taken out has landed: {said.splitlines()[0].strip()}")
    return "the file has stayed off the trunk"


case(main)
