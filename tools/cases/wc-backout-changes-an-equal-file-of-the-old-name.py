#!/usr/bin/env python3
"""A bad edit lands. A colleague renames that file, and then adds a new file with the same bytes under the old name.
`backout` must undo the edit in the renamed file, or report a conflict. With CONTROL=1 the new file differs in one line."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"service.conf": settings_file("billing")})
    bad = cluster.land({"service.conf": settings_file("billing", l8="retries = 0")})
    work = rename_and_reuse(
        cluster, "service.conf", "billing.conf", settings_file("search" if CONTROL else "billing", l8="retries = 0")
    )
    done = work("backout", str(bad), code=None)
    need(done.code in (0, 1, 3), done.said)
    undone = [path for path in ("billing.conf", "service.conf") if "retries = 0" not in (work.read(path) or "")]
    expect(
        done.code != 0 or undone == ["billing.conf"],
        f"`backout` exited 0, and the edit of the file that is now billing.conf was undone in {undone}",
    )
    return "the backout followed its file, or the user was told"


case(main)
