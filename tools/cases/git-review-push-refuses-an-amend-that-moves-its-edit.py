#!/usr/bin/env python3
"""P89: an author amends a commit so that its new line is at another place of the same file. A plain push must save a new version of the draft."""
from git_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/steps": "a\nb\nc\nd\n"})
    repo = clone(cluster, tmp / "repo", "app")
    commit(repo, {"steps": "check\na\nb\nc\nd\n"}, "Add a check")
    draft = git_ok(repo, "push", "origin", "HEAD:refs/for/main").split("Saved the draft ")[1].split()[0]
    commit(repo, {"steps": "a\nb\nc\nd\ncheck\n"}, "Add a check", "--amend")
    code, said = try_git(repo, "push", "origin", "HEAD:refs/for/main")
    expect(code == 0 and draft in said, f"the push of the amend saved no version of {draft}: {said[-300:]}")
    return "the amend became a new version"


case(main)
