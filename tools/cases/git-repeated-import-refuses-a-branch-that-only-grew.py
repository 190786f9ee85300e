#!/usr/bin/env python3
"""Between two imports, Git's `stable` is fast-forwarded along `main`, and `main` is fast-forwarded to `develop`. Both
branches then get a commit. Nothing is rewritten. "To bring in newer Git commits, update the clone and run the same
command again." With CONTROL=1 the first import is left out."""

from access_lib import *


def main(tmp):
    cluster, repo = small(tmp), tmp / "repo"
    run("git", "init", "-q", "-b", "main", repo)

    def commit(branch, name):
        git(repo, "checkout", "-q", *(["-B"] if name == "first" else []), branch)
        (repo / name).write_text(name)
        git(repo, "add", name)
        git(repo, "-c", "user.name=Ada", "-c", "user.email=ada@example.com", "commit", "-qm", name)

    bring = lambda: Person(cluster).cli("import", "git", repo, "--ref", "main", "--branches", "*", code=0)[1]
    commit("main", "first")
    git(repo, "branch", "stable"), git(repo, "branch", "develop")
    commit("develop", "feature")
    if not CONTROL:
        bring()
    git(repo, "fetch", "-q", ".", "develop:main", "develop:stable")
    commit("stable", "stable.txt"), commit("develop", "develop.txt")
    report = bring()
    lacking = [name for name in ("stable", "develop") if Person(cluster).file(name, f"{name}.txt") is None]
    expect(not lacking, f"{lacking} lack their newest commits: {report!r}")
    return "both branches have Git's newest commits"


case(main)
