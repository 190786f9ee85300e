#!/usr/bin/env python3
"""A cluster is lost, and is restored into its old blob store. The restored cluster purges a secret. It is lost too before its first
backup, and the same restore is made again. The store holds the tombstone, and "neither a restore nor a loss of data undoes" a purge
(P281, which excepts only an empty store). Release 0.2.0 keeps the purge.
With OLD_JOB=1 the restored cluster has long been backed up, but by a job of 0.2.0. With CONTROL=1 the current job has backed it up."""

from mix_lib import old_binary, say
from outside_lib import *


def main(tmp):
    first, place, store = small(tmp), tmp / "backup", tmp / "store.toml"
    leak = first.land({"key": "hunter2"})
    first.land({"key": None})
    job = old_binary() if os.environ.get("OLD_JOB") else None
    same(say(first, "backup", place, program=job)[0], 0, "the backup")
    first.cli("down", "--dir", first.dir)
    store.write_text(f'[store]\nfolder = "{first.dir}/blobs"\n')

    def restored(name):
        first.cli("restore", place, "--dir", tmp / name, "--store", store)
        return small(tmp, name, "--store", store)

    second = restored("second")
    if CONTROL or job:
        second.land({"later": "work"})
        same(say(second, "backup", place, program=job)[0], 0, "the second backup")
    purge(second, "key", leak)
    same(second.ask(second.replicas[0], f"/v1/file/{leak}/key").status, 410, "the purged file")
    second.cli("down", "--dir", second.dir)
    need(list(first.dir.glob("blobs/revocations/*/purged-*")), "the store has no tombstone")

    third = restored("third")
    reply = third.ask(third.caches[0], f"/v1/file/{leak}/key")
    expect(
        reply.status == 410, f"the store has the tombstone, but the restored cluster answers {reply.status} {reply.body[:40]!r}"
    )
    return "the purge holds"


case(main)
