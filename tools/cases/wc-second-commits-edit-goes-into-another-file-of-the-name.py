#!/usr/bin/env python3
"""Two commits edit a file. The trunk deletes it, and later adds another file of that name. `pull` makes a conflict, and the user takes the trunk's file.
"A file that takes the name of a renamed or deleted file ... gets none of the first file's edits" (working-copies: Renames). CONTROL=1 makes both edits in one commit."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"service.conf": lines(20, l1="name = billing")})
    work = Copy(cluster, "work")
    if not CONTROL:
        work.write({"service.conf": lines(20, l1="name = billing", l5="one")})
        work("commit", "-m", "One")
    work.write({"service.conf": lines(20, l1="name = billing", l5="one", l15="retries = 0")})
    work("commit", "-m", "Two")
    cluster.land({"service.conf": None})
    cluster.land({"service.conf": lines(20, l1="name = search")})
    work("pull", code=3)
    for words in (["revert", "service.conf"], ["pull", "--continue"], ["land"]):
        work(*words, code=None)
    expect(
        "retries" not in on_trunk(cluster, "service.conf"),
        "the second commit's edit has landed in the other file, without a conflict of its own",
    )
    return "the other file got no edit"


case(main)
