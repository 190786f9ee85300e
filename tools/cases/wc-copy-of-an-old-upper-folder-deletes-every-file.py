#!/usr/bin/env python3
"""The user rescues the upper folder of an unmounted overlay with `cp -r`, and runs `land -m` in the copy. That must not delete
the unchanged files from the trunk. Commit a0f6f1e wrote no marker in an overlay, so the case removes the marker. Needs root."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"edited": "old\n", "untouched": "old\n"})
    work = Copy(cluster, "work", "overlay")
    work.write({"edited": "new\n", ".trunkline/overlay": None})
    run("umount", work.root)
    rescued = Copy(cluster, "rescued", None)
    run("cp", "-r", work.root / ".trunkline/layers/upper", rescued.root)
    land = rescued("land", "-m", "Edit one file", code=None)
    expect(on_trunk(cluster, "untouched") == "old\n", f"`land` exited {land.code}, and deleted a file that the user had not touched")
    return "the trunk still has the untouched file"


case(main)
