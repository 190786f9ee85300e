#!/usr/bin/env python3
"""A user with the umask 002 lands a new file from a mount, and has no local work afterwards. A restore loses a later, unrelated land, and a colleague
deletes that file on the new trunk. After `pull --reattach`, `status` must invent no change, and the next land must not bring the file back (P92, P157).
Needs FUSE. CONTROL=1 uses the umask 022."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/other.py": "x\n"})
    work = Copy(cluster, "work", "mount")
    os.umask(0o022 if CONTROL else 0o002)
    work.write({"app/debug_endpoint.py": "open to all\n"})
    os.umask(0o022)
    work("land", "-m", "Add an endpoint")
    cluster.cli("backup", tmp / "backup")
    cluster.land({"docs/readme": "unrelated\n"})
    work("pull")
    same(work.changed(), [], "the changes before the restore")

    work.cluster = cluster = restored(cluster, tmp / "backup")
    cluster.land({"app/debug_endpoint.py": None})
    pulled = work("pull", "--reattach")
    work.write({"app/other.py": "y\n"})
    landed = work("land", "-m", "Something else")
    expect(
        on_trunk(cluster, "app/debug_endpoint.py") is None,
        f"the pull said {pulled.said!r}, `land` said {landed.said!r}, and the deleted file is back",
    )
    return "the file stayed deleted"


case(main)
