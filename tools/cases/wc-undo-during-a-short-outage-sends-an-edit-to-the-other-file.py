#!/usr/bin/env python3
"""A user pulls a land that swaps two similar files and edits both, edits one, and runs `undo` while the regional cache stalls
for 6 s. "A file that takes the name of a renamed or deleted file is another file, and gets none of the first file's edits."
With CONTROL=1 the cache does not stall."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    billing, search = lines(20, l1="for billing"), lines(20, l1="for search")
    cluster.land({"first": billing, "second": search})
    work = Copy(cluster, "work")
    cluster.land({"first": search + "more\n", "second": billing + "more\n"})
    work("pull")
    work.write({"first": lines(20, l1="for search", l8="retries = 0") + "more\n"})
    if not CONTROL:
        cluster.signal(cluster.caches[0], signal.SIGSTOP)
        threading.Timer(6, cluster.signal, (cluster.caches[0], signal.SIGCONT)).start()
    done = work("undo", code=None)
    expect(
        work.read("first") != lines(20, l1="for billing", l8="retries = 0"),
        f"the edit of search's settings is in those of billing: {done.said}",
    )
    return "the edit followed its file, or conflicted"


case(main)
