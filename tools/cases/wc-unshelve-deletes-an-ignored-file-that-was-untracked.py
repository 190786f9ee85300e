#!/usr/bin/env python3
"""Ada commits the deletion of `.env` with an ignore rule, and keeps her copy, as after `git rm --cached`. She shelves and
unshelves. "`shelve` and `unshelve` lose no work, and keep build outputs": they leave ignored files.
With CONTROL=1 her copy has another ignored name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".env": "settings\n", "server.py": lines(20)})
    work, name = Copy(cluster, "work"), "local.env" if CONTROL else ".env"
    work.write({".env": None, ".gitignore": "*.env\n"})
    work("commit", "-m", "Stop tracking .env")
    work.write({name: "settings\n"})
    work("shelve")
    work("unshelve")
    expect(work.read(name) == "settings\n", "both commands succeeded, and the ignored file is gone")
    return "the ignored file is still there"


case(main)
