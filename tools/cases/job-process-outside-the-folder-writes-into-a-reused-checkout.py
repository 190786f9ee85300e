#!/usr/bin/env python3
"""A job leaves a process behind that has nothing open in its checkout. The next job takes the folder with `checkout --reuse`, and the process then writes a file by its path.
Nothing of the last job may reach the next job's land. With CONTROL=1 the process is ended first."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"version": "1\n"})
    work = Copy(cluster, "work")
    leftover = subprocess.Popen(["sh", "-c", 'read go && echo stale > "$0/output"', work.root], stdin=subprocess.PIPE, cwd=tmp)
    if CONTROL:
        leftover.kill(), leftover.wait()
    done = work("checkout", work.root, "--reuse", "--method", "plain", cwd=tmp, code=None)
    need(done.code in (0, 1), done.said)
    if done.code:
        return f"the checkout was refused: {done.said:.200}"
    leftover.communicate(b"go\n")
    work.write({"version": "2\n"})
    work("land", "-m", "Raise the version")
    expect(on_trunk(cluster, "output") is None, "the next job has landed a file that the last job's process wrote")
    return "only the next job's change has landed"


case(main)
