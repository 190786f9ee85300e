#!/usr/bin/env python3
"""After a purge, a job fetches `HEAD` and `main` into an empty repository. A load balancer sends the listing to one gateway, and the request for the pack to another.
The fetch must fail or bring its refs. With CONTROL=1 one gateway gets both."""

from links_lib import *


def main(tmp):
    cluster = small_cluster(tmp, "--git-gateways", "2")
    leak = cluster.land({"app/key": "secret\n"})
    cluster.land({"app/key": "none\n"})
    cluster.land({"app/a": "1\n"})
    cluster.cli("purge", "app/key", "--at", str(leak), "--reason", "A leak")
    until(lambda: "done" in try_cli(cluster, "purge", "status")[1], "the purge", 60)
    url = load_balancer(cluster, "app", cluster.token, lambda method, body: int(b"command=fetch" in body and not CONTROL))
    repo = new_repo(tmp / "job")
    code, said = try_git(repo, "fetch", url, "HEAD", "main:refs/remotes/origin/main")
    need(code == 0 or "purge" in said, said)
    expect(
        code != 0 or try_git(repo, "rev-parse", "--verify", "origin/main")[0] == 0,
        f"the fetch exited 0, but there is no origin/main: {said[-130:]!r}",
    )
    return "the fetch has failed or brought its refs"


case(main)
