#!/usr/bin/env python3
"""An edited file has mode 0640 and a small group. `pull` replaces it. "A file that you have made unreadable for others stays so" (working-copies),
so the user's main group must not get to read it. Needs root or a second group. CONTROL=1 uses mode 0600."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    groups = [1234] if os.geteuid() == 0 else [g for g in os.getgroups() if g != os.getegid()]
    need(groups, "no second group")
    cluster.land({"conf": lines(20)})
    work = Copy(cluster, "work")
    work.write({"conf": lines(20, l1="password")})
    os.chown(work.root / "conf", -1, groups[0])
    (work.root / "conf").chmod(0o600 if CONTROL else 0o640)
    cluster.land({"conf": lines(20, l15="theirs")})
    work("pull")
    found = (work.root / "conf").stat()
    expect(
        found.st_gid == groups[0] or not found.st_mode & 0o040,
        f"group {found.st_gid} may now read the file, instead of {groups[0]}",
    )
    return "the file stayed private"


case(main)
