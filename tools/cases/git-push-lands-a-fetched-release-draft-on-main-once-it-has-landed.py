#!/usr/bin/env python3
"""Ada fetches a colleague's draft for a release branch, which sets the version, and commits a fix on top. The draft lands
on its branch. She runs `git pull --rebase origin main`, and pushes to main. The guide promises a refusal if "the push
would bring along a fetched draft, an abandoned draft or another branch". With CONTROL=1 the draft stays open."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/VERSION": "2.0-dev\n"})
    cluster.cli("branch", "create", "release/1")
    cluster.land({"app/other": "1\n"})
    url = git_url(cluster, "app", cluster.new_token("ada"))
    shell(cluster, "trunkline checkout rita --at release/1; cd rita; echo 1.0 > app/VERSION; trunkline draft save -m Bump")
    shell(
        cluster,
        "git clone -q $APP ada; cd ada; git fetch -q origin refs/drafts/d1; git checkout -q FETCH_HEAD; save fix 1",
        APP=url,
    )
    if not CONTROL:
        time.sleep(1.1)  # A land within the second of its draft's save is a known exception.
        cluster.cli("submit", "d1")
    shell(cluster, "cd ada; git pull -q --rebase origin main")
    _, said = shell(cluster, "cd ada; git push origin HEAD:refs/heads/main", must=False)
    version = shell(cluster, "trunkline cat app/VERSION")[1]
    expect(version == "2.0-dev", f"the trunk has the release's version {version}: {said.splitlines()[0].strip()}")
    return "the release's draft has stayed off the trunk"


case(main)
