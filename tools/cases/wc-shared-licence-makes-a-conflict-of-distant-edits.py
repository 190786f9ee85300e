#!/usr/bin/env python3
"""One land appends four lines to a small module, and adds an `__init__.py` that holds only the project's licence comment.
A user has changed another line of the module. No file has moved or was copied, and "comments ... do not count as shared",
so `pull` must merge the edits. With CONTROL=1 the new file is empty."""

from public_lib import *

LICENCE = "".join(f"# Clause {n} of the licence\n" for n in range(13))


def module(count, first="import os"):
    return f"{LICENCE}{first}\n" + "".join(f"from .part{n} import Part{n}\n" for n in range(count))


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/__init__.py": module(3)})
    work = Copy(cluster, "work")
    work.write({"app/__init__.py": module(3, "import sys")})
    cluster.land({"app/__init__.py": module(7), "tests/__init__.py": "" if CONTROL else LICENCE})
    done = work("pull", code=None)
    expect(work.read("app/__init__.py") == module(7, "import sys"), f"the edits did not merge: {done.said:.200}")
    return "the edits have merged"


case(main)
