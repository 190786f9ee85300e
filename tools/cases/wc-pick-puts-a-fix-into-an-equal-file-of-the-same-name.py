#!/usr/bin/env python3
"""After a release branch is cut, the trunk renames a file, adds a new file with the same bytes under the old name, and fixes the new file.
On the branch, `pick` must report that the fixed file is missing, and leave the other one alone. With CONTROL=1 the new file differs in one line."""

from public_lib import *


def main(tmp):
    cluster, service = lean_cluster(tmp), "search" if CONTROL else "billing"
    cluster.land({"service.conf": settings_file("billing")})
    cluster.cli("branch", "create", "release/1")
    rename_and_reuse(cluster, "service.conf", "billing.conf", settings_file(service))
    fix = cluster.land({"service.conf": settings_file(service, l8="retries = 0")})
    release = Copy(cluster, "release", "plain", "--at", "release/1")
    done = release("pick", str(fix), code=None)
    need(done.code in (0, 1, 3), done.said)
    expect(
        done.code != 0 or release.read("service.conf") == settings_file("billing"),
        f"`pick` exited 0, and put the fix of the new file into the file that the trunk calls billing.conf ({done.said!r})",
    )
    return "the pick left the other file alone, or the user was told"


case(main)
