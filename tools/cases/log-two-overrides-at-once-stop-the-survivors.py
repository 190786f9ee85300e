#!/usr/bin/env python3
"""Three replicas of five are lost, and two requests to accept the loss reach the two survivors at the same moment. If one of them
succeeds, the survivors must take lands again. This is a race, which shows in some runs on a busy machine."""
import threading
from log_lib import *

ACCEPT_DATA_LOSS = bytes([0x82, 5, 0x80])  # What the command sends. Two processes would seldom start close enough together.

def main(tmp):
    cluster = small_cluster(tmp, replicas=5)
    cluster.land({"a": "1"})
    time.sleep(3)  # The replicas write one more entry, and are then idle.
    survivors = cluster.settled()[-2:]
    for node in cluster.replicas:
        os.kill(node["pid"], signal.SIGKILL)
    until(lambda: not any(node["pid"] in family() for node in cluster.replicas), "the replicas to end")
    for node in survivors:
        shutil.copytree(node["data_dir"], tmp / node["name"])

    def override(node):
        together.wait()
        return cluster.http(node, "/rpc/admin", ACCEPT_DATA_LOSS).status
    def land(node):
        until(lambda: try_land(cluster, node, {node["name"]: "x"}, change_id=node["name"]).status == 200, "a land", 30)

    asked, deadline, tries = survivors[:1] if os.environ.get("CONTROL") else survivors, time.monotonic() + 80, 0
    while tries < 40 and time.monotonic() < deadline:
        tries += 1
        for node in survivors:
            cluster.wipe(node), shutil.copytree(tmp / node["name"], node["data_dir"], dirs_exist_ok=True), start(cluster, node)
        until(lambda: all(status(cluster, node) for node in survivors), "the survivors to answer")
        together = threading.Barrier(len(asked))
        need(200 in (answers := each(override, asked)), f"no override was accepted: {answers}")
        try:
            each(land, survivors)
        except Stuck:
            override_again = cluster.http(survivors[0], "/rpc/admin", ACCEPT_DATA_LOSS).status
            each(land, survivors)
            raise Bug(f"the requests got {answers}, and nothing landed until a third got {override_again}")
        for node in survivors:
            cluster.signal(node, signal.SIGKILL)
    return f"the survivors took lands in {tries} tries"

case(main, seconds=180)
