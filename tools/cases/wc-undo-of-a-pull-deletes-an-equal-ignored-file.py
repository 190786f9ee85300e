#!/usr/bin/env python3
"""A user has an ignored file, and pulls a land that adds the same file. `undo` "restores the base, commits and files
that the last command found", so the file must still be there. With CONTROL=1 the two files differ."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "local.ini\n", "app/main": "1\n"})
    work = Copy(cluster, "work")
    work.write({"app/local.ini": "port = 80\n"})
    cluster.land({"app/local.ini": "port = 81\n" if CONTROL else "port = 80\n"})
    work("pull", code=None)
    done = work("undo")
    expect(work.read("app/local.ini") == "port = 80\n", f"the user's ignored file is gone: {done.said}")
    return "the file is as it was"


case(main)
