#!/usr/bin/env python3
"""While `verify --backup` reads a backup, an administrator purges a file, and the timer's next `backup` erases it there.
`verify` passes on a sound backup (P58), also after a purge (P283, P368). With CONTROL=1 the purge and the backup come first."""

from outside_lib import *


def main(tmp):
    cluster, bucket = small(tmp), Bucket()
    place, slow_endpoint = bucket.describe(tmp / "backup.toml"), Bucket(bucket.objects)
    leak = cluster.land({"key.env": "A-LEAKED-KEY"})
    cluster.land({"key.env": None})
    cluster.cli("backup", place)
    lock, due = threading.Lock(), [1]

    def erase():
        with lock:
            if due and due.pop():
                purge(cluster, "key.env", leak)
                cluster.cli("backup", place)

    if CONTROL:
        erase()
    # A real check takes hours. This one is slow only with its first object.
    slow_endpoint.refuse = lambda request: re.fullmatch(r"../[0-9a-f]{64}", request.key) and erase()
    code, output = said(cluster, "verify", "--backup", slow_endpoint.describe(tmp / "slow.toml"))
    need(not due, "the check read no object")
    cluster.cli("verify", "--backup", place)
    expect(code in (0, 75), f"the backup is sound, but `verify` exited {code}: {output[-220:]!r}")
    return "no damage is reported"


case(main)
