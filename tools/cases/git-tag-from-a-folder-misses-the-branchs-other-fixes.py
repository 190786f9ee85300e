#!/usr/bin/env python3
"""A release has a fix outside a folder. A tag of that release from the folder's clone must have the fix, or be refused."""

from git_lib import *


def main(tmp: Path) -> str:
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "a\n", "lib/b": "b\n"})
    cluster.cli("branch", "create", "rel")
    app, lib = (clone(cluster, tmp / folder, folder) for folder in ("app", "lib"))
    commit(lib, {"b": "fixed\n"})
    git_ok(lib, "push", "origin", "HEAD:rel")
    git_ok(app, "fetch")
    git_ok(app, "tag", "v1", "origin/rel")
    code, _ = try_git(app, "push", "origin", "v1")
    if code != 0:
        return "the tag was refused"
    at = cluster.json("tag", "list")["tags"][0]["at"]
    expect(at == "rel@1", f"the tag names {at}, and not rel@1")
    return "the tag has the fix"


case(main)
