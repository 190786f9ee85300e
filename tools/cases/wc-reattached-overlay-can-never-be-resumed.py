#!/usr/bin/env python3
"""An overlay checkout was made at a land that a restore loses. `pull --reattach` works, and the user commits more work. Later the machine reboots.
`checkout --resume`, with the documented `pull --reattach` if need be, must bring the checkout back with its commits (P401, P157, P93).
Needs root. CONTROL=1 makes the checkout before the lost land, and pulls that land."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20)})
    cluster.cli("backup", tmp / "backup")
    work = CONTROL and Copy(cluster, "work", "overlay", "app")
    cluster.land({"docs/readme": "unrelated\n"})
    work = work or Copy(cluster, "work", "overlay", "app")
    work("pull")

    work.cluster = cluster = restored(cluster, tmp / "backup")
    work("pull", "--reattach")
    cluster.land({"docs/outage": "We are back.\n"})
    work("pull")
    work.write({"app/main.py": lines(20, l3="new work")})
    work("commit", "-m", "New work")
    run("umount", work.root)

    resume = lambda: work("checkout", work.root, "--resume", code=None, cwd=tmp)
    if resume().code:
        attached, again = work("pull", "--reattach", code=None), resume()
        expect(again.code == 0, f"`pull --reattach` says {attached.said!r}, and `--resume` exits {again.code}: {again.said!r}")
    need("New work" in work("status").said, "the commit is not listed")
    return "the checkout came back with its commit"


case(main)
