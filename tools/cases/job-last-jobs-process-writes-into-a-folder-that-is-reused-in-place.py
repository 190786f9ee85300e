#!/usr/bin/env python3
"""P202: No job can change another job's files, even through a process that it left behind or a folder that is recycled.

A job leaves a process behind whose current folder is the checkout. The next job runs `checkout . --reuse` in that folder, and
the process then writes a file by a relative path. With CONTROL=1 the next job runs the command from outside the folder."""

import os
import subprocess
from pathlib import Path

from harness import case, expect
from wc_lib import Copy, small_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def main(tmp: Path) -> str:
    cluster = small_cluster(tmp)
    cluster.land({"file": "landed\n"})
    work = Copy(cluster, "work")
    leftover = subprocess.Popen(["sh", "-c", "read go; echo stale > file"], cwd=work.root, stdin=subprocess.PIPE)
    if work("checkout", work.root, "--reuse", "--method", "plain", cwd=tmp if CONTROL else work.root, code=None).code:
        return "the reuse is refused"
    leftover.communicate(b"go\n")
    expect(work.read("file") == "landed\n", "a process of the last job has changed a file of the next job")
    return "the next job's file is unchanged"


case(main)
