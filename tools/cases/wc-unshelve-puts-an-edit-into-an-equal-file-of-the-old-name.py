#!/usr/bin/env python3
"""The user shelves an edit. A colleague renames that file, and then adds a new file with the same bytes under the old name.
`unshelve` must move the edit to the file's new name, or report a conflict. With CONTROL=1 the new file differs in one line."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"service.conf": settings_file("billing")})
    work = Copy(cluster, "work")
    work.write({"service.conf": settings_file("billing", l8="retries = 0")})
    work("shelve")
    rename_and_reuse(cluster, "service.conf", "billing.conf", settings_file("search" if CONTROL else "billing"))
    work("pull")
    done = work("unshelve", code=None)
    need(done.code in (0, 1, 3), done.said)
    edited = [path for path in ("billing.conf", "service.conf") if "retries = 0" in (work.read(path) or "")]
    expect(
        done.code != 0 or edited == ["billing.conf"],
        f"`unshelve` exited 0, and the edit of the file that is now billing.conf is in {edited}",
    )
    return "the edit followed its file, or the user was told"


case(main)
