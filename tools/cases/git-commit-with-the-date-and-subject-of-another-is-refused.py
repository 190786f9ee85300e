#!/usr/bin/env python3
"""A script makes two commits with one subject within one second. They have different files, and no change id. The first is amended
in review, and lands. The refusal `has landed with other changes` means that "your commit now holds what was taken out or backed
out", so the second, which never was a draft, must land. With CONTROL=1 it is one second younger."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    now, review = int(time.time()) - 5, "git push -q origin HEAD:refs/for/main"
    shell(cluster, "git clone -q $APP ada; cd ada; git switch -qc one")
    shell(cluster, "cd ada; save a 1 Bump; git switch -q main", GIT_AUTHOR_DATE=f"{now} +0000")
    shell(cluster, "cd ada; save b 1 Bump; git switch -q one", GIT_AUTHOR_DATE=f"{now + CONTROL} +0000")
    shell(cluster, f"cd ada; {review}; echo 2 > a; git commit -qa --amend --no-edit; {review} -o replace=d1")
    shell(cluster, "trunkline submit d2; cd ada; git switch -q main; git pull -q --rebase")
    code, said = shell(cluster, "git -C ada push", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())}")
    return "the second commit has landed"


case(main)
