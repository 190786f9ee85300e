#!/usr/bin/env python3
"""`release` is killed after its check, the clock is set back by an hour, and a file is saved. The next `release` must keep the file.
A case cannot set the machine's clock, so it moves the recorded time of the check forward by that hour."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({str(name): "old\n" for name in range(20)})
    work = Copy(cluster, "work")
    killer = "strace -f -qq -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL:when=2".split()
    work("release", work.root, code=None, cwd=tmp, before=killer)
    need((work.root / ".trunkline/released").exists(), "the release was not killed after its check")
    checked = work.root / ".trunkline/checked"
    os.utime(checked, ns=(checked.stat().st_mtime_ns + 3600 * 10**9,) * 2)
    work.write({"thesis": "a day of work\n"})
    code = work.release().code
    expect(work.holds("a day of work"), f"`release` exited {code}, and deleted a file that was saved after its check")
    return "the file was kept"


case(main)
