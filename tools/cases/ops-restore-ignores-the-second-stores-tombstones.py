#!/usr/bin/env python3
"""A cluster has two blob stores. A secret is purged after the last backup. Then the replicas and the first store are lost. The operator restores
into a new first store, and keeps the second, which has the tombstone. "Neither a restore nor a loss of data undoes" a purge (P281).
`cluster bootstrap` may ask for another restore, but that must help. With CONTROL=1 a backup runs after the purge."""

from ops_lib import *


def main(tmp):
    old = Site(tmp, stores=("store", "second"))
    seq = old.land({"key.env": "A-LEAKED-KEY", "file": "text"})
    deletion = {"change_id": "delete", "base": seq, "message": "Delete", "changes": [{"path": "key.env", "delete": True}]}
    same(old.http(old.leader(), "/v1/land", deletion).status, 200, "the deletion")
    old.ok("backup", tmp / "backup")
    old.ok("purge", "key.env", "--at", seq, "--reason", "A leak")
    until(lambda: old.ok("purge", "status").splitlines()[0].endswith("done"), "the purge to be done", 30)
    if os.environ.get("CONTROL"):
        old.ok("backup", tmp / "backup")
    for node in old.replicas:
        old.lose(node)
    shutil.rmtree(old.root / "store")

    for attempt in range(3):
        new = Site(tmp, stores=(tmp / "new-store", old.root / "second"), name=f"new-{attempt}", start=False)
        new.ok("restore", tmp / "backup", "--dir", new.admin, "--store", new.description)
        try:
            new.set_up()
            break
        except Stuck as refusal:
            need("bootstrap" in str(refusal), str(refusal))
            expect(attempt < 2, f"after three restores, each into a new folder, still: {refusal}")
    got = [new.http(new.leader(), f"/v1/file/{seq}/{path}").status for path in ("file", "key.env")]
    expect(
        got == [200, 410],
        f"the restored cluster answers {got[0]} for a file, and {got[1]} for the purged secret, whose tombstone is in its second store",
    )
    return "the restored cluster runs, and refuses the secret"


case(main)
