#!/usr/bin/env python3
"""A user moves a tracked file out of an ignored folder into `src`, writes a new file there, reverts everything by mistake,
and runs `undo`. "`undo` takes back the last command, including `revert`", so the same files must count as before. With
CONTROL=1 the file is not moved."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/scratch/\n", "scratch/tool.py": lines(20), "src/main.py": "main\n"})
    work = Copy(cluster, "work")
    if not CONTROL:
        (work.root / "scratch/tool.py").rename(work.root / "src/tool.py")
    work.write({"src/feature.py": "written by hand\n", "src/main.py": "import feature\n"})
    before = work.changed()
    work("revert", "--all")
    work("undo")
    after = work.changed()
    landed = work("land", "-m", "Add a feature", code=None)
    expect(after == before, f"the changes were {before} and are {after}: {landed.said}")
    return "the same files count"


case(main)
