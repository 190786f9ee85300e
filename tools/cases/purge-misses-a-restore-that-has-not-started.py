#!/usr/bin/env python3
"""A purge takes nothing from a cluster that was restored into the same blob store, and starts later."""

from harness import Cluster, case, expect, until


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"key": "secret\n"})
    cluster.land({"key": None})
    cluster.cli("backup", tmp / "backup")
    (store := tmp / "store.toml").write_text(f'[store]\nfolder = "{cluster.dir}/blobs"\n')
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "second", "--store", store)
    cluster.cli("purge", "key", "--at", "1", "--reason", "A leak")
    until(lambda: cluster.json("purge", "status")["purges"][0]["done"], "the purge")
    second = Cluster(tmp, "second", replicas=1, caches=1, flags=("--store", store))
    expect(second.cli("verify", code=None)[0] == 0, "the restored cluster lacks a content")
    return "the restored cluster is whole"


case(main)
