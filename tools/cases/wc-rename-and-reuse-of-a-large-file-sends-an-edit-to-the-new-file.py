#!/usr/bin/env python3
"""One land moves a table of 2 MB to an archive, adds a last line to it, and starts a new table under the old name. A
user has added a row to the old table. "A file that takes the name of a renamed or deleted file is another file, and gets
none of the first file's edits." With CONTROL=1 the old table has under 1 MiB."""

from public_lib import *


def table(year, count):
    rows = "".join(f"{year},customer {number},100\n" for number in range(count))
    return f"year,account,amount\nany,cash,0\nany,bank,0\n{rows}"


def main(tmp):
    cluster = lean_cluster(tmp)
    old, new = table(2026, 8_000 if CONTROL else 80_000), table(2027, 5)
    cluster.land({"ledger/current.csv": old})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    colleague.write({"ledger/2026.csv": old + "2026,closed,0\n", "ledger/current.csv": new})
    colleague("land", "-m", "Close 2026")
    work.write({"ledger/current.csv": old.replace("amount\n", "amount\n2026,correction,5\n")})
    done = work("land", "--pull", "-m", "Correct 2026", code=None)
    expect(on_trunk(cluster, "ledger/current.csv") == new, f"the row has landed in the new table: {done.said}")
    need(done.code in (0, 3), done.said)
    return "the row has stayed out of the new table"


case(main)
