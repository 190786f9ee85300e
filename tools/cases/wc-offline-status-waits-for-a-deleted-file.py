#!/usr/bin/env python3
"""In a mount, a file that was never read is deleted, and another is added. While the cluster is silent, `status` must answer at once."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"unread/file": lines(20), "kept": "text\n"})
    work = Copy(cluster, "work", "mount")
    work.write({"unread/file": None, "added": "other text\n"})
    same(work.changed(), ["added", "unread/file"], "the changes")
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGSTOP)
    status = work.start("status")
    with contextlib.suppress(subprocess.TimeoutExpired):
        status.wait(8)
    expect(status.returncode == 0, "`status` had not succeeded after 8 s")
    return "`status` answered"


case(main)
