#!/usr/bin/env python3
"""A pull stops at a file that a commit has edited and the trunk has deleted. The user keeps the file, and either moves it over a tracked
file, or rewrites and renames it. `land` must land its text or refuse."""
from wc_lib import *


def main(tmp):
    cluster, left_out = small_cluster(tmp), []
    for folder, name, text in [("moved", "tracked", lines(20, l2="ours")), ("rewritten", "new", "other text\n")]:
        old, new = f"{folder}/old", f"{folder}/{name}"
        cluster.land({old: lines(20), f"{folder}/tracked": "tracked\n"})
        work, other = Copy(cluster, folder), Copy(cluster, f"{folder}-other")
        work.write({old: lines(20, l2="ours"), f"{folder}/added": "added\n"})
        work("commit", "-m", "Ours")
        other.write({old: None})
        other("land", "-m", "Theirs")
        work("pull", code=3)
        work.write({old: None, new: text})
        if work("land", code=None).code == 0 and on_trunk(cluster, new) != text:
            left_out.append(new)
    expect(not left_out, f"`land` succeeded, but left out {left_out}")
    return "each land took the moved file or refused"


case(main)
