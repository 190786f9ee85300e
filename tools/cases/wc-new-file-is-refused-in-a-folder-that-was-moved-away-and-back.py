#!/usr/bin/env python3
"""A commit is refused if "a move can take a file across a rule" (docs/reference/working-copies.md). No other new file is in doubt.

A user parks a tracked folder under an ignored name, runs `status`, and moves the folder back. A file that they write there
afterwards has never moved or been ignored, so it must land. With CONTROL=1 no command runs while the folder is away."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.bak\n", "app/main": lines(20)})
    work = Copy(cluster, "work")
    (work.root / "app").rename(work.root / "app.bak")
    if not CONTROL:
        work("status")
    (work.root / "app.bak").rename(work.root / "app")
    work.write({"app/new": "a new file\n"})
    done = work("land", "-m", "Add a file", code=None)
    expect(on_trunk(cluster, "app/new") is not None, f"the new file has not landed: {done.said}")
    return "the new file has landed"


case(main)
