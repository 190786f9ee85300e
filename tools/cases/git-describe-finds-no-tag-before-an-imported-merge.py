#!/usr/bin/env python3
"""A history with a tag and a later merge is imported with its tags.
`git describe --tags`, from which many builds take their version, must find that tag in a clone. With CONTROL=1 there is no merge."""

from links_lib import *


def main(tmp):
    cluster, source = small_cluster(tmp), new_repo(tmp / "source")
    commit(source, {"a": "0\n"})
    git_ok(source, "tag", "v1")
    git_ok(source, "switch", "-qc", "topic")
    commit(source, {"fix": "1\n"})
    git_ok(source, "switch", "-q", "main")
    git_ok(source, "merge", "-q", "--ff-only" if CONTROL else "--no-ff", "-m", "A merge", "topic")
    cluster.cli("import", "git", source, "--tags")
    until(lambda: "refs/tags/v1" in remote_refs(cluster), "the tag")
    code, said = try_git(clone(cluster, tmp / "repo"), "describe", "--tags")
    expect(code == 0 and said.startswith("v1"), f"`git describe --tags` exited {code}: {said!r}")
    return "the tag is found"


case(main)
