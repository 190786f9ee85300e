#!/usr/bin/env python3
"""A land renames a file, and the user commits its deletion with another edit. A restore loses the rename. After a replay, "each change of the user's
is still there, or is a conflict, or has landed" (Decisions), so `pull --reattach` must not drop the deletion in silence. CONTROL=1 keeps the rename in the backup."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"old.py": lines(20), "main.py": "1\n"})
    cluster.cli("backup", tmp / "backup")
    work = Copy(cluster, "work")
    work.write({"old.py": None, "new.py": lines(20)})
    work("land", "-m", "Rename")
    if CONTROL:
        cluster.cli("backup", tmp / "backup")
    work.write({"new.py": None, "main.py": "2\n"})
    work("commit", "-m", "Remove the module")
    work.cluster = cluster = restored(cluster, tmp / "backup")
    pulled = work("pull", "--reattach", code=None)
    if pulled.code or "new.py" in pulled.said or "old.py" in pulled.said:
        return f"the user was told: {pulled.said}"
    work("land")
    expect(
        not on_trunk(cluster, "old.py") and not on_trunk(cluster, "new.py"),
        f"the commit has landed without its deletion after {pulled.said!r}",
    )
    return "the deletion has landed"


case(main)
