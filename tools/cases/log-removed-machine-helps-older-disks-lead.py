"""P43: one of three replicas dies and is removed, and the cluster grows to five. The two oldest restart on disks from before that,
the removed machine boots with its own disk, and the three newest do not answer. No acknowledged number may be used again."""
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
        cluster.wipe(node), shutil.copytree(cluster.dir / f"older-{node['name']}/data", node["data_dir"], dirs_exist_ok=True)
    for node in newest:
        cluster.signal(node, signal.SIGSTOP)
    removed["command"][-1] = str(cluster.dir / f"older-{removed['name']}/node.toml")
    for node in oldest if os.environ.get("CONTROL") else [*oldest, removed]:
        start(cluster, node)
    after = eventually(land, 20)
    expect(not after or after > before, f"after land {before}, two older disks and a removed machine acknowledged another land as {after}")
    return "no number was used twice"


case(main)
