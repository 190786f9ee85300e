#!/usr/bin/env python3
"""A user writes two fixtures with the same ignored name, tracks both, and renames their folders. The user lands, tracks each
file of which the command warns, lands again, and releases the working copy. "A tracked file stays tracked when its folder
moves", and `release` "removes nothing while there is unlanded work". With CONTROL=1 the fixtures have different names."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.log\n", "lexer/test.py": "lex()\n", "parser/test.py": "parse()\n"})
    work = Copy(cluster, "work")
    names = {"lexer": "expected.log", "parser": "wanted.log" if CONTROL else "expected.log"}
    for folder, name in names.items():
        work.write({f"{folder}/{name}": f"written by hand for the {folder}\n"})
        work("track", f"{folder}/{name}")
    for folder in names:
        (work.root / folder).rename(work.root / f"{folder}_tests")
    paths = [f"{folder}_tests/{name}" for folder, name in names.items()]
    landed = work("land", "-m", "Rename the folders", code=None)
    for path in paths:
        if path in landed.said:
            work("track", path)
    work("land", "-m", "Add the fixtures", code=None)
    released = work.release()
    lost = [path for path in paths if not (on_trunk(cluster, path) or work.read(path))]
    expect(not lost, f"{lost} is neither on the trunk nor on the disk: {landed.said} {released.said}")
    return "both files still exist"


case(main)
