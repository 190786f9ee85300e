#!/usr/bin/env python3
"""The root's `.gitignore` hides /app/local.env. A user moves app/ to legacy/, starts a new app/ with a copy of the secret, and
gives the legacy one another port. The reference promises a refusal if "a moved folder has a new file that a rule hid under
the folder's old name", so the secret must not land. With CONTROL=1 the moved secret is not edited."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20)})
    work, secret = Copy(cluster, "work"), "PASSWORD=hunter2\n"
    work.write({"app/local.env": secret})
    (work.root / "app").rename(work.root / "legacy")
    work.write({"app/main.py": "rewrite()\n", "app/local.env": secret})
    time.sleep(0.1)  # The file system's clock must advance between the steps.
    work.write({} if CONTROL else {"legacy/local.env": secret + "PORT=8001\n"})
    done = work("land", "-m", "Begin the rewrite", code=None)
    expect(on_trunk(cluster, "legacy/local.env") is None, f"the ignored file has landed: {done.said}")
    need("local.env" in done.said, done.said)
    return "the command has named the file"


case(main)
