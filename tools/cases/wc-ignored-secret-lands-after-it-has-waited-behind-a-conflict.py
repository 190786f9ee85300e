#!/usr/bin/env python3
"""Ada commits the deletion of `.env` with an ignore rule for it, and keeps her secret in an ignored `.env`. A colleague edits
the tracked file, so her pull conflicts. She confirms her deletion, continues, and lands another edit. "A command that brings
or removes an ignore rule neither loses nor lands a file because of it", and an ignored file lands only after `track`.
With CONTROL=1 the colleague edits another file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".env": "shared\n", "server.py": lines(20), "README": "1\n"})
    work = Copy(cluster, "work")
    work.write({".env": None, ".gitignore": ".env\n"})
    work("commit", "-m", "Stop tracking .env")
    work.write({".env": "secret\n"})
    same(work.changed(), [], "the changes before the pull")
    cluster.land({"README" if CONTROL else ".env": "shared\nedited\n"})
    if work("pull", code=None).code == 3:
        work.write({".env": None})
        work("pull", "--continue")
    work.write({"server.py": lines(21)})
    landed = work("land", "-m", "Edit the server", code=None)
    expect("secret" not in (on_trunk(cluster, ".env") or ""), f"the secret is on the trunk: {landed.said}")
    expect(keeps(work, "secret"), "the secret is gone from the working copy")
    return "the secret is still there, and has not landed"


case(main)
