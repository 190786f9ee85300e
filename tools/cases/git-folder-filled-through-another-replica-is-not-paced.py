#!/usr/bin/env python3
"""A token fills its folder with 150,000 long names through one replica, while another replica is paused. It makes tiny edits
there through that replica as soon as it runs again. Another token's `git ls-remote` of /trunk.git must then answer within twenty seconds.
Refusing or slowing the first token is fine. The edits race with that replica's derivation of the folder."""
from git_lib import *

SECONDS = 20


def main(tmp):
    cluster = Cluster(tmp, replicas=3, caches=1)
    cluster.land({"app/main.c": "int main;\n"})
    mallory, url = cluster.new_token("mallory", "land", "--path", "team"), git_url(cluster, token=cluster.new_token("ada"))
    git_ok(tmp, "ls-remote", url)

    def land(replica, id, names):
        body = {"change_id": id, "base": 1, "message": "Work", "changes": [{"path": f"team/{name}", "text": ""} for name in names]}
        return cluster.http(replica, "/v1/land", body, token=mallory, timeout=60).status == 200

    step("fill the folder")
    lagging = cluster.settled()[-1]
    other = next(node for node in cluster.replicas if node != lagging)
    cluster.signal(lagging, signal.SIGSTOP)
    fill = lambda part: land(other, f"fill-{part}", [f"{part}-{n:05}".ljust(255, "x") for n in range(25_000)])
    need(all(map(fill, range(6))), "the folder was not filled")

    step("edit")
    cluster.signal(lagging, signal.SIGCONT)
    end = time.monotonic() + 10
    landed = sum(each(lambda n: time.monotonic() < end and land(lagging, f"edit-{n}", [f"edit-{n}"]), range(3000), threads=500))

    step("ls-remote")
    code, _ = run("timeout", str(SECONDS), "git", "ls-remote", url, code=None, env=os.environ | GIT_ENV)
    expect(code == 0, f"after {landed} tiny lands, another token's `git ls-remote` got no answer in {SECONDS} s")
    return f"the other token got its answer in time, after {landed} tiny lands"


case(main)
