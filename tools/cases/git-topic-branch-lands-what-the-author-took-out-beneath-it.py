#!/usr/bin/env python3
"""Ada pushes a commit for review, adds the `Change-Id:` line that the gateway advises, and starts a topic branch on top. She
takes a stray file out of the first commit, and its draft lands. Then she rebases the topic and pushes it. The guide promises a
refusal if "your draft was amended before it landed, and your commit now holds what was taken out".
With CONTROL=1 the hook writes the line."""

import re

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    review, hook = "git push -q origin HEAD:refs/for/main", "trunkline git-hook" if CONTROL else "true"
    _, said = shell(cluster, f"git clone -q $APP ada; cd ada; {hook}; echo hunter2 > password; save fix 1 Fix; {review}")
    if not CONTROL:
        line = re.search(r"Change-Id: \w+", said)[0]
        shell(cluster, f"cd ada; git commit -q --amend -m Fix -m '{line}'")
    shell(
        cluster,
        f"""cd ada; git switch -qc topic; save next 1
        git switch -q main; git rm -q password; git commit -q --amend --no-edit; {review}; trunkline submit d2
        git switch -q topic; git pull -q --rebase origin main""",
    )
    _, said = shell(cluster, "cd ada; git push origin HEAD:main", must=False)
    files = shell(cluster, "trunkline ls app")[1].split()
    expect("password" not in files, f"the file that was taken out has landed: {said.splitlines()[0].strip()}")
    return "the file has stayed off the trunk"


case(main)
