#!/usr/bin/env python3
"""In a mount, a file that was never read is deleted, and another is added. While the cluster is silent, `status` and `commit` must not
wait for it."""

from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"unread/file": lines(20), "kept": "text\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"unread/file": None, "added": "other text\n"})
    same(work.changed(), ["added", "unread/file"], "the changes")
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGSTOP)
    seconds = {}
    for command in [("status",), ("commit", "-m", "Offline")]:
        start = time.monotonic()
        work(*command)
        seconds[command[0]] = round(time.monotonic() - start)
    expect(max(seconds.values()) < 4, f"the commands took these seconds: {seconds}")
    return "neither command waited"


case(main)
