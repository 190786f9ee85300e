#!/usr/bin/env python3
"""A draft edits the start of a lock file of 500 KB. One land edits its end, and adds an image of 1.2 MB. An edit conflicts only
"if the old version matches another file of that change at least as well as its own new version", so `draft rebase` must
merge the edits, as `pull` does. With CONTROL=1 the image has 1 MB."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"deps.lock": lines(45_000)})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    work.write({"deps.lock": lines(45_000, l2="ours")})
    version = work.save("-m", "Update a package")
    colleague.write({"deps.lock": lines(45_001), "logo.png": os.urandom(1_000_000 if CONTROL else 1_200_000)})
    colleague("land", "-m", "Add a package and a logo")
    done = work("draft", "rebase", version, code=None)
    need(done.code in (0, 3), done.said)
    expect(done.code == 0, f"the rebase reports a conflict: {done.said:.250}")
    return "the draft was rebased"


case(main)
