#!/usr/bin/env python3
"""The gateway's messages advise to land with `git push origin HEAD:main`. That must also work from a detached HEAD, as in a CI job.
With CONTROL=1 HEAD is on a branch."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/a": "0\n"})
    repo = clone(cluster, tmp / "repo", "app")
    if not CONTROL:
        git_ok(repo, "switch", "-q", "--detach")
    commit(repo, {"a": "1\n"})
    refusal = try_git(repo, "push", "origin", "HEAD:refs/heads/topic")[1]
    need(advice := re.search(r"land with `git (push [^`]+)`", refusal), refusal)
    code, said = try_git(repo, *advice[1].split())
    expect(code == 0, f"the advised `git {advice[1]}` exited {code}: {said[:120]!r}")
    return "the advised push lands"


case(main)
