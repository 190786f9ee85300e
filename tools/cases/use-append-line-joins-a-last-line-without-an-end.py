#!/usr/bin/env python3
"""The example `append-line` promises that "no line is lost". The file's last line has no line end, as many editors save it.
With CONTROL=1 it has one."""

from public_lib import *

EXAMPLE = Path(__file__).resolve().parents[2] / "docs/examples/append-line"


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"list": "one\ntwo" + "\n" * CONTROL})
    run("bash", EXAMPLE, "list", "three", env=cluster.env)
    got = on_trunk(cluster, "list")
    expect(got.splitlines() == ["one", "two", "three"], f"the file is now {got!r}")
    return "the file has three lines"


case(main)
