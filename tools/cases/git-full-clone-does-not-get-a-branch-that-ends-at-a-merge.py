#!/usr/bin/env python3
"""A user clones a trunk whose imported history has no merge. A release branch with a merge is imported later.
A plain `git fetch` must bring that branch. With CONTROL=1 the branch has no merge."""

from links_lib import *


def main(tmp):
    cluster, source = small_cluster(tmp), new_repo(tmp / "source")
    commit(source, {"a": "0\n"})
    git_ok(source, "branch", "stable")
    commit(source, {"a": "1\n"})
    git_ok(source, "switch", "-qc", "topic", "stable")
    commit(source, {"fix": "1\n"})
    git_ok(source, "switch", "-q", "stable")
    git_ok(source, "merge", "-q", "--ff-only" if CONTROL else "--no-ff", "-m", "A merge", "topic")
    cluster.cli("import", "git", source, "--ref", "main")
    until(lambda: "refs/heads/main" in remote_refs(cluster), "the import")
    repo = clone(cluster, tmp / "repo")
    cluster.cli("import", "git", source, "--ref", "main", "--branches", "stable")
    until(lambda: "refs/heads/stable" in remote_refs(cluster), "the branch")
    tries = [try_git(repo, "fetch") for _ in range(3)]
    expect(
        try_git(repo, "rev-parse", "--verify", "origin/stable")[0] == 0,
        f"three fetches exited {[code for code, _ in tries]}, and there is no origin/stable: {tries[-1][1][:200]!r}",
    )
    return "the fetch brings the branch"


case(main)
