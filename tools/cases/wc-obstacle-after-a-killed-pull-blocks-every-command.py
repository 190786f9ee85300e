#!/usr/bin/env python3
"""A pull is killed after it has saved its plan, and a folder that it must change then becomes read-only. `status` must still work."""
from wc_lib import *

KILLER = ("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=renameat2", "-e", "inject=renameat2:signal=KILL:when=1")
# Permissions do not stop root.
READ_ONLY = ("unshare", "--mount", "sh", "-ec", 'mount --bind -o ro locked locked; exec "$@"', "sh")


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"locked/file": "old\n"})
    work = Copy(cluster, "work")
    cluster.land({"locked/file": "new\n"})
    work("pull", before=KILLER, code=None)
    need(work.read("locked/file") == "old\n", "the pull was not killed in time")
    (work.root / "locked").chmod(0o555)
    status = work("status", before=READ_ONLY if os.getuid() == 0 else (), code=None)
    (work.root / "locked").chmod(0o755)
    work("status")
    expect(status.code == 0, f"`status` exited {status.code} until the folder was writable again: {status.said}")
    return "`status` worked beside the obstacle"


case(main)
