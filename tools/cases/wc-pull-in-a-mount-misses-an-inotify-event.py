#!/usr/bin/env python3
"""While a mount pulls the deletion of files, another program keeps asking whether they exist. A watcher must get IN_DELETE for each."""
import struct
from wc_lib import *

IN_DELETE = 0x200


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"first": "text\n"})
    work = Copy(cluster, "work", "mount")
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    need(libc.inotify_add_watch(watcher, bytes(work.root), IN_DELETE) >= 0, "cannot watch the mount")
    for round in range(10):
        names = {f"{round}-{n}" for n in range(300)}
        cluster.land(dict.fromkeys(names, "text\n"))
        work("pull")
        cluster.land(dict.fromkeys(names))
        pull = work.start("pull")
        while pull.poll() is None:
            [(work.root / name).exists() for name in names]
        same(pull.returncode, 0, "the exit code of `pull`")
        time.sleep(1)
        with contextlib.suppress(BlockingIOError):
            while events := os.read(watcher, 1 << 16):
                while events:
                    end = 16 + struct.unpack_from("iIII", events)[3]
                    names.discard(events[16:end].rstrip(b"\0").decode())
                    events = events[end:]
        expect(not names, f"{len(names)} of 300 deleted files raised no IN_DELETE")
    return "every deleted file raised its event"


case(main)
