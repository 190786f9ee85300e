#!/usr/bin/env python3
"""A job in UTC has its token's name as Git's author. It commits and pushes for review within one second,
and adds a commit. Another token pushes both to main. No draft was fetched, so the push must land.
CONTROL=1 waits two seconds before the first push."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/f": "start\n"})
    url = git_url(cluster, "app").replace(cluster.token, cluster.new_token("bot"))
    job = lambda script, **more: shell(
        cluster, f"unset GIT_AUTHOR_DATE GIT_COMMITTER_DATE; cd job; {script}", TZ="UTC", GIT_AUTHOR_NAME="bot", **more
    )
    shell(cluster, "git clone -q $APP job", APP=url)
    time.sleep(2.02 - time.time() % 1)
    job(f"save a 1; sleep {2 * CONTROL}; git push -q origin HEAD:refs/for/main; save b 1")
    code, said = job("git push $APP HEAD:refs/heads/main", must=False)
    expect(code == 0, f"the job's own commit is taken for a fetched draft: {said}")
    return "the job's commits landed"


case(main)
