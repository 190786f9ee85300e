#!/usr/bin/env python3
"""A cluster is restored from a backup that is older than a mount's base. `pull --reattach` must carry its commit over."""

from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "old\n"})
    cluster.cli("backup", tmp / "safe")
    cluster.land({"b": "lost\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"mine": "a day of work\n"})
    work("commit", "-m", "Mine")
    cluster.cli("daemon", "stop")
    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    cluster.cli("restore", tmp / "safe", "--dir", cluster.dir)
    cluster.up()
    pull = work("pull", "--reattach", code=None)
    expect(pull.code == 0, f"`pull --reattach` exited {pull.code}: {pull.said[:150]}")
    work("land")
    same(on_trunk(cluster, "mine"), "a day of work\n", "the landed file")
    return "the commit has landed on the restored trunk"


case(main)
