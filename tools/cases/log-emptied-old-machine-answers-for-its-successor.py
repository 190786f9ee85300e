#!/usr/bin/env python3
"""A replica is moved to a new machine, and the other replicas' settings still name the old one. The successor and one other
replica acknowledge a land. The successor goes down, that other replica restarts on an older disk, and the old machine boots
with an empty disk. The land's number must not be given to another land."""
from log_lib import *

def main(tmp):
    cluster = small_cluster(tmp)
    name = cluster.settled()[-1]["name"]
    named = lambda: next(node for node in cluster.replicas if node["name"] == name)
    cluster.land({"a": "1"})
    cluster.signal(named(), signal.SIGKILL)
    shutil.copytree(cluster.dir / name, cluster.dir / "old-machine")
    old = dict(named(), command=[*named()["command"][:-1], str(cluster.dir / "old-machine" / "node.toml")],
               data_dir=cluster.dir / "old-machine" / "data")
    files = [cluster.dir / node["name"] / "node.toml" for node in cluster.replicas if node is not named()]
    settings = {file: file.read_text() for file in files}
    cluster.cli("cluster", "replace-replica", name, "--host", "127.0.0.2", "--dir", cluster.dir)
    cluster.up(), cluster.settled()
    for file, text in settings.items():
        file.write_text(text)
    forgetful, lagging = (node for node in cluster.replicas if node is not named())
    land = lambda: (reply := try_land(cluster, forgetful, {os.urandom(4).hex(): "x"})).status == 200 and json.loads(reply.body)["seq"]

    step("a land that only the successor keeps")
    cluster.signal(forgetful, signal.SIGTERM), shutil.copytree(forgetful["data_dir"], tmp / "copy"), start(cluster, forgetful)
    cluster.settled()
    until(land, "a land on three replicas")
    cluster.signal(lagging, signal.SIGKILL)
    before = until(land, "a land on two replicas")
    cluster.signal(named(), signal.SIGKILL), cluster.signal(forgetful, signal.SIGKILL)
    cluster.wipe(forgetful), shutil.copytree(tmp / "copy", forgetful["data_dir"], dirs_exist_ok=True)

    step("the old machine boots")
    if not os.environ.get("CONTROL"):
        cluster.wipe(old)
    for node in old, forgetful, lagging:
        start(cluster, node)
    after = eventually(land, 20)
    expect(not after or after > before, f"after land {before}, which the successor holds, another land was acknowledged as {after}")
    return "no number was used twice"

case(main)
