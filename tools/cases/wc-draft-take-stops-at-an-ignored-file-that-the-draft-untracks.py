#!/usr/bin/env python3
"""Ada's draft deletes `.env` and ignores it, and she keeps a secret in an ignored `.env`. The server rebases the draft, and she
takes the new version. "If you name a version, you get exactly that version", and neither version has the file.
With CONTROL=1 the secret has another ignored name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".env": "shared\n", "server.py": lines(20)})
    work, name = Copy(cluster, "work"), "local.env" if CONTROL else ".env"
    work.write({".env": None, ".gitignore": "*.env\n"})
    work.save("-m", "Stop tracking .env")
    work.write({name: "secret\n"})
    cluster.land({"README": "new\n"})
    work("draft", "rebase")
    taken = work("draft", "take", "d2", code=None)
    commits = len(work.json("status")["commits"])
    expect(
        (taken.code, commits, work.read(name)) == (0, 1, "secret\n"),
        f"the command exited {taken.code} and left {commits} commits, and the ignored file holds {work.read(name)!r:.60}",
    )
    return "the version is taken, and the ignored file is as it was"


case(main)
