#!/usr/bin/env python3
"""Every byte that was on the disk when a command began can be brought back with `undo`, also if that command was refused."""

from harness import Cluster, case, expect


def main(tmp):
    cluster, work = Cluster(tmp, replicas=1, caches=1), tmp / "work"
    cluster.land({"file": "first\n"})
    cluster.cli("checkout", work, "--method", "plain")
    (work / "file").write_text("mine\n")
    cluster.land({"file": "theirs\n"})
    cluster.cli("pull", cwd=work, code=3)
    (notes := work / "notes").write_text("wanted\n")
    cluster.cli("commit", "-m", "Refused", cwd=work, code=3)
    notes.write_text("overwritten\n")
    found = []
    for operation in cluster.json("op", "log", cwd=work)["operations"]:
        cluster.cli("undo", "--to", str(operation["number"]), cwd=work)
        found.append(notes.exists() and notes.read_text())
    expect("wanted\n" in found, "no operation has the text that the refused commit saw")
    return "a refused commit takes a snapshot"


case(main)
