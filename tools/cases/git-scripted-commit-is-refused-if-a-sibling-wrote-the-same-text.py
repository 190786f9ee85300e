#!/usr/bin/env python3
"""A script sets the version of two packages within one second, in two commits with one subject, and asks for review. The
first is pushed to `main`, and then the second. The refusal `has landed with other changes` means that "your draft was
amended or merged before it landed", but nothing was amended. With CONTROL=1 the second commit is one second younger."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    now = int(time.time()) - 5
    shell(cluster, "git clone -q $APP ada; cd ada; save p/VERSION 1.2.4 Bump", GIT_AUTHOR_DATE=f"{now} +0000")
    shell(cluster, "cd ada; save q/VERSION 1.2.4 Bump", GIT_AUTHOR_DATE=f"{now + CONTROL} +0000")
    shell(cluster, "cd ada; git push -q origin HEAD:refs/for/main; git push -q origin HEAD^:refs/heads/main")
    code, said = shell(cluster, "cd ada; git pull -q --rebase; git push", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())[-400:]}")
    return "the push has landed"


case(main)
