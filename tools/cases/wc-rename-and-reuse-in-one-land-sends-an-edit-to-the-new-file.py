#!/usr/bin/env python3
"""One land renames a file, and puts a similar file under its old name. An edit of the first file must follow it, or conflict."""

from harness import case, expect
from wc_lib import Copy, lines, small_cluster


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"service.conf": lines(20, l1="for billing")})
    work, colleague = Copy(cluster, "work"), Copy(cluster, "colleague")
    work.write({"service.conf": lines(20, l1="for billing", l8="retries = 0")})
    (colleague.root / "service.conf").rename(colleague.root / "billing.conf")
    colleague.write({"service.conf": lines(20, l1="for search")})
    colleague("land", "-m", "Add the search service")

    done = work("pull", code=None)
    expect(done.code == 3 or "retries = 0" in work.read("billing.conf"), "the edit of billing's settings is in those of search")
    return "the edit followed its file, or conflicted"


case(main)
