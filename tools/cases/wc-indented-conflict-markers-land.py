#!/usr/bin/env python3
"""A pull leaves conflict markers in a file. A formatter then indents every line of the block, the markers too, and
the user lands. "No command ... commits conflict markers unless told to." With CONTROL=1 no formatter runs."""

from public_lib import *


def page(title):
    return f"<head>\n  <title>{title}</title>\n</head>\n"


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"index.html": page("Old")})
    work = Copy(cluster, "work")
    cluster.land({"index.html": page("Theirs")})
    work.write({"index.html": page("Ours")})
    work("commit", "-m", "Change the title")
    work("pull", code=3)
    if not CONTROL:
        first, *inner, last = work.read("index.html").splitlines(keepends=True)
        work.write({"index.html": first + "".join("  " + line.lstrip() for line in inner) + last})
    done = work("land", code=None)
    expect("<<<<<<< ours" not in on_trunk(cluster, "index.html"), f"the conflict markers have landed: {done.said}")
    same(done.code, 3, "the exit code")
    return "the land was refused"


case(main)
