#!/usr/bin/env python3
"""In an overlay checkout, the user once moved a folder and landed that. The backup has that land. A restore loses a later, unrelated land,
and the machine has rebooted. After the documented `pull --reattach`, `checkout --resume` and `pull --reattach`, the checkout must hold the trunk's files,
and `status` must invent no change (P157, P107, P92). Needs root. CONTROL=1 moves the files one by one."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({f"app/old/f{n}.py": f"file {n}\n" for n in range(5)} | {"app/other.py": "x\n"})
    work = Copy(cluster, "work", "overlay", "app")
    old, new = work.root / "app/old", work.root / "app/new"
    if CONTROL:
        new.mkdir()
        [file.rename(new / file.name) for file in list(old.iterdir())]
    else:
        old.rename(new)
    work("land", "-m", "Move a folder")
    cluster.cli("backup", tmp / "backup")
    cluster.land({"docs/readme": "unrelated\n"})
    work("pull")
    run("umount", work.root)

    work.cluster = cluster = restored(cluster, tmp / "backup")
    work("pull", "--reattach", code=None)
    cluster.cli("checkout", work.root, "--resume")
    pulled = work("pull", "--reattach")
    work.write({"app/other.py": "y\n"})
    landed = work("land", "-m", "Something else")
    gone = [n for n in range(5) if on_trunk(cluster, f"app/new/f{n}.py") is None]
    expect(
        not gone,
        f"the pull said {pulled.said!r}, `land` said {landed.said!r}, and it deleted {len(gone)} of the 5 files of app/new from the trunk",
    )
    return "the moved folder is still on the trunk"


case(main)
