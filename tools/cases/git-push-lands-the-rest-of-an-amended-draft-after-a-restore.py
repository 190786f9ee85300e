#!/usr/bin/env python3
"""Ada pushes a commit without a `Change-Id:` line for review. A file is taken out of her draft, which lands. After a restore,
she pulls and pushes. That file must not land. CONTROL=1 restarts the cluster instead of restoring it."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    shell(cluster, "git clone -q $APP ada; cd ada; echo 1 > stray; save feature 1; git push -q origin HEAD:refs/for/main")
    shell(cluster, "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/stray; trunkline draft save")
    cluster.cli("submit", "d2")
    cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)
    if not CONTROL:
        shutil.rmtree(cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    url = cluster.cli("git-url", "app", "--with-token")[1].decode().strip()
    shell(cluster, "cd ada; git remote set-url origin $APP; git pull -q --rebase; save next 1", APP=url)
    code, said = shell(cluster, "cd ada; git push", must=False)
    expect(code != 0, "the push has landed the file that was taken out")
    need("other changes" in said, said)
    return "the file has stayed off the trunk"


case(main)
