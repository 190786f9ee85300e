#!/usr/bin/env python3
"""One land deletes a file that holds only a licence header, and adds an unrelated one, of another name and folder, that holds only that header.
"`commit` records no rename that could be chance: comments do not count", so an edit of the first must not land in the second. CONTROL=1 gives both one name."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    header = "# Copyright Example Corp.\n# Licensed under the Apache License 2.0\n"
    new = "search/__init__.py" if CONTROL else "search/BUILD"
    cluster.land({"billing/__init__.py": header, "billing/invoices.py": "total = 1\n"})
    work, other = Copy(cluster, "work"), Copy(cluster, "other")
    other.write({"billing/__init__.py": None, "billing/invoices.py": None, new: header, "search/index.py": "words = []\n"})
    other("land", "-m", "Remove billing, begin search")
    work.write({"billing/__init__.py": header + "import invoices\n"})
    done = work("land", "--pull", "-m", "Export invoices", code=None)
    need(done.code in (0, 3), done.said)
    expect("invoices" not in on_trunk(cluster, new), f"the edit has landed in {new}: {done.said!r}")
    return "a conflict"


case(main)
