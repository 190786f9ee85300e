#!/usr/bin/env python3
"""One commit borrows a fix, and the next takes it out and edits another line of that file. A colleague lands the fix.
`land --pull` must keep the fix or report a conflict, since the stack as a whole leaves that line alone. CONTROL=1 leaves the other edit out."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": lines(20)})
    work = Copy(cluster, "work")
    work.write({"a": lines(20, l2="fix")})
    work("commit", "-m", "Borrow a fix")
    work.write({"a": lines(20) if CONTROL else lines(20, l15="mine")})
    work("commit", "-m", "My change, without the fix")
    cluster.land({"a": lines(20, l2="fix")})
    done = work("land", "--pull", code=None)
    need(done.code in (0, 3), done.said)
    expect("fix" in on_trunk(cluster, "a"), f"{done.said!r}, and the colleague's fix has left the trunk")
    return "the fix stayed"


case(main)
