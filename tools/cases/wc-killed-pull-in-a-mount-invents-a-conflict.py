#!/usr/bin/env python3
"""P92, P93: a user has landed a file from a mount, and has no local work. The trunk then replaces that file's folder by a file.
Wherever the next pull is killed, `status` must show neither a change nor a conflict."""
from wc_lib import *

KILLER = ("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync", "-e")


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"other": "text\n"})
    work = Copy(cluster, "work", "mount")
    for count in range(1, 20):
        folder = f"folder{count}"
        work.write({f"{folder}/mine": "mine\n"})
        work("land", "-m", "Add a file")
        cluster.land({f"{folder}/mine": None, folder: "theirs\n"})
        code = work("pull", before=(*KILLER, f"inject=fsync:signal=KILL:when={count}"), code=None).code
        need(code in (0, -signal.SIGKILL), f"`pull` exited {code}")
        status = work.json("status")
        invented = status["conflicts"] + status["changes"]
        expect(not invented, f"after a pull that was killed at its fsync number {count}, `status` shows {invented}")
        work("pull")
        if code == 0:
            need(count > 1, "no pull was killed")
            return f"{count - 1} killed pulls left no conflict"
    raise Stuck("every pull was killed")


case(main)
