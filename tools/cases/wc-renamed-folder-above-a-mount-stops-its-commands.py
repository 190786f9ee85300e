#!/usr/bin/env python3
"""The folder above a mount is renamed. Commands in the mount must go on working."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"file": "old\n"})
    (tmp / "before").mkdir()
    Copy(cluster, "before/work", "mount").write({"file": "new\n"})
    (tmp / "before").rename(tmp / "after")
    status = Copy(cluster, "after/work", None)("status", code=None)
    expect(status.code == 0, f"`status` exited {status.code}: {status.said[:150]}")
    return "`status` works"


case(main)
