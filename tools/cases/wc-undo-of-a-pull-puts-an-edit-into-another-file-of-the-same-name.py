#!/usr/bin/env python3
"""A colleague renames a file, adds a similar file under the old name, and edits the renamed one. The user pulls, edits the new file, and runs `undo`.
An edit must stay with its file, so `undo` must refuse or report a conflict. With CONTROL=1 the renamed file is not edited."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"service.conf": settings_file("billing")})
    work = Copy(cluster, "work")
    rename_and_reuse(cluster, "service.conf", "billing.conf", settings_file("search"))
    if not CONTROL:
        cluster.land({"billing.conf": settings_file("billing", l3="port = 81")})
    work("pull")
    work.write({"service.conf": settings_file("search", l8="retries = 0")})
    done = work("undo", code=None)
    need(done.code in (0, 1, 3), done.said)
    expect(
        done.code != 0 or work.read("service.conf") != settings_file("billing", l8="retries = 0"),
        f"`undo` exited 0, and put the edit of the search service into the settings of billing ({done.said!r})",
    )
    return "the other file was left alone, or the user was told"


case(main)
