#!/usr/bin/env python3
"""A user adds `*.key filter=git-crypt` to `.gitattributes`, writes a key, and commits the key's folder. Git would
encrypt the key. "Each attribute in `.gitattributes` that changes what Git would store ... is obeyed, or the command
refuses the file", so the plain key must not land. With CONTROL=1 the user commits all files."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitattributes": "*.pem filter=git-crypt\n", "app/main": "1\n"})
    work = Copy(cluster, "work")
    work.write({".gitattributes": "*.pem filter=git-crypt\n*.key filter=git-crypt\n", "app/deploy.key": "hunter2\n"})
    done = work("commit", "-m", "Add the key", "." if CONTROL else "app", code=None)
    work("land", code=None)
    expect(on_trunk(cluster, "app/deploy.key") is None, f"the plain key has landed after: {done.said}")
    need("git-crypt" in done.said, done.said)
    return "the commit was refused"


case(main)
