#!/usr/bin/env python3
"""app/.gitattributes has `*.lock -merge`. A user moves app/ to src/, edits the lock file, and pulls a colleague's edit
of it. "A file under `-merge` ... is not merged: if both sides have changed it, it conflicts."
With CONTROL=1 the user commits before the pull."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/.gitattributes": "*.lock -merge\n", "app/deps.lock": lines(30)})
    work = Copy(cluster, "work")
    cluster.land({"app/deps.lock": lines(30, l2="theirs")})
    (work.root / "app").rename(work.root / "src")
    work.write({"src/deps.lock": lines(30, l25="ours")})
    if CONTROL:
        work("commit", "-m", "Move the folder")
    done = work("pull", code=None)
    expect("theirs" not in work.read("src/deps.lock"), f"the file was merged line by line: {done.said}")
    same(done.code, 3, "the exit code")
    return "the file conflicts"


case(main)
