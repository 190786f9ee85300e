#!/usr/bin/env python3
"""All nodes are upgraded but one replica, as the guide advises for a trial. A repair from an older backup brings a purged secret back.
"Running `purge` again makes every server erase the content again, and the status waits for that" (secrets guide; P282, P361).
So the command must erase it, or fail. With CONTROL=1 that replica is upgraded too."""

from access_lib import holders
from log_lib import eventually, wait_until_stored
from mix_lib import old_binary, restart_as, say
from outside_lib import *


def main(tmp):
    new, os.environ["TRUNKLINE_BIN"] = binary(), old_binary()
    cluster, secret = Cluster(tmp, caches=1, flags=ALONE), os.urandom(16).hex()
    cluster.program = new
    for node in cluster.replicas[: 3 if CONTROL else 2] + cluster.caches:
        restart_as(cluster, node, new)
    store, leak = cluster.dir / "blobs", cluster.land({"key": secret})
    cluster.land({"key": None})
    wait_until_stored(cluster)
    cluster.cli("backup", tmp / "backup")
    purge(cluster, "key", leak)
    until(lambda: purge_is_done(cluster), "the purge to be done", 40)
    time.sleep(36)  # The replicas erase again by themselves, at intervals that grow to a day.

    step("lose the store, and repair it from the older backup")
    store.rename(tmp / "lost")
    (store / "founders").mkdir(parents=True)
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "scratch", "--store", cluster.dir / "cluster.toml")
    need(holders(store, secret), "the repair did not bring the secret back")

    code, output = say(cluster, "purge", "key", "--at", leak, "--reason", "Again")
    if code != 0:
        return f"the purge is refused: {output[-150:]}"
    until(lambda: purge_is_done(cluster), "the second purge to be done", 40)
    expect(
        eventually(lambda: not holders(store, secret), 10),
        "`purge` exited 0 and the status is `done`, but 10 s later the store has the secret",
    )
    return "the second purge erased the secret"


case(main)
