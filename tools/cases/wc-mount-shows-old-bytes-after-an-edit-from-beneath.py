#!/usr/bin/env python3
"""A shell stays beneath a mount, and edits a file. Before any command has run, another program reads the file through the mount. It
must get the edit, which it would otherwise undo when it saves the file."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"notes": "old\n"})
    (tmp / "work").mkdir()
    beneath = os.open(tmp / "work", os.O_RDONLY)
    work = Copy(cluster, "work", "mount")
    same(work.read("notes"), "old\n", "the file")
    Path(f"/proc/self/fd/{beneath}/notes").write_text("new\n")
    expect(work.read("notes") == "new\n", f"the mount still shows {work.read('notes')!r}")
    return "the mount shows the edit"


case(main)
