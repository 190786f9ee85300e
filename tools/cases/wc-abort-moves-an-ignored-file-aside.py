#!/usr/bin/env python3
"""The trunk moves a binary file, which a local commit deletes, to the path of an ignored file. The pull stops at that conflict.
`pull --abort` must leave the ignored file where it was. With CONTROL=1 the moved file is text."""

import os
from pathlib import Path

from harness import case, expect
from wc_lib import Copy, small_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def main(tmp: Path) -> str:
    cluster = small_cluster(tmp)
    cluster.land({".gitignore": "out\n", "text": "base\n", "moved": "data\n" if CONTROL else "\0data\n"})
    work, theirs = Copy(cluster, "work"), Copy(cluster, "theirs")
    theirs.write({".gitignore": "", "text": "theirs\n"})
    (theirs.root / "moved").rename(theirs.root / "out")
    theirs("land", "-m", "Theirs")
    work.write({"text": "ours\n", "out": "ignored\n"})
    (work.root / "moved").unlink()
    work("commit", "-m", "First")
    (work.root / "text").unlink()
    work("commit", "-m", "Second")
    work("pull", code=3)
    work("pull", "--abort")
    expect((work.root / "out").exists(), "the abort has moved the ignored file to .trunkline/displaced")
    return "the ignored file stays"


case(main)
