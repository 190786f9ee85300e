#!/usr/bin/env python3
"""A token makes many tiny edits at once in its small folder, and meanwhile fills that folder with 150,000 long names in one push.
No node is paused. Another token's `git ls-remote` of /trunk.git must then answer within twenty seconds.
Refusing or slowing the first token is fine. The edits race with the land that fills the folder."""
import threading

from git_lib import *

SECONDS = 20


def main(tmp):
    cluster = Cluster(tmp, replicas=3, caches=1)
    cluster.land({"team/README": "Ours\n"})
    mallory, url = cluster.new_token("mallory", "land", "--path", "team"), git_url(cluster, token=cluster.new_token("ada"))
    git_ok(tmp, "ls-remote", url)
    repo = clone(cluster, tmp / "repo", "team", mallory)
    empty = git_ok(repo, "hash-object", "-w", "--stdin")
    entries = "".join(f"100644 blob {empty}\t{f'{n:06}'.ljust(255, 'x')}\n" for n in range(150_000))
    tree = git_ok(repo, "mktree", stdin=entries.encode())
    fill = git_ok(repo, "commit-tree", "-p", "HEAD", "-m", "Fill", tree)
    replica, pushed, said = cluster.settled()[-1], threading.Event(), []

    def push():
        said.append(try_git(repo, "push", "origin", f"{fill}:refs/heads/main")[1])
        pushed.set()

    def edit(writer):
        numbers = []
        while not pushed.is_set():
            name = f"edit-{writer}-{len(numbers)}"
            body = {"change_id": name, "base": 1, "message": "Work", "changes": [{"path": f"team/{name}", "text": ""}]}
            reply = cluster.http(replica, "/v1/land", body, token=mallory, timeout=60)
            numbers.append(json.loads(reply.body)["seq"] if reply.status == 200 else 0)
        return numbers

    step("edit and fill")
    threading.Thread(target=push).start()
    numbers = sum(each(edit, range(900), threads=900), [])
    need("Landed as " in said[0], f"the folder was not filled: {said[0][-200:]}")
    filled = int(said[0].split("Landed as ")[1].split(".")[0])
    later = sum(number > filled for number in numbers)

    step("ls-remote")
    code, _ = run("timeout", str(SECONDS), "git", "ls-remote", url, code=None, env=os.environ | GIT_ENV)
    expect(code == 0, f"{later} tiny lands followed the fill, and another token's `git ls-remote` got no answer in {SECONDS} s")
    return f"the other token got its answer in time, after {later} tiny lands had followed the fill"


case(main, 300)
