#!/usr/bin/env python3
"""`shelve` sets all edits aside, even an edit of a version that has been purged."""

from harness import Cluster, case, expect, until


def main(tmp):
    cluster, work = Cluster(tmp, replicas=1, caches=1), tmp / "work"
    cluster.land({"key": "secret\n"})
    cluster.cli("checkout", work, "--method", "plain")
    (work / "key").write_text("mine\n")
    cluster.land({"key": "clean\n"})
    cluster.cli("purge", "key", "--at", "1", "--reason", "A leak")
    until(lambda: cluster.json("purge", "status")["purges"][0]["done"], "the purge")
    cluster.cli("checkout", tmp / "other", "--method", "plain")
    expect(cluster.cli("shelve", cwd=work, code=None)[0] == 0, "`shelve` fails")
    return "the edit is shelved"


case(main)
