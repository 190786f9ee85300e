#!/usr/bin/env python3
"""A new file lies in a folder of mode 0700. "A file that you have made unreadable for others stays so when a command replaces it, moves it or brings it back"
(working-copies). `shelve` and `unshelve` must not open it. CONTROL=1 closes the file itself too."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    os.umask(0o022)
    cluster.land({"readme": "x\n"})
    work = Copy(cluster, "work")
    work.write({"keys/deploy": "secret\n"})
    (work.root / "keys").chmod(0o700)
    if CONTROL:
        (work.root / "keys/deploy").chmod(0o600)
    work("shelve"), work("unshelve")
    folder, file = ((work.root / name).stat().st_mode & 0o777 for name in ("keys", "keys/deploy"))
    expect(not (folder & 0o001 and file & 0o004), f"the folder has mode {folder:o}, and the file {file:o}")
    return "the file stayed private"


case(main)
