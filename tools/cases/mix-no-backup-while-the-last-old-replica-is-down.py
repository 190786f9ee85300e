#!/usr/bin/env python3
"""Two of three replicas are upgraded, and the third is down. The old or the new program must still make a backup.
With CONTROL=1 the third is up."""

from mix_lib import *


def main(tmp):
    new, cluster = binary(), old_cluster(tmp)
    cluster.land({"file": "text"})
    for node in cluster.replicas[:2]:
        restart_as(cluster, node, new)
    if not os.environ.get("CONTROL"):
        cluster.signal(cluster.replicas[2], signal.SIGTERM)
    replicas = ",".join(node["url"] for node in cluster.replicas)
    runs = [say(cluster, "backup", "safe", program=it, TRUNKLINE_URL=replicas) for it in (cluster.program, new)]
    expect(any(code == 0 for code, _ in runs), f"both programs are refused: {runs}")
    return "the promise holds"


case(main)
