#!/usr/bin/env python3
"""A script gives 100 commits of one file the same author's date, and asks for review. The lower half is pushed to `main`,
and then the upper half. The second push should take about as long as the first, as it does in release 0.2.0, but it compares
each of its commits with each land. With CONTROL=1 each commit has its own date."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/a": "".join(f"line {line}\n" for line in range(3000))})
    date = f"$(({int(time.time()) - 200} + i * {int(CONTROL)})) +0000"
    edit = f'sed -i "s/^line ${{i}}0$/edit $i/" a; git commit -qam "Edit $i" --date "{date}"'
    shell(cluster, f"git clone -q $APP bot; cd bot; for i in $(seq 100); do {edit}; done; git push -q origin HEAD:refs/for/main")

    def seconds_to_push(commit, limit):
        start = time.monotonic()
        code, said = shell(cluster, f"timeout {limit} git -C bot push -q origin {commit}:refs/heads/main", must=False)
        need(code in (0, 124), said)
        return time.monotonic() - start

    first = seconds_to_push("HEAD~50", 60)
    limit = 2 + 5 * first
    second = seconds_to_push("HEAD", limit)
    expect(second < limit, f"the lower half took {first:.1f} s, and the upper half over {limit:.1f} s")
    return f"the halves took {first:.1f} s and {second:.1f} s"


case(main, 300)
