#!/usr/bin/env python3
"""`land -m` refuses if "a moved folder has a new file that a rule hid under the folder's old name", or if "a new file was ignored
in another folder ... when a command last looked" (docs/reference/working-copies.md).

A rule hides /private. A user runs `status`, and moves private/keys/ to deploy/keys/. The key in it must not land.
With CONTROL=1 the rule names /private/keys itself."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/private/keys\n" if CONTROL else "/private\n", "deploy/run": lines(20)})
    work = Copy(cluster, "work")
    work.write({"private/keys/prod.pem": "secret\n"})
    same(work.changed(), [], "the changes")
    (work.root / "private/keys").rename(work.root / "deploy/keys")
    work.write({"deploy/run": lines(21)})
    done = work("land", "-m", "Edit the script", code=None)
    expect(on_trunk(cluster, "deploy/keys/prod.pem") is None, f"the ignored file has landed: {done.said}")
    need("prod.pem" in done.said, done.said)
    return "the command has named the file"


case(main)
