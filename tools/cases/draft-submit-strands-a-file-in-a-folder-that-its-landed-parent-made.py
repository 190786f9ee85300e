#!/usr/bin/env python3
"""The lower draft of a stack makes a folder, and the upper one adds a file to it. The lower one lands, and a colleague renames
the folder. `submit` conflicts "if the change moves a folder to which the trunk has added a file since your base", and "in the
reverse case too". With CONTROL=1 the folder exists before the stack."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/README" if CONTROL else "README": lines(3)})
    work = Copy(cluster, "work")
    work.write({"old/parser.py": lines(20)})
    work("commit", "-m", "Add the parser")
    work.write({"old/test_parser.py": "test\n"})
    work("commit", "-m", "Test the parser")
    upper = work.save()
    cluster.cli("submit", "d1")
    colleague = Copy(cluster, "colleague")
    (colleague.root / "old").rename(colleague.root / "new")
    colleague("land", "-m", "Rename the folder")
    code, _ = cluster.cli("submit", upper, code=None)
    expect(not on_trunk(cluster, "old/test_parser.py"), "the new file has landed alone under the folder's old name")
    same(code, 3, "the submit's exit code")
    return "the submit conflicts"


case(main)
