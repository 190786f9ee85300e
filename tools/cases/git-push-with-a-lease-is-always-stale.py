#!/usr/bin/env python3
"""A clone is up to date, and adds one commit. `git push --force-with-lease` must land it."""

from git_lib import *


def main(tmp: Path) -> str:
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "a\n"})
    repo = clone(cluster, tmp / "clone", "app")
    commit(repo, {"b": "b\n"})
    code, said = try_git(repo, "push", "--force-with-lease")
    expect(code == 0, f"Git says {' '.join(said.split())!r}")
    return "the push landed"


case(main)
