#!/usr/bin/env python3
"""Ada fetches a draft, lands its commit alone as the gateway advises, and lands one more. She cherry-picks both lands from
`main` onto a release branch. "A push to a branch lands on it", and both commits are lands of the trunk, so the push must
be accepted. With CONTROL=1 the draft lands by `submit`."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    cluster.cli("branch", "create", "stable")
    shell(cluster, "git clone -q $APP ada; trunkline checkout bob; cd bob; echo 1 > app/g; trunkline draft save -m Fix")
    land = "trunkline submit d1; git pull -q" if CONTROL else "git pull -q --ff-only origin refs/drafts/d1; git push -q"
    shell(cluster, f"cd ada; {land}; save more 1; git push -q; git switch -q stable; git cherry-pick -x ..origin/main")
    code, said = shell(cluster, "cd ada; git push -q", must=False)
    expect(code == 0, f"the backport is refused: {' '.join(said.split())}")
    return "the backport has landed"


case(main)
