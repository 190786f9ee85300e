#!/usr/bin/env python3
"""A program keeps two files of a mount open, and another edits them from beneath the mount. One edit is the file's first.
The other keeps the size and the mtime. Reads through the open descriptors must give the new bytes, as on a disk."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"unchanged": "old\n"})
    (tmp / "work").mkdir()
    beneath = Path(f"/proc/self/fd/{os.open(tmp / 'work', os.O_RDONLY)}")
    work = Copy(cluster, "work", "mount")
    work.write({"same-time": "old\n"})
    held = {name: os.open(work.root / name, os.O_RDONLY) for name in ["unchanged", "same-time"]}
    same([os.pread(it, 9, 0) for it in held.values()], [b"old\n"] * 2, "the files")
    before = (beneath / "same-time").stat()
    for name in held:
        (beneath / name).write_text("new\n")
    os.utime(beneath / "same-time", ns=(before.st_atime_ns, before.st_mtime_ns))
    stale = [name for name, it in held.items() if os.pread(it, 9, 0) != b"new\n"]
    same(work.changed(), ["same-time", "unchanged"], "the changes")
    expect(not stale, f"the open descriptors gave the old bytes of {stale}")
    return "the open descriptors gave the new bytes"


case(main)
