#!/usr/bin/env python3
"""A command of 0.2.0 moves a replica to a new machine. Later the old machine boots with an empty disk. It must not take the vote
of its running successor. With CONTROL=1 the current command moves the replica."""

from log_lib import *


def main(tmp):
    older = os.environ.get("TRUNKLINE_OLD_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_OLD_BIN to what scripts/build-oldest-supported prints")
    cluster = small_cluster(tmp)
    victim, folder = cluster.settled()[-1], cluster.dir / "old-machine"
    cluster.signal(victim, signal.SIGKILL)
    shutil.copytree(cluster.dir / victim["name"], folder, ignore=shutil.ignore_patterns("data"))
    old = dict(victim, command=[*victim["command"][:-1], str(folder / "node.toml")])
    program = binary() if os.environ.get("CONTROL") else older
    run(program, "cluster", "replace-replica", victim["name"], "--host", "127.0.0.2", "--dir", cluster.dir, env=cluster.env)
    cluster.cli("down", "--dir", cluster.dir)
    cluster.up(), cluster.settled()

    start(cluster, old)
    until(lambda: status(cluster, old), "the old machine to answer")
    expect(not eventually(lambda: status(cluster, old).get("ready"), 8), "the old machine has taken its successor's vote")
    return "the successor keeps its vote"


case(main)
