#!/usr/bin/env python3
"""One land swaps two similar files and edits both. It also edits 100 files that are nearer to the first in folder and size.
An edit of the first file must follow it, or conflict. With CONTROL=1 the land has no other files."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    billing, search = lines(20, l1="for billing"), lines(20, l1="for search")
    others = [f"app/{number}" for number in range(0 if CONTROL else 100)]
    cluster.land(dict.fromkeys(others, "x" * len(billing)) | {"app/first": billing, "far/second": search})
    work = Copy(cluster, "work")
    work.write({"app/first": lines(20, l1="for billing", l8="retries = 0")})
    cluster.land(dict.fromkeys(others, "y" * len(billing)) | {"app/first": search + "more\n", "far/second": billing + "more\n"})
    done = work("pull", code=None)
    expect(done.code == 3 or "retries = 0" in work.read("far/second"), "the edit of billing's settings is in those of search")
    return "the edit followed its file, or conflicted"


case(main)
