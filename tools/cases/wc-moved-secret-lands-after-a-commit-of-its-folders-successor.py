#!/usr/bin/env python3
"""A user moves a folder with an ignored secret, makes the folder again with the same names, commits that folder, and lands
the rest. `land -m` refuses if "a moved folder has a new file that a rule hid under the folder's old name". With CONTROL=1
there is no separate commit."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"app/local.env": "secret\n"})
    (work.root / "app").rename(work.root / "legacy")
    work.write({"app/server.py": "rewritten\n"})
    if not CONTROL:
        work("commit", "-m", "Rewrite the server", "app")
    landed = work("land", "-m", "Keep the old server", code=None)
    expect(on_trunk(cluster, "legacy/local.env") is None, f"the secret is on the trunk: {landed.said}")
    return "the secret has not landed"


case(main)
