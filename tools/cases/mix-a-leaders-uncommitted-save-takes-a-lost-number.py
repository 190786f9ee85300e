#!/usr/bin/env python3
"""A leader is cut off while it holds saves that no other replica has. The others give the next number to other files,
and are then lost. After `cluster accept-data-loss` on the old leader, that number must not name the files of its saves."""
import itertools
from mix_lib import *


def files_under_a_lost_number(tmp, name):
    """Whether a save is in flight at the right moment is a race."""
    cluster = Cluster(tmp, name, caches=1, flags=("--git-gateways", "0"))
    cluster.land({"a": "1", "b": "2"})
    ada, ids, is_cut_off = Person(cluster, "ada"), itertools.count(), threading.Event()
    ada.save("first", {"c": "1"})
    leader, *others = cluster.settled()
    deleting = lambda path: {"base": 1, "message": "A change", "changes": changes({path: None})}

    def keep_saving():
        while not is_cut_off.is_set():
            ada.send("PUT", f"/v1/draft/x{next(ids)}", deleting("a"), timeout=1, node=leader)

    for _ in range(32):
        threading.Thread(target=keep_saving, daemon=True).start()
    time.sleep(2)
    for node in others:
        os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(0.3)
    is_cut_off.set()
    cluster.signal(leader, signal.SIGKILL)
    for node in others:
        cluster.signal(node, signal.SIGCONT)
    seen = ada.must("PUT", "/v1/draft/fix", deleting("b"), node=others[0])["version"]
    for node in others:
        cluster.signal(node, signal.SIGKILL)
    start(cluster, leader)
    override = ("cluster", "accept-data-loss", "--yes", "--url", leader["url"])
    until(lambda: cluster.cli(*override, code=None)[0] == 0, "the override", 30)
    return seen if ada.ask("GET", f"/v1/file/{seen}/b", node=leader)[0] == 200 else None


def main(tmp):
    for attempt in range(3):
        seen = files_under_a_lost_number(tmp, f"cluster-{attempt}")
        expect(not seen, f"{seen} deleted the file b before the loss, and now names a version that keeps it")
    return "no lost number named other files"

case(main)
