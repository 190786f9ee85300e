#!/usr/bin/env python3
"""The root's `.gitignore` hides /app/local.env. A user moves app/ to service/, and pulls a land that makes the same move.
The reference promises a refusal if "a moved folder has a new file that a rule hid under the folder's old name", so the
secret must not land with the user's next change. With CONTROL=1 the pulled land changes another file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20), "README": "old\n"})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    work.write({"app/local.env": "PASSWORD=hunter2\n"})
    (work.root / "app").rename(work.root / "service")
    if CONTROL:
        colleague.write({"NEWS": "news\n"})
    else:
        (colleague.root / "app").rename(colleague.root / "service")
    colleague("land", "-m", "A change")
    work("pull")
    work.write({"README": "new\n"})
    done = work("land", "-m", "Update the README", code=None)
    expect(on_trunk(cluster, "service/local.env") is None, f"the ignored file has landed: {done.said}")
    need("local.env" in done.said, done.said)
    return "the command has named the file"


case(main)
