#!/usr/bin/env python3
"""The lower draft of a stack adds a file to a folder, and the upper one moves the folder's older file elsewhere. The lower one
lands, and nobody else does. "`pull` drops the commits that landed as drafts", and there is nothing to conflict with.
With CONTROL=1 the folder has a second older file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/parser.py": lines(20)} | ({"app/README": "text\n"} if CONTROL else {}))
    work = Copy(cluster, "work")
    work.write({"app/main.py": "main\n"})
    work("commit", "-m", "Add the program")
    work.write({"app/parser.py": None, "lib/parser.py": lines(20)})
    work("commit", "-m", "Share the parser")
    work.save()
    work("submit", "d1")
    pulled = work("pull", code=None)
    expect(pulled.code == 0, f"the pull exited {pulled.code}: {pulled.said:.160}")
    return "the pull has no conflict"


case(main)
