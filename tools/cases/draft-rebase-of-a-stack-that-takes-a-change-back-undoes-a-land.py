#!/usr/bin/env python3
"""One draft adds a file and a fix, and the draft above it takes both back. A colleague lands the same file and fix.
`pull` makes a conflict of that. `draft rebase` must too, or keep the colleague's land, since the stack as a whole leaves those files alone
(working-copies: "Your commits change a file and put it back"). CONTROL=1 uses `pull`."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"a": lines(20), "b": lines(20)})
    work = Copy(cluster, "work")
    work.write({"a": lines(20, l2="fix"), "helper": "x\n", "b": lines(20, l1="one")})
    work("commit", "-m", "One, with a borrowed fix")
    work.write({"a": lines(20), "helper": None, "b": lines(20, l1="one", l9="two")})
    version = work.save("-m", "Two, without it")
    cluster.land({"a": lines(20, l2="fix"), "helper": "x\n"})
    done = work("pull", code=None) if CONTROL else work("draft", "rebase", version, code=None, cwd=tmp)
    if done.code == 3:
        return "a conflict"
    need(done.code == 0, done.said)
    work("submit", "d4", cwd=tmp)
    expect(
        on_trunk(cluster, "helper") and "fix" in on_trunk(cluster, "a"),
        f"after {done.said!r}, the submit deleted the colleague's file and fix",
    )
    return "the land stayed"


case(main)
