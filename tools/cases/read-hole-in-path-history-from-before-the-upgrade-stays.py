#!/usr/bin/env python3
"""Under release 0.2.0, an operator copies an older copy of a stopped replica's data folder over it, which leaves a hole in its path history.
After the upgrade, the log of a file must list exactly the lands that touched it. With CONTROL=1 the folder is emptied first."""

from core_lib import *
from mix_lib import old_binary, restart_as

LANDS = 170  # Enough for the database of derived data to begin its second journal.


def main(tmp):
    current, os.environ["TRUNKLINE_BIN"] = binary(), old_binary()
    cluster = small_cluster(tmp, flags=NO_SEARCH)
    leader, replica, _ = cluster.settled()
    data = Path(replica["data_dir"])

    def land(seq):
        changes = [{"path": f"{n}/a/b/c/d/e/f", "text": f"version {seq}\n"} for n in range(1100)]
        same(send_land(cluster, leader, str(seq), seq - 1, changes), (200, {"seq": seq}), "a land")

    def restart(meanwhile):
        time.sleep(1)
        cluster.signal(replica, signal.SIGTERM)
        meanwhile()
        start(cluster, replica)
        until(lambda: status(cluster, replica).get("ready"), "the replica to be ready", 40)

    def put_back():
        if CONTROL:
            cluster.wipe(replica)
        run("cp", "-a", f"{tmp}/old/.", data)

    def listed(seq):
        return len(json.loads(cluster.get(replica, f"/v1/log/{seq}/0/a/b/c/d/e/f?limit=1000"))["lands"])

    for seq in range(1, LANDS + 1):
        land(seq)
        if seq == 20:
            restart(lambda: run("cp", "-a", data, tmp / "old"))
    same(listed(LANDS), LANDS, "the log before the copy")
    restart(put_back)
    land(LANDS + 1)
    need(CONTROL or listed(LANDS + 1) <= LANDS, "the old release has left no hole")
    restart_as(cluster, replica, current)
    count = listed(LANDS + 1)
    expect(count == LANDS + 1, f"after its upgrade, {replica['name']} lists {count} of the {LANDS + 1} lands that wrote the file")
    return "the log is whole"


case(main)
