#!/usr/bin/env python3
"""With release 0.2.0, Ada fetches Bob's open draft, and commits on top of it. The cluster is upgraded, and she pushes to `main`.
A gateway must refuse that, because it would land the draft too. With CONTROL=1 the cluster runs the current release from the start."""

from links_lib import *
from mix_lib import old_binary


def main(tmp):
    current = binary()
    os.environ["TRUNKLINE_BIN"] = current if CONTROL else old_binary()
    cluster = small_cluster(tmp)
    is_raised = lambda node: node.get("feature_level") == node.get("supported_feature_level")
    settle = lambda: until(
        lambda: all(map(is_raised, cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"])), "the feature level", 30
    )
    settle()
    cluster.land({"app/a": "0\n", "app/b": "0\n"})
    version = Person(cluster, "bob").save("experiment", {"app/a": "not ready\n"})
    repo = clone(cluster, tmp / "repo", "app")
    git_ok(repo, "fetch", "origin", f"refs/drafts/{version}")
    git_ok(repo, "switch", "-qc", "try", "FETCH_HEAD")
    commit(repo, {"b": "fixed\n"})

    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = current
    cluster.up()
    same(os.path.realpath(f"/proc/{cluster.gateways[0]['pid']}/exe"), os.path.realpath(current), "the gateway's program")
    settle()
    until(lambda: try_git(repo, "fetch")[0] == 0, "the gateway", 30)
    code, said = try_git(repo, "push", "origin", "HEAD:main")
    expect(
        cluster.get(cluster.replicas[0], f"/v1/file/{cluster.head()}/app/a") == b"0\n",
        f"the push exited {code}, and has landed Bob's open draft",
    )
    need("draft" in said, said)
    return "the draft has not landed"


case(main)
