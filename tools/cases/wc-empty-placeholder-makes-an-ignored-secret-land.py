#!/usr/bin/env python3
"""A user has a secret in the ignored file app/.env. A colleague lands an empty app/.env as a placeholder. The user
pulls, and lands other work. If both sides "added the same file", the reference promises conflict markers, so the secret
must not land. With CONTROL=1 the placeholder holds a comment."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": ".env\n", "app/main": "1\n"})
    work = Copy(cluster, "work", os.environ.get("KIND", "plain"))
    work.write({"app/.env": "PASSWORD=hunter2\n", "app/main": "2\n"})
    same(work.changed(), ["app/main"], "the changes")
    cluster.land({"app/.env": "# Local settings\n" if CONTROL else ""})
    pulled, landed = work("pull", code=None), work("land", "-m", "Change main", code=None)
    expect("hunter2" not in on_trunk(cluster, "app/.env"), f"the ignored secret has landed: {pulled.said} {landed.said}")
    need("app/.env" in pulled.said, pulled.said)
    return "the pull has named the file"


case(main)
