#!/usr/bin/env python3
"""A user moves an empty file to another name in an ignored folder, and later adds a file to its old folder.
The commit must be refused. With CONTROL=1 no file is added."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "build/\n", "app/marker": "", "app/main": "main\n"})
    work = Copy(cluster, "work")
    (work.root / "build").mkdir()
    time.sleep(0.1)  # The file system's clock must advance between the steps.
    (work.root / "app/marker").rename(work.root / "build/stamp")
    time.sleep(0.1)
    work.write({} if CONTROL else {"app/other": "other\n"})
    done = work("commit", "-m", "Move the marker", code=None)
    expect("build/stamp" in done.said, "the commit deletes app/marker, and does not name build/stamp")
    return "the command has named the ignored file"


case(main)
