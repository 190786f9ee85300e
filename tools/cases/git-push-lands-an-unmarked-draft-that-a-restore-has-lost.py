#!/usr/bin/env python3
"""Ada fetches Bob's open draft from release 0.2.0, and commits on top of it. The new program restores a backup from before
the draft, and she pushes to `main`. That must not land the draft. CONTROL=1 upgrades the cluster instead of restoring it."""

from links_lib import *
from servers_lib import old_cluster


def main(tmp):
    cluster = old_cluster(tmp, replicas=1, caches=1)
    is_raised = lambda node: node.get("feature_level") == node.get("supported_feature_level")
    until(
        lambda: all(map(is_raised, cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"])),
        "the newest feature level",
        30,
    )
    cluster.land({"app/a": "0\n", "app/b": "0\n"})
    cluster.cli("backup", tmp / "backup")
    version = Person(cluster, "bob").save("experiment", {"app/a": "not ready\n"})
    repo = clone(cluster, tmp / "repo", "app")
    git_ok(repo, "fetch", "origin", f"refs/drafts/{version}")
    git_ok(repo, "switch", "-qc", "try", "FETCH_HEAD")
    commit(repo, {"b": "fixed\n"})

    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = binary()
    if not CONTROL:
        shutil.rmtree(cluster.dir)
        cluster.cli("restore", tmp / "backup", "--dir", cluster.dir)
    cluster.up()
    git_ok(repo, "remote", "set-url", "origin", cluster.cli("git-url", "app", "--with-token")[1].decode().strip())
    until(lambda: try_git(repo, "fetch")[0] == 0, "the gateway", 30)
    code, said = try_git(repo, "push", "origin", "HEAD:main")
    expect(
        cluster.get(cluster.replicas[0], f"/v1/file/{cluster.head()}/app/a") == b"0\n",
        f"the push exited {code}, and has landed Bob's draft",
    )
    need("draft" in said, said)
    return "the draft has not landed"


case(main)
