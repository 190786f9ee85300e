#!/usr/bin/env python3
"""No process that has used a checkout in memory can change the files of a later job."""

import os

from harness import Cluster, case, expect, run, same, until
from job_lib import private_mounts


def main(tmp):
    private_mounts()
    cluster, view = Cluster(tmp, replicas=1, caches=1), tmp / "view"
    cluster.land({f"src/{number}": "right\n" for number in range(300)})
    same(cluster.json("checkout", "first", "--method", "memory")["method"], "memory", "the method")
    view.mkdir()
    run("mount", "--bind", tmp / "first/src", view)
    kept = os.open(view / "1", os.O_WRONLY)
    lent_at = view.stat().st_ctime_ns
    folder = os.open(view, os.O_PATH)
    run("umount", "--lazy", view)
    cluster.cli("release", "--force", "first")
    until(lambda: os.fstat(folder).st_ctime_ns != lent_at, "the node cache to take the files back")
    cluster.cli("checkout", "second", "--method", "memory")
    os.write(kept, b"wrong\n")
    expect((tmp / "second/src/1").read_text() == "right\n", "the write has reached the second job")
    return "the second job has its own files"


case(main)
