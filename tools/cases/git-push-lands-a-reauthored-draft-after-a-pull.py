#!/usr/bin/env python3
"""Ada fetches her draft, puts her own address into its commit, and commits on top. A colleague changes another line of one of
the draft's files. She pulls and pushes. "The gateway refuses a push that would land the draft beneath another commit."
With CONTROL=1 the colleague changes another file."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "".join(f"{line}\n" for line in range(30))})
    draft = "echo 1 > app/stray; sed -i 1s/.*/first/ app/f; trunkline draft save -m Try"
    shell(cluster, f"trunkline checkout work; cd work; {draft}")
    shell(cluster, "git clone -q $APP ada; cd ada; git pull -q --ff-only origin refs/drafts/d1")
    name = shell(cluster, "git -C ada log -1 --format=%an")[1]
    ada = {"GIT_COMMITTER_NAME": name, "GIT_COMMITTER_EMAIL": "ada@example.com"}
    shell(cluster, f"cd ada; git commit -q --amend --no-edit --author '{name} <ada@example.com>'; save mine 1", **ada)
    cluster.land({"app/g" if CONTROL else "app/f": "".join(f"{line}\n" for line in range(31))})
    shell(cluster, "git -C ada pull -q --rebase", **ada)
    code, said = shell(cluster, "git -C ada push", must=False)
    expect(code != 0, "the push has landed the draft beneath her commit")
    need("of a draft" in said, said)
    return "the draft has stayed off the trunk"


case(main)
