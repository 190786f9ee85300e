#!/usr/bin/env python3
"""Ada pushes a commit without a change id for review, and starts a topic on it. She takes a file out and pushes again, which starts
a second draft. That lands. She pulls and pushes the topic. Its first commit "now holds what was taken out", which must not land.
With CONTROL=1 her second push has `-o replace=d1`."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    review = "git push -q origin HEAD:refs/for/main"
    shell(cluster, f"git clone -q $APP ada; cd ada; echo 1 > stray; save feature 1; {review}; git branch topic")
    option = "-o replace=d1" if CONTROL else ""
    shell(cluster, f"cd ada; git rm -q stray; git commit -q --amend --no-edit; {review} {option}")
    shell(cluster, "trunkline submit d2; cd ada; git switch -q topic; save next 1; git pull -q --rebase origin main")
    code, said = shell(cluster, "git -C ada push origin HEAD:main", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
