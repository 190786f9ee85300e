#!/usr/bin/env python3
"""Ada's clock is five minutes ahead. A file is taken out of her draft, which lands. She has reworded her commit's subject, and
kept its `Change-Id:` line. She pulls and pushes. That file must not land: "No promise of correctness depends on a
clock." With CONTROL=1 her clock is right."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    date = f"{int(time.time()) + (0 if CONTROL else 300)} +0000"
    commit = "git clone -q $APP ada; cd ada; trunkline git-hook; echo 1 > stray; save feature 1"
    shell(cluster, f"{commit}; git push -q origin HEAD:refs/for/main", GIT_AUTHOR_DATE=date)
    shell(cluster, 'cd ada; git commit -q --amend -m "app: $(git log -1 --format=%B)"')
    shell(cluster, "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/stray; trunkline draft save")
    time.sleep(1.1)  # Dates have whole seconds.
    shell(cluster, "trunkline submit d2; cd ada; git pull -q --rebase")
    code, said = shell(cluster, "git -C ada push", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
