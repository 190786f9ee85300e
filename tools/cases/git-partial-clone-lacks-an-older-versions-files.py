#!/usr/bin/env python3
"""A partial clone that has fetched any version of a draft gets its files from any gateway."""

import signal

from draft_lib import Person
from git_lib import git_ok, git_url, try_git
from harness import Cluster, case, expect


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"a": "landed\n"})
    for text in ("first\n", "second\n"):
        Person(cluster).save("fix", {"a": text})
    git_ok(tmp, "clone", "--filter=blob:none", git_url(cluster), "job")
    git_ok(tmp / "job", "fetch", "origin", "refs/drafts/d1:older")
    cluster.signal(cluster.gateways[0], signal.SIGKILL)
    cluster.wipe(cluster.gateways[0])
    cluster.up()
    code, said = try_git(tmp / "job", "checkout", "older")
    expect(code == 0, said)
    return "the older version is checked out"


case(main)
