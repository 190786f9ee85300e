#!/usr/bin/env python3
"""The trunk renames a file with a small edit, and later adds another under the old name. The user pulls, edits the new file, runs `undo`, and pulls again.
The edit must stay in its file, or conflict (P95; working-copies: Renames). CONTROL=1 renames without an edit."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"service.conf": lines(20, l1="name = billing")})
    work, other = Copy(cluster, "work"), Copy(cluster, "other")
    other.write({"service.conf": None, "billing.conf": lines(20, l1="name = billing", l3="line 3" if CONTROL else "moved")})
    other("land", "-m", "Rename")
    cluster.land({"service.conf": lines(20, l1="name = search")})
    work("pull")
    work.write({"service.conf": lines(20, l1="name = search", l15="retries = 0")})
    if work("undo", code=None).code or work.json("status")["conflicts"]:
        return "the user was told"
    done = work("land", "--pull", "-m", "No retries in search", code=None)
    expect(
        "retries" not in on_trunk(cluster, "billing.conf"), f"the edit of search's file has landed in billing.conf: {done.said!r}"
    )
    return "the edit stayed in its file"


case(main)
