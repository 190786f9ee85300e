#!/usr/bin/env python3
"""P212: "With any one slow node or a slow blob store, the 99th percentile of lands [...] is within twice that with the node
dead, plus 100 ms."

Many small files land on a release branch, and a draft brings the same files to the trunk. The second of two blob stores then
takes 0.4 s for each request. The submit must not wait for it. With CONTROL=1 that store is down instead."""

from bucket_lib import Bucket, Person
from core_lib import *
from mix_lib import say

FILES = 5000


def main(tmp):
    second, cluster = Bucket(), small_cluster(tmp, replicas=1, caches=1, flags=NO_SEARCH)
    table = second.describe(tmp / "second.toml").read_text().replace("[store.", "[second_store.")
    table = table.replace('"secret"', f'"{tmp}/secret"')
    reconfigure(cluster, lambda text: text.replace("stored_keep_s = 600", "stored_keep_s = 0") + "\n" + table)
    cluster.land({"a": "1"})
    cluster.cli("branch", "create", "release", "--at", "1")
    files = {f"data/{n}": rng.randbytes(8).hex() for n in range(FILES)}
    for at in range(0, FILES, 250):
        part = [{"path": path, "text": text} for path, text in list(files.items())[at : at + 250]]
        status, answer = send_land(cluster, cluster.replicas[0], f"part-{at}", 0, part, branch="release")
        need(status == 200, f"a land on the branch got {status} {answer}")
    version = Person(cluster).save("port", files)
    until(lambda: len(second.objects) > 2 * FILES, "the stores to be filled", 200)
    wait_until_dropped(cluster, 120)
    time.sleep(3)

    step("submit")
    second.refuse = lambda _: (500, "InternalError", "Down") if CONTROL else time.sleep(0.4)
    time.sleep(3)
    began = time.monotonic()
    code, output = say(cluster, "submit", version)
    took = time.monotonic() - began
    # Each 512 files wait a second for the slow store.
    expect(code == 0 and took < FILES // 512, f"`submit` exits with {code} after {took:.0f} s: {output:.200}")
    return f"the draft landed after {took:.0f} s"


case(main, 400)
