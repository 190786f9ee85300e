#!/usr/bin/env python3
"""No server keeps a content that `refuse_content` has refused."""

from harness import Cluster, case, expect, rng


def main(tmp):
    cluster, work = Cluster(tmp, replicas=1, caches=1), tmp / "work"
    cluster.land({"POLICY": "refuse_content = ['hunter2']"})
    cluster.cli("checkout", work, "--method", "plain")
    secret = rng.randbytes(3_000_000) + b"hunter2"
    (work / "key").write_bytes(secret)
    cluster.cli("draft", "save", "-m", "Refused", cwd=work, code=1)
    cluster.cli("down", "--dir", cluster.dir)
    holders = [path for path in cluster.dir.rglob("*") if path.is_file() and secret[-32:] in path.read_bytes()]
    expect(not holders, f"{len(holders)} files hold the refused content")
    return "the refused content is gone"


case(main)
