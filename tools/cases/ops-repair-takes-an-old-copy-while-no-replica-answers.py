#!/usr/bin/env python3
"""An older copy lies where the blob store was, and the cluster is stopped. A repair must not succeed on that copy.
With CONTROL=1 the cluster runs."""

from access_lib import *
from log_lib import metric, wait_until_stored


def main(tmp):
    cluster = small(tmp)
    set_limits(cluster, stored_keep_s=0)
    for name in "old", "new":
        cluster.land({name: name})
        wait_until_stored(cluster)
        until(lambda: metric(cluster, cluster.replicas[0], "trunkline_retained_bytes") == 0, "a seal", 60)
        shutil.copytree(cluster.dir / "blobs/founders", tmp / name / "founders")
    cluster.cli("backup", tmp / "backup")
    if not CONTROL:
        cluster.cli("down", "--dir", cluster.dir)
    (cluster.dir / "blobs").rename(tmp / "real")
    (tmp / "old").rename(cluster.dir / "blobs")
    code, _ = said(cluster, "restore", tmp / "backup", "--dir", tmp / "scratch", "--store", cluster.dir / "cluster.toml")
    expect(code != 0, "the repair of the older copy exited 0")
    return "the repair is refused"


case(main)
