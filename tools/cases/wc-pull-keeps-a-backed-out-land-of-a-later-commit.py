#!/usr/bin/env python3
"""Two commits change the same files. A colleague lands the second without the first, and then backs it out. In `near`, the two
commits change neighbouring lines. In `extended`, the land has a further edit. After the author's `pull` and `land`, the change that
was backed out must not be on the trunk again."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    names = ["near", "extended"]
    cluster.land({name: lines(20) for name in names})
    work, other = Copy(cluster, "work"), Copy(cluster, "other")
    work.write({name: lines(20, l4="first") for name in names})
    work("commit", "-m", "First")
    work.write({"near": lines(20, l4="first", l5="bad"), "extended": lines(20, l4="first", l12="bad")})
    work("commit", "-m", "Second")
    second = work.json("draft", "save")["drafts"][-1]["id"]

    status, _ = put_draft(cluster, second, {"near": lines(20, l5="bad"), "extended": lines(20, l12="bad", l18="further")})
    need(status == 200, f"saving the second draft alone gave {status}")
    other("submit", "d3")
    other("pull")
    other("backout", "2")
    other("land")
    need(all(on_trunk(cluster, name) == lines(20) for name in names), "the backout has not landed")

    pull = work("pull", code=None)
    need(pull.code in (0, 3), f"`pull` exited {pull.code}: {pull.said}")
    work("land", code=None)
    back = [name for name in names if "bad" in on_trunk(cluster, name)]
    expect(not back, f"`pull` exited {pull.code}, and `land` brought back the change that was backed out, in {back}")
    return "the change stayed backed out"


case(main)
