#!/usr/bin/env python3
"""One land renames and edits a file, reuses its name, and writes twenty other files that are nearer to it in size.
An edit of the first file must follow it, or conflict. With CONTROL=1 the land has no other files."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    billing = lines(20, l1="for billing")
    cluster.land({"service.conf": billing})
    work = Copy(cluster, "work")
    work.write({"service.conf": lines(20, l1="for billing", l8="retries = 0")})
    others = {f"other/{number}": "x" * (len(billing) + 1) for number in range(0 if CONTROL else 20)}
    cluster.land(others | {"billing.conf": billing + "one more line\n", "service.conf": lines(20, l1="for search")})
    done = work("pull", code=None)
    expect(done.code == 3 or "retries = 0" in work.read("billing.conf"), "the edit of billing's settings is in those of search")
    return "the edit followed its file, or conflicted"


case(main)
