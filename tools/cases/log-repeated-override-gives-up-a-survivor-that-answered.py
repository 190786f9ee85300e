#!/usr/bin/env python3
"""Two of five replicas survive, and only one of them holds the newest lands. Both are up when the operator runs `accept-data-loss`.
Both then crash, and only the other one returns. The command must not report success without those lands."""
from log_lib import *


def main(tmp):
    cluster = small_cluster(tmp, replicas=5)
    cluster.land({"a": "0"})
    best, behind, *lost = cluster.settled()
    until(lambda: metric(cluster, behind, "trunkline_head") == 1, "the first land to spread")
    cluster.signal(behind, signal.SIGKILL)
    for n in range(5):
        until(lambda: try_land(cluster, best, {f"f{n}": "x"}, change_id=f"c{n}").status == 200, "a land")
    # The override waits for these silent replicas, which leaves time for the crash.
    for node in lost:
        cluster.signal(node, signal.SIGSTOP)
    cluster.signal(best, signal.SIGKILL)
    start(cluster, best), start(cluster, behind)
    until(lambda: status(cluster, best) and status(cluster, behind), "the survivors to start", 40)

    step("crash both survivors during the override")
    with ThreadPoolExecutor(1) as pool:
        command = pool.submit(cluster.cli, "cluster", "accept-data-loss", "--yes", "--url", behind["url"], code=None)
        time.sleep(2.5)
        need(not command.done(), "the override ended before the crash")
        cluster.signal(behind, signal.SIGKILL), cluster.signal(best, signal.SIGKILL)
        start(cluster, behind)
        if command.result()[0] != 0:
            return "the command failed"
    head = json.loads(cluster.get(behind, "/v1/head?min=0&fresh=true"))["seq"]
    expect(head == 6, f"the command reported success, but the head is {head} instead of 6")
    return "the lands are kept"


case(main)
