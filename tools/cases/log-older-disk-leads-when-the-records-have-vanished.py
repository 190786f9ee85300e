"""P43: a cluster grows from one replica to three. The first restarts on its disk from before that, while the others do not answer
and the blob store lists nothing under `positions/`. It must not give an acknowledged number to another land."""
from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp, replicas=1)
    cluster.land({"a": "1"})
    cluster.cli("down", "--dir", cluster.dir)
    shutil.copytree(cluster.replicas[0]["data_dir"], tmp / "copy")
    cluster.up()
    for name in "replica-2", "replica-3":
        cluster.cli("cluster", "add-replica", name, "--dir", cluster.dir)
    cluster.size = (3, 0)
    cluster.up()
    cluster.settled()
    first, *others = cluster.replicas
    land = lambda: (reply := try_land(cluster, first, {os.urandom(4).hex(): "x"})).status == 200 and json.loads(reply.body)["seq"]
    before = until(land, "a land on three replicas")

    for node in others:
        cluster.signal(node, signal.SIGSTOP)
    cluster.signal(first, signal.SIGKILL)
    cluster.wipe(first), shutil.copytree(tmp / "copy", first["data_dir"], dirs_exist_ok=True)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(cluster.dir / "blobs/positions")
    start(cluster, first)
    after = eventually(land, 20)
    expect(not after or after > before, f"after land {before}, the first replica alone acknowledged another land as {after}")
    return "no number was used twice"


case(main)
