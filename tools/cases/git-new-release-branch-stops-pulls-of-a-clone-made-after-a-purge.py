#!/usr/bin/env python3
"""After an import with a merge and a purge, a plain clone is shallow. A branch is then cut at a land between the merge and the leak.
Existing clones past the purged commit go on pulling (P367), and an old branch must not stop `main`. With DEPTH=1 there is no purge, and the clone is shallow by choice."""

from links_lib import *


def main(tmp):
    cluster, source = small_cluster(tmp), new_repo(tmp / "source")
    commit(source, {"app/a": "0\n"})
    git_ok(source, "switch", "-qc", "topic")
    commit(source, {"app/topic": "1\n"})
    git_ok(source, "switch", "-q", "main")
    git_ok(source, "merge", "-q", "--no-ff", "-m", "A merge", "topic")
    commit(source, {"app/a": "1\n"})
    cluster.cli("import", "git", source)  # The merge is land 2 of 3.
    leak, clean = cluster.land({"app/key": "secret\n"}), cluster.land({"app/key": "none\n"})
    flags = ["--depth", "1", "--no-single-branch"] if os.environ.get("DEPTH") else []
    if not flags:
        cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
        until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    need(any(try_git(tmp, "clone", *flags, git_url(cluster), "repo")[0] == 0 for _ in range(2)), "the clone has failed twice")

    cluster.cli("branch", "create", "release/1", "--at", str(clean if CONTROL else 3))
    cluster.land({"app/new": "1\n"})
    pulls = [try_git(tmp / "repo", "pull", "--rebase", *more) for more in ([], [], ["--update-shallow"])]
    expect(
        (tmp / "repo/app/new").exists(),
        f"three pulls exited {[code for code, _ in pulls]}, and `main` lacks the new land: {pulls[-1][1][:90]}",
    )
    return "the clone goes on pulling"


case(main)
