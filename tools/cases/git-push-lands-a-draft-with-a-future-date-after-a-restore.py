#!/usr/bin/env python3
"""A draft is saved on a commit from a fast clock, and Bob builds on it. The cluster is restored, another change lands, and Bob rebases.
A gateway must refuse his push, because it would land the draft too. CONTROL=1 restarts the cluster instead of restoring it."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    ahead = f"{int(time.time()) + 600} +0000"
    shell(cluster, "git clone -q $APP eve; cd eve; save first 1; git push -q; sleep 2", GIT_COMMITTER_DATE=ahead)
    save_draft(cluster, "unfinished", {"app/unfinished": "not ready\n"}, cluster.new_token("ada"))
    shell(cluster, "git clone -q $APP bob; cd bob; git pull -q --ff-only origin refs/drafts/d1; save bobs 1; sleep 2")
    cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)
    if not CONTROL:
        shutil.rmtree(cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    cluster.land({"app/later": "1\n"})
    url = cluster.cli("git-url", "app", "--with-token")[1].decode().strip()
    shell(cluster, "cd bob; git remote set-url origin $APP; git pull -q --rebase; test -f later", APP=url)
    shell(cluster, "cd bob; git push", must=False)
    expect(
        "unfinished" not in shell(cluster, "cd bob; git fetch -q; git ls-tree origin/main")[1],
        "Bob's push landed Ada's open draft",
    )
    return "the draft did not land"


case(main)
