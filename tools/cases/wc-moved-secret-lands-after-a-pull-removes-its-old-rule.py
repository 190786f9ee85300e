#!/usr/bin/env python3
"""A user moves a folder with an ignored secret, pulls a land that removes the secret's rule, and lands. "A command that
brings or removes an ignore rule neither loses nor lands a file because of it." With CONTROL=1 the pulled land keeps the
rule."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/app/local.env\n", "app/server.py": lines(20)})
    work = Copy(cluster, "work")
    work.write({"app/local.env": "secret\n"})
    (work.root / "app").rename(work.root / "service")
    cluster.land({".gitignore": "/app/local.env\n*.o\n" if CONTROL else "*.o\n"})
    pulled, landed = work("pull"), work("land", "-m", "Rename the folder", code=None)
    expect(on_trunk(cluster, "service/local.env") is None, f"the secret is on the trunk: {pulled.said} {landed.said}")
    return "the secret has not landed"


case(main)
