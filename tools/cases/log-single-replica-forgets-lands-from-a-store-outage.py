"""P43: a replica that restarts on an outdated disk loses no acknowledged land unnoticed, even if it is the only one.
First it checks what holds: the replica notices a copy from before its last start. The bug needs a copy of the running
replica's disk, and a blob store that is down from then until the replica dies."""
from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp, replicas=1)
    only = cluster.replicas[0]
    land = lambda: (reply := try_land(cluster, only, {os.urandom(4).hex(): "x"})).status == 200 and json.loads(reply.body)["seq"]
    copy_to = lambda name: run("cp", "-a", only["data_dir"], tmp / name)

    def start_on(name):
        cluster.wipe(only), shutil.copytree(tmp / name, only["data_dir"], dirs_exist_ok=True), start(cluster, only)

    step("a copy from before a start")
    until(land, "a land")
    cluster.signal(only, signal.SIGTERM), copy_to("stopped"), start(cluster, only)
    before = until(land, "a land")
    cluster.signal(only, signal.SIGKILL), copy_to("newest"), start_on("stopped")
    after = eventually(land, 5)
    expect(not after, f"after land {before}, a copy from before the last start acknowledged another land as {after}")
    cluster.signal(only, signal.SIGKILL), start_on("newest")
    until(land, "a land on the newest disk")

    step("a copy from during an outage of the blob store")
    wait_until_stored(cluster)
    store, away = cluster.dir / "blobs", tmp / "unmounted"
    if not os.environ.get("CONTROL"):
        store.rename(away)
    os.kill(only["pid"], signal.SIGSTOP), copy_to("running"), os.kill(only["pid"], signal.SIGCONT)
    before = until(land, "a land")
    time.sleep(3)
    cluster.signal(only, signal.SIGKILL)
    if away.exists():
        away.rename(store)
    start_on("running")
    after = eventually(land, 10)
    expect(not after or after > before, f"after land {before}, the replica acknowledged another land as {after}")
    return "no number was used twice"


case(main)
