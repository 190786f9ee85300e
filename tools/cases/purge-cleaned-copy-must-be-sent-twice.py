#!/usr/bin/env python3
"""The cleaned copy of a large file that was deleted and purged is saved at the first attempt."""

from harness import Cluster, case, expect, rng, until


def main(tmp):
    cluster, work = Cluster(tmp, replicas=1, caches=1), tmp / "work"
    text = rng.randbytes(2_000_000).hex()
    cluster.land({"key": text + "secret"})
    cluster.land({"key": None})
    cluster.cli("purge", "key", "--at", "1", "--reason", "A leak")
    until(lambda: cluster.json("purge", "status")["purges"][0]["done"], "the purge")
    cluster.cli("checkout", work, "--method", "plain")
    (work / "key").write_text(text)
    code = cluster.cli("draft", "save", "-m", "Cleaned", cwd=work, code=None)[0]
    if code != 0:
        cluster.cli("draft", "save", cwd=work)
    expect(code == 0, "only the second save works")
    return "the first save works"


case(main)
