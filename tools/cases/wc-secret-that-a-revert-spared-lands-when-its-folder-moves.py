#!/usr/bin/env python3
"""A user moves a folder with an ignored secret and reverts everything, which leaves the secret alone in the new folder. The
user renames that folder, and lands another edit. `land -m` refuses if "a moved folder has a new file that a rule hid under
the folder's old name". With CONTROL=1 the folder is not renamed again."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"app/local.env": "secret\n"})
    (work.root / "app").rename(work.root / "service")
    work("revert", "--all")
    if not CONTROL and (work.root / "service").exists():
        (work.root / "service").rename(work.root / "old")
    work.write({"app/server.py": lines(21)})
    landed = work("land", "-m", "Edit the server", code=None)
    expect(
        not any(on_trunk(cluster, f"{folder}/local.env") for folder in ("old", "service")),
        f"the secret is on the trunk: {landed.said}",
    )
    return "the secret has not landed"


case(main)
