#!/usr/bin/env python3
"""The blob store's volume is lost for good. The guide says: "create the folder again with an empty subfolder `founders`. Then repair it"
with `restore` (P59). The operator does so on the machine's own disk, while one replica is down. Every replica must then use the folder.
Needs root. With CONTROL=1 the lost store was a plain folder."""

from job_lib import private_mounts
from log_lib import eventually, metric, small_cluster, start, wait_until_stored
from mix_lib import say
from outside_lib import *


def main(tmp):
    private_mounts()
    volume, file = tmp / "volume", tmp / "store.toml"
    volume.mkdir()
    if not CONTROL:
        run("mount", "-t", "tmpfs", "tmpfs", volume)
    file.write_text(f'[store]\nfolder = "{volume}/blobs"\n')
    cluster = small_cluster(tmp, flags=("--search-nodes", "0", "--store", file), stored_keep_s=1)
    cluster.land({"a": "one"})
    wait_until_stored(cluster)
    until(
        lambda: all(metric(cluster, it, "trunkline_retained_bytes") == 0 for it in cluster.replicas), "the content's release", 40
    )
    cluster.cli("backup", tmp / "backup")
    absent = cluster.replicas[2]
    cluster.signal(absent, signal.SIGTERM)
    (volume / "blobs").rename(tmp / "lost") if CONTROL else run("umount", "-l", volume)
    cluster.land({"b": "during the outage"})
    time.sleep(3)

    step("follow the guide")
    (volume / "blobs/founders").mkdir(parents=True)
    code, output = say(cluster, "restore", tmp / "backup", "--dir", tmp / "scratch", "--store", cluster.dir / "cluster.toml")
    expect(code == 0, f"the repair exits {code}: {output[-300:]!r}")
    until(lambda: any((volume / "blobs/founders").iterdir()), "a seal", 70)
    start(cluster, absent)
    cluster.settled()
    time.sleep(3)
    refusals = lambda: re.findall(r".*cannot read a blob store.*", say(cluster, "cluster", "status")[1])
    expect(eventually(lambda: not refusals(), 15), f"15 s after the repair: {refusals()}")
    return "every replica reads the repaired store"


case(main)
