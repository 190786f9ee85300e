#!/usr/bin/env python3
"""A token that may land only in its own folder lands two files of 8 GiB that hold almost only zeros, and so uploads next to nothing.
Another token's `git ls-remote` of /trunk.git must then answer within five seconds. Refusing the first token is fine."""
from git_lib import *

SECONDS = 5


def main(tmp):
    cluster, work = Cluster(tmp, replicas=1, caches=1), tmp / "work"
    cluster.land({"team/README": "Ours\n"})
    mallory, url = cluster.new_token("mallory", "land", "--path", "team"), git_url(cluster, token=cluster.new_token("ada"))
    git_ok(tmp, "ls-remote", url)

    step("land")
    cluster.cli("checkout", work, "team")
    for name in "ab":
        (work / "team" / name).write_text(name)
        os.truncate(work / "team" / name, 8 << 30)
    cluster.cli("commit", "-m", "Zeros", cwd=work)
    cluster.cli("land", cwd=work, code=None, TRUNKLINE_TOKEN=mallory)

    step("ls-remote")
    code, _ = run("timeout", str(SECONDS), "git", "ls-remote", url, code=None, env=os.environ | GIT_ENV)
    expect(code == 0, f"after one small upload, another token's `git ls-remote` got no answer in {SECONDS} s")
    return "the other token got its answer in time"


case(main, seconds=300)
