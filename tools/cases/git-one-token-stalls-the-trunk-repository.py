#!/usr/bin/env python3
"""A token that may land only in its own folder fills it with 60,000 long names, makes tiny edits there for ten seconds, and stops.
Another token's `git ls-remote` of /trunk.git must then answer within ten seconds. Refusing or slowing the first token is fine."""
from git_lib import *

SECONDS = 10


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/main.c": "int main;\n"})
    mallory, url = cluster.new_token("mallory", "land", "--path", "team"), git_url(cluster, token=cluster.new_token("ada"))
    git_ok(tmp, "ls-remote", url)

    def land(id, names):
        body = {"change_id": id, "base": 1, "message": "Work", "changes": [{"path": f"team/{name}", "text": ""} for name in names]}
        return cluster.http(cluster.caches[0], "/v1/land", body, token=mallory, timeout=60).status == 200

    step("fill the folder")
    for part in range(3):
        need(land(f"fill-{part}", [f"{part}-{n:05}".ljust(255, "x") for n in range(20_000)]), "the folder was not filled")
    git_ok(tmp, "ls-remote", url)

    step("edit")
    end = time.monotonic() + SECONDS
    landed = sum(each(lambda n: time.monotonic() < end and land(f"edit-{n}", [f"edit-{n}"]), range(3000)))

    step("ls-remote")
    code, _ = run("timeout", str(SECONDS), "git", "ls-remote", url, code=None, env=os.environ | GIT_ENV)
    expect(code == 0, f"after {landed} tiny lands, another token's `git ls-remote` got no answer in {SECONDS} s")
    return "the other token got its answer in time"


case(main)
