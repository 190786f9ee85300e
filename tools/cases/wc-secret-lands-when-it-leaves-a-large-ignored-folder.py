#!/usr/bin/env python3
"""`land -m` refuses if "a moved folder has a new file that a rule hid under the folder's old name", or if "a new file was ignored
in another folder ... when a command last looked" (docs/reference/working-copies.md).

A rule hides /private, which holds 300 notes. A user runs `status`, and moves private/old/keys/ to deploy/keys/. The key in it
must not land. With CONTROL=1 there are 3 notes."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/private\n", "deploy/run": lines(20)})
    work = Copy(cluster, "work")
    work.write({"private/old/keys/prod.pem": "secret\n"})
    work.write({f"private/note{number}": "a note\n" for number in range(3 if CONTROL else 300)})
    same(work.changed(), [], "the changes")
    (work.root / "private/old/keys").rename(work.root / "deploy/keys")
    work.write({"deploy/run": lines(21)})
    done = work("land", "-m", "Edit the script", code=None)
    expect(on_trunk(cluster, "deploy/keys/prod.pem") is None, f"the ignored file has landed: {done.said}")
    need("prod.pem" in done.said, done.said)
    return "the command has named the file"


case(main)
