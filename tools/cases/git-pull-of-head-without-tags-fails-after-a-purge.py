#!/usr/bin/env python3
"""A clone without tags has `branch.main.merge = HEAD` and `followRemoteHEAD = never`. After any purge, every pull with a newer Git fails.
An older Git sends the same listing, so here it gives a newer version. CONTROL=1 purges nothing."""

from git_shell_lib import *


def main(tmp):
    c = Cluster(tmp, replicas=1, caches=1)
    c.land({"app/a": "1"})
    shell(
        c,
        "git clone -q --no-tags $APP app; cd app; git config branch.main.merge HEAD; git config remote.origin.followRemoteHEAD never",
    )
    CONTROL or purge_elsewhere(c)
    c.land({"app/b": "1"})
    code, said = shell(c, "cd app; git pull -q || git pull -q; test -f b", must=False, GIT_USER_AGENT="git/2.56.0")
    expect(code == 0, f"the pull fails twice: {said[-110:]!r}")
    return "the pull worked"


case(main)
