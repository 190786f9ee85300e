#!/usr/bin/env python3
"""A runner's folder for jobs is a symlink to another disk. A job leaves a process with the checkout's path as an argument, and
the next job gives `checkout --reuse` that very path. "The command is refused while a process of the last job has ... an
absolute path in DIR as an argument." With CONTROL=1 the path has no symlink."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"version": "1\n"})
    (tmp / "disk").mkdir(), (tmp / "jobs").symlink_to("disk")
    work = Copy(cluster, "disk/work" if CONTROL else "jobs/work")
    leftover = subprocess.Popen(["sh", "-c", 'read go && echo stale > "$0/output"', work.root], stdin=subprocess.PIPE, cwd=tmp)
    time.sleep(0.1)  # The kernel counts the start of a process in ticks.
    done = work("checkout", work.root, "--reuse", "--method", "plain", cwd=tmp, code=None)
    if done.code:
        need(str(leftover.pid) in done.said, done.said)
        return "the checkout was refused"
    leftover.communicate(b"go\n")
    work.write({"version": "2\n"})
    work("land", "-m", "Raise the version")
    expect(on_trunk(cluster, "output") is None, "the next job has landed a file that the last job's process wrote")
    return "only the next job's change has landed"


case(main)
