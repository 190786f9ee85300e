#!/usr/bin/env python3
"""A script adds the same line at two places of a file within one second, in two commits on separate branches, and asks
for review. The first is submitted, and the second is pushed. The refusal `has landed with other changes` means that "your
draft was amended or merged before it landed", but nothing was amended. With CONTROL=1 the second commit is one second
younger."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"{line}\n" for line in range(1, 31))})
    now = int(time.time()) - 5
    shell(cluster, "git clone -q $APP ada")
    for line, date in ((5, now), (25, now + CONTROL)):
        script = f"cd ada; git reset -q --hard origin/main; sed -i '{line}a #[inline]' a; git commit -qam 'Inline {line}'"
        shell(cluster, f"{script}; git push -q origin HEAD:refs/for/main", GIT_AUTHOR_DATE=f"{date} +0000")
    shell(cluster, "trunkline submit d1")
    code, said = shell(cluster, "cd ada; git pull -q --rebase; git push", must=False)
    expect(code == 0, f"the push is refused: {' '.join(said.split())[-400:]}")
    return "the push has landed"


case(main)
