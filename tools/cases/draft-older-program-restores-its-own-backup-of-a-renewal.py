#!/usr/bin/env python3
"""A draft is renewed in a later week. The program of commit a0f6f1e backs the upgraded cluster up, and restores that backup.
One of the two commands must fail, or that program must be able to run the restored cluster."""
from draft_lib import *


def main(tmp):
    older = os.environ.get("TRUNKLINE_A0F6F1E_BIN", "")
    need(os.access(older, os.X_OK), "set TRUNKLINE_A0F6F1E_BIN to a program that was built from commit a0f6f1e")
    cluster = Cluster(tmp, replicas=1, caches=1)
    set_limits(cluster, week_s=3)
    ada = Person(cluster, "ada")

    def is_renewed():
        ada.save("work", {"a": "kept\n"})
        return any(it["kind"] == "renewed" for it in ada.draft("work")["events"])

    until(is_renewed, "a renewal", 60)
    if run(older, "backup", tmp / "backup", code=None, env=cluster.env)[0] != 0:
        return "the backup failed"
    cluster.cli("down", "--dir", cluster.dir)
    shutil.rmtree(cluster.dir)
    if run(older, "restore", tmp / "backup", "--dir", cluster.dir, code=None, env=cluster.env)[0] != 0:
        return "the restore failed"
    code = run(older, "up", "--dir", cluster.dir, code=None, env=cluster.env)[0]
    run(older, "down", "--dir", cluster.dir, code=None, env=cluster.env)
    expect(code == 0, "the restore exited 0, and the restored replica does not start")
    return "the restored cluster started"


case(main)
