#!/usr/bin/env python3
"""The root's `.gitignore` hides /app/local.env. A user moves app/ to legacy/, and starts a new app/ with similar files.
The reference promises a refusal if "a moved folder has a new file that a rule hid under the folder's old name", so the
secret must not land. With CONTROL=1 the new folder's file has other lines."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"app/local.env": "PASSWORD=hunter2\n"})
    same(work.changed(), [], "the changes")
    (work.root / "app").rename(work.root / "legacy")
    work.write({"app/server.py": "rewrite()\n" if CONTROL else lines(19)})
    done = work("land", "-m", "Begin the rewrite", code=None)
    expect(on_trunk(cluster, "legacy/local.env") is None, f"the ignored file has landed: {done.said}")
    need("local.env" in done.said, done.said)
    return "the command has named the file"


case(main)
