#!/usr/bin/env python3
"""A tool watches a folder of a mount for `IN_CLOSE_WRITE`, and `pull` changes an executable file there.
The tool must get that event, as it does for an ordinary file, which CONTROL=1 uses."""

import select

from public_lib import *

IN_CLOSE_WRITE = 8


def main(tmp):
    cluster, libc = lean_cluster(tmp), ctypes.CDLL(None)
    land = lambda text: cluster.land({}, changes=[{"path": "app/run.sh", "text": text, "mode": "file" if CONTROL else "exec"}])
    land("old\n")
    work = Copy(cluster, "work", "mount")
    same(work.read("app/run.sh"), "old\n", "the file")
    land("new\n")
    watch, events = libc.inotify_init(), b""
    need(libc.inotify_add_watch(watch, bytes(work.root / "app"), IN_CLOSE_WRITE) >= 0, "cannot watch the folder")
    work("pull")
    same(work.read("app/run.sh"), "new\n", "the pulled file")
    while b"run.sh" not in events and select.select([watch], [], [], 3)[0]:
        events += os.read(watch, 1 << 16)
    expect(b"run.sh" in events, "the file has changed, and the watcher got no event")
    return "the watcher got its event"


case(main)
