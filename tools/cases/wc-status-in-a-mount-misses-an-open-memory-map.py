#!/usr/bin/env python3
"""A program writes to a file in a mount through a shared memory map, and keeps the map. `status` must list the file."""
from wc_lib import *

WRITER = "import mmap, os; m = mmap.mmap(os.open('data', os.O_RDWR), 0); m[:1] = b'X'; print(flush=True); input()"


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"data": "old\n"})
    work = Copy(cluster, "work", "mount")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=work.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    need(writer.stdout.readline(), "the writer has failed")
    changed = work.changed()
    writer.communicate(b"\n")
    need(work.read("data") == "Xld\n", "the write did not happen")
    expect(changed == ["data"], "`status` listed nothing while the changed file was still mapped")
    return "`status` listed the mapped file"


case(main)
