#!/usr/bin/env python3
"""A Python file holds one string of 40 lines. A colleague renames the file and the string's variable, and a user edits a line
of the string. "If one side renamed a file and the other side edited it, the edit moves to the new name."
With CONTROL=1 the variable keeps its name."""

from public_lib import *


def source(name, **changed):
    return f'{name} = """\n{lines(40, **changed)}"""\n'


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"sales.py": source("SALES")})
    colleague, work, name = Copy(cluster, "colleague"), Copy(cluster, "work"), "SALES" if CONTROL else "REVENUE"
    colleague.write({"sales.py": None, "revenue.py": source(name)})
    colleague("land", "-m", "Rename the query")
    work.write({"sales.py": source("SALES", l20="ours")})
    done = work("pull", code=None)
    expect(work.read("revenue.py") == source(name, l20="ours"), f"the edit did not follow its file: {done.said:.200}")
    return "the edit followed its file"


case(main)
