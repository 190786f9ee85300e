#!/usr/bin/env python3
"""An overlay checkout has a file that is later replaced and purged. After a reboot, `checkout --resume` is killed just after its mount, and is run again.
Nobody has deleted the file, so `status` must show no change. With CONTROL=1 nothing is killed. The case needs root and strace."""

from tiers_lib import *
from work_lib import at_call


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    leaked = cluster.land({"settings.py": "key = 'hunter2'\n", "main.py": "pass\n"})
    folders = [tmp / f"work{n}" for n in range(1 if CONTROL else 4)]
    for folder in folders:
        cluster.cli("checkout", folder, "--at", str(leaked), "--method", "overlay")
    cluster.land({"settings.py": "key = None\n"})
    cluster.cli("purge", "settings.py", "--at", str(leaked), "--reason", "A leaked key")
    until(lambda: b"done" in command(cluster, "purge", "status")[1], "the purge", 60)
    run("umount", *folders)
    cluster.cli("daemon", "stop")
    cluster.cli("checkout", tmp / "other", "--method", "overlay")  # Starts the node cache, so that it is not traced.
    for count, folder in enumerate(folders, 1):
        before = () if CONTROL else at_call("rename,renameat,renameat2", count)
        run(*before, cluster.program, "checkout", folder, "--resume", code=None, cwd=tmp, env=cluster.env)
        command(cluster, "checkout", folder, "--resume")
        need(not (folder / "settings.py").exists(), "the purged file is still there")
        changes = cluster.json("status", cwd=folder)["changes"]
        expect(not changes, f"after a resume that was killed at its rename number {count}, `status` shows {changes}")
    return "`status` shows no change"


case(main)
