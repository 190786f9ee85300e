"""P43: one of three replicas dies and is removed, and the cluster grows to five. The two oldest restart on disks from before that,
the removed machine boots with its own disk, and the three newest do not answer. No acknowledged number may be used again.
The bug needs the old settings too, and a blob store that is down while the three compare their disks."""
from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": "1"})
    cluster.cli("down", "--dir", cluster.dir)
    for node in cluster.replicas:
        shutil.copytree(cluster.dir / node["name"], cluster.dir / f"older-{node['name']}")
    cluster.up(), cluster.settled()
    removed = cluster.replicas[2]
    cluster.signal(removed, signal.SIGKILL)
    for name in "replica-4", "replica-5", "replica-6":
        cluster.cli("cluster", "add-replica", name, "--dir", cluster.dir)
    cluster.cli("cluster", "remove-replica", removed["name"], "--dir", cluster.dir)
    cluster.size = (5, 0)
    cluster.up(), cluster.settled()
    oldest, newest = cluster.replicas[:2], cluster.replicas[2:]
    land = lambda: (reply := try_land(cluster, oldest[0], {os.urandom(4).hex(): "x"})).status == 200 and json.loads(reply.body)["seq"]
    before = until(land, "a land on five replicas")

    step("the older disks and the removed machine")
    for node in oldest:
        cluster.signal(node, signal.SIGKILL)
    for node in newest:
        cluster.signal(node, signal.SIGSTOP)
    # A replica does not start without the blob store's folder, so each is paused until the folder has gone.
    for node in *oldest, removed:
        node["command"][-1] = str(cluster.dir / f"older-{node['name']}/node.toml")
        start(cluster, node)
        until(lambda: cluster.http(node, "/healthz", timeout=1).status, "the replica to start")
        cluster.signal(node, signal.SIGSTOP)
    if not os.environ.get("CONTROL"):
        (cluster.dir / "blobs").rename(tmp / "unmounted")
    for node in *oldest, removed:
        cluster.signal(node, signal.SIGCONT)
    after = eventually(land, 20)
    expect(not after or after > before, f"after land {before}, two older disks and a removed machine acknowledged another land as {after}")
    return "no number was used twice"


case(main)
