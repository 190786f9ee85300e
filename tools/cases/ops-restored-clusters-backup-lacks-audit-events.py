#!/usr/bin/env python3
"""P356: "A backup with an admin token keeps the audit stream." P355: "no event is ever deleted."

A cluster is restored, lands a change, and continues the backup with an admin token. After a second restore, the audit
stream must begin with all the events that the first restored cluster had. With CONTROL=1 it backs up to a new place."""

from access_lib import *


def events(cluster):
    return cluster.cli("audit", "--json")[1].splitlines()


def restore(tmp, cluster, backup, name):
    cluster.cli("down", "--dir", cluster.dir)
    time.sleep(1.5)  # Events have their time in whole seconds.
    cluster.cli("restore", backup, "--dir", tmp / name)
    return small(tmp, name)


def main(tmp):
    cluster, backup = small(tmp), tmp / "backup"
    cluster.land({"a": "1"})
    cluster.cli("backup", backup)
    cluster = restore(tmp, cluster, backup, "second")
    cluster.land({"b": "2"})
    before, backup = events(cluster), tmp / "other" if CONTROL else backup
    cluster.cli("backup", backup)
    after = events(restore(tmp, cluster, backup, "third"))
    lost = [number for number, event in enumerate(before, 1) if event not in after]
    expect(not lost, f"`backup` succeeded, but the restored audit stream lacks the events {lost} of {len(before)}")
    return f"all {len(before)} events are restored"


case(main)
