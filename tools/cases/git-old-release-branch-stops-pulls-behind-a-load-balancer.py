#!/usr/bin/env python3
"""After an import with merges, a branch is cut before the newest merge. A load balancer sends listings to one gateway, and requests for packs to another.
The limitations say that a fetch can then fail once, and works when it is repeated."""

from links_lib import *


def main(tmp):
    cluster, source = small_cluster(tmp, "--git-gateways", "2"), new_repo(tmp / "source")
    commit(source, {"app/a": "0\n"})
    for topic in ("one", "two"):
        git_ok(source, "switch", "-qc", topic)
        commit(source, {f"app/{topic}": "1\n"})
        git_ok(source, "switch", "-q", "main")
        git_ok(source, "merge", "-q", "--no-ff", "-m", "A merge", topic)
        commit(source, {"app/a": f"after {topic}\n"})
    cluster.cli("import", "git", source)  # The merges are the lands 2 and 4.
    url = load_balancer(cluster, None, cluster.token, lambda method, body: int(method == "POST" and not CONTROL))
    git_ok(tmp, "clone", "-q", url, "repo")
    cluster.cli("branch", "create", "release/1", "--at", "3")
    cluster.land({"app/new": "1\n"})
    pulls = [try_git(tmp / "repo", "pull", "--rebase") for _ in range(5)]
    expect(
        (tmp / "repo/app/new").exists(),
        f"five pulls exited {[code for code, _ in pulls]}, and `main` lacks the new land: {pulls[-1][1].splitlines()[-3:]}",
    )
    return "the clone goes on pulling"


case(main)
