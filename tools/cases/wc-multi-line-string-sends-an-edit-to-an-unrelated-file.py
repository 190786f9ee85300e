#!/usr/bin/env python3
"""Two unrelated Python files of over 80 lines share two imports, and each assigns a string of several lines. One land
deletes the first and adds the second, while a user has added a line to the first. A rename needs files that "share at
least half their lines", so `pull` must report a conflict. With CONTROL=1 the closing quotes have no line of their own."""

from public_lib import *


def source(topic, query):
    functions = "".join(f"\n\ndef {topic}_{n}(rows):\n    return rows.{topic}[{n}]\n" for n in range(40))
    return f'import os\nimport db\n\nQUERY = """\n{query}' + ("" if CONTROL else "\n") + f'"""\n{functions}'


def main(tmp):
    cluster = lean_cluster(tmp)
    report, cleanup = source("total", "SELECT total FROM invoices"), source("tile", "DELETE FROM tiles")
    cluster.land({"billing/report.py": report, "billing/README": "Billing\n"})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    colleague.write({"billing/report.py": None, "maps/cleanup.py": cleanup})
    colleague("land", "-m", "Drop the report, and add a cleanup")
    work.write({"billing/report.py": report.replace("import db\n", 'import db\ndb.use("billing")\n')})
    done = work("land", "--pull", "-m", "The report reads the database of billing", code=None)
    expect(on_trunk(cluster, "maps/cleanup.py") == cleanup, f"the edit has landed in an unrelated file: {done.said}")
    same(done.code, 3, "the exit code")
    return "the edit conflicts with the deletion"


case(main)
