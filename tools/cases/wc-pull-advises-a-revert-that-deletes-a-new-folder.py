#!/usr/bin/env python3
"""A pull stops at a file that the trunk has edited or deleted. The user replaces that file with a folder of the same name, and writes a
new file there. If `pull --continue` refuses and advises `revert PATH`, following that advice must keep the new file's text."""
from wc_lib import *


def main(tmp):
    cluster, lost = small_cluster(tmp), []
    for folder, theirs in [("edited", lines(20, l2="theirs")), ("deleted", None)]:
        path = f"{folder}/notes"
        cluster.land({path: lines(20), f"{folder}/tracked": "tracked\n"})
        work, other = Copy(cluster, folder), Copy(cluster, f"{folder}-other")
        work.write({path: lines(20, l2="ours")})
        work("commit", "-m", "Ours")
        other.write({path: theirs})
        other("land", "-m", "Theirs")
        work("pull", code=3)
        work.write({path: None, f"{path}/part": "written during the stop\n"})
        if "`trunkline revert PATH`" in work("pull", "--continue", code=None).said:
            work("revert", path, code=None)
        if not keeps(work, "written during the stop"):
            lost.append(f"{path}/part")
    expect(not lost, f"the advised `revert` deleted {lost}, and kept no copy")
    return "each new file was kept"


case(main)
