#!/usr/bin/env python3
"""A program keeps files of a mount open, and another edits them in place from beneath the mount. A memory map, `sendfile`
and the read of an executable file must then give the new bytes, as on a disk. An error is accepted too."""
import mmap

from wc_lib import *


def sent(descriptor):
    reader, writer = os.pipe()
    return os.read(reader, os.sendfile(writer, descriptor, 0, 9))


def is_old(read):
    try:
        return read() != b"new\n"
    except OSError:
        return False


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"mapped": "old\n", "sent": "old\n", "script": "old\n"})
    (tmp / "work").mkdir()
    beneath = Path(f"/proc/self/fd/{os.open(tmp / 'work', os.O_RDONLY)}")
    work = Copy(cluster, "work", "mount")
    (work.root / "script").chmod(0o755)
    work("land", "-m", "Make it executable")
    work.write({"changed-and-mapped": "old\n", "changed-and-sent": "old\n"})
    names = ["changed-and-mapped", "changed-and-sent", "mapped", "script", "sent"]
    held = {name: os.open(work.root / name, os.O_RDONLY) for name in names}
    maps = {name: mmap.mmap(held[name], 4, prot=mmap.PROT_READ) for name in names if name.endswith("mapped")}

    def read(name):
        return maps[name][:] if name in maps else sent(held[name]) if name.endswith("sent") else os.pread(held[name], 9, 0)

    same([read(name) for name in names], [b"old\n"] * len(names), "the files")
    for name in names:
        (beneath / name).write_text("new\n")
    stale = [name for name in names if is_old(lambda: read(name))]
    same(work.changed(), names, "the changes")
    expect(not stale, f"these files gave their old bytes: {stale}")
    return "no open file gave its old bytes"


case(main)
