#!/usr/bin/env python3
"""A backup is restored into the blob store of a running cluster of 0.2.0, and the restored cluster claims that store.
A draft then expires in the old cluster. The restored one must keep its contents. With CONTROL=1 both clusters are new."""

from access_lib import *
from log_lib import metric
from servers_lib import old_cluster


def main(tmp):
    store = tmp / "store.toml"
    store.write_text(f'[store]\nfolder = "{tmp}/blobs"\n')
    first = (Cluster if CONTROL else old_cluster)(tmp, replicas=1, caches=1, flags=(*ALONE, "--store", store))
    version = Person(first, "ada").save("fix", {"a": "only in the draft"})
    first.cli("backup", tmp / "backup")
    run(binary(), "restore", tmp / "backup", "--dir", tmp / "second", "--store", store, env=first.env)
    second = small(tmp, "second")
    set_limits(first, week_s=1)
    until(lambda: metric(first, first.replicas[0], "trunkline_staging_week") >= 15, "the draft to expire", 90)
    second.cli("down", "--dir", second.dir), second.up()
    reply = second.http(second.replicas[0], f"/v1/file/{version}/a")
    need(reply.status, "the restored cluster does not answer")
    expect(reply.body == b"only in the draft", f"the restored cluster answers {reply.status} {reply.body[:200]!r}")
    return "the restored cluster has its draft"


case(main, 180)
