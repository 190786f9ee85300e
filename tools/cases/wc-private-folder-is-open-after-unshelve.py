#!/usr/bin/env python3
"""With the umask 022, a user keeps a new file in a folder of mode 0700, shelves the work and unshelves it.
The file must not become readable by other users. With CONTROL=1 the folder has a tracked file too, so `shelve` does not remove it."""

from public_lib import *


def main(tmp):
    os.umask(0o022)
    cluster = lean_cluster(tmp)
    cluster.land({"private/readme" if CONTROL else "readme": "text\n"})
    work = Copy(cluster, "work")
    work.write({"private/settings": "password = mine\n"})
    (work.root / "private").chmod(0o700)
    work("shelve"), work("unshelve")
    folder, file = ((work.root / name).stat().st_mode & 0o777 for name in ("private", "private/settings"))
    expect(
        not (folder & 0o011 and file & 0o044),
        f"the folder had the mode 0700. Now it has {folder:04o}, and its file has {file:04o}",
    )
    return "the file is still private"


case(main)
