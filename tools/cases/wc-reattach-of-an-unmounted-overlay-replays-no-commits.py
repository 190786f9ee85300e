#!/usr/bin/env python3
"""A cluster is restored from a backup that is older than an unmounted overlay's base. Its commit must be carried over."""

from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "old\n"})
    cluster.cli("backup", tmp / "safe")
    cluster.land({"b": "lost\n"})
    work = Copy(cluster, "work", "overlay")
    work.write({"mine": "a day of work\n"})
    work("commit", "-m", "Mine")
    run("umount", work.root)
    cluster.cli("daemon", "stop")
    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    cluster.cli("restore", tmp / "safe", "--dir", cluster.dir)
    cluster.up()
    work("pull", "--reattach", code=None)
    cluster.cli("checkout", "--resume", work.root, code=None)
    pull = work("pull", "--reattach", code=None)
    expect(pull.code == 0, f"`pull --reattach` exited {pull.code}: {pull.said[:150]}")
    work("land")
    same(on_trunk(cluster, "mine"), "a day of work\n", "the landed file")
    return "the commit has landed on the restored trunk"


case(main)
