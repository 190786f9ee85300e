#!/usr/bin/env python3
"""One land moves `next` over the similar `live`, corrects its name line, and writes a third similar file as `next`.
An edit of the old `live` must conflict. The same contents arise from two plain edits, which must merge.
With CONTROL=1 the name line is not corrected."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)

    def settings(name, kind, **changed):
        return lines(30, l1=name, l3=f"kind {kind}", l4=f"image {kind}", **changed)

    cluster.land({"live": settings("live", 1), "next": settings("next", 2)})
    work = Copy(cluster, "work")
    work.write({"live": settings("live", 1, l25="only for kind 1")})
    cluster.land({"live": settings("next" if CONTROL else "live", 2), "next": settings("next", 3)})
    expect(work("pull", code=None).code == 3, "the edit has merged into the file that took its name")
    return "the edit conflicts"


case(main)
