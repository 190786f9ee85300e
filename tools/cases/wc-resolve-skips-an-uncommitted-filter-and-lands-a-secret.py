#!/usr/bin/env python3
"""While a key conflicts, a user adds `*.key filter=git-crypt` to `.gitattributes`, writes the real key, and resolves it.
"Your uncommitted attributes can also refuse a file", so the plain key must not land. With CONTROL=1 the user resolves the
conflict first, and commits the real key by name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"deploy.key": "none\n"})
    work = Copy(cluster, "work")
    work.write({"deploy.key": "our example\n"})
    work("commit", "-m", "Set the key")
    cluster.land({"deploy.key": "their example\n"})
    work("pull", code=3)
    if CONTROL:
        work.write({"deploy.key": "our example\n"})
        work("resolve", "deploy.key")
    work.write({".gitattributes": "*.key filter=git-crypt\n", "deploy.key": "hunter2\n"})
    done = work(*(["commit", "--amend"] if CONTROL else ["resolve"]), "deploy.key", code=None)
    landed = work("land", code=None)
    expect(on_trunk(cluster, "deploy.key") != "hunter2\n", f"the plain key has landed: {done.said} {landed.said}")
    need("git-crypt" in done.said + landed.said, done.said)
    return "the key was refused"


case(main)
