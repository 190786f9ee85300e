#!/usr/bin/env python3
"""P128: One caller's memory on a node stays within `total_memory_bytes`, which is 960 MiB.

A draft adds 140 empty files with very deep paths, and a reader lists the drafts four times at once.
With CONTROL=1 the paths are as long, but have few folders."""

from draft_lib import *
from public_lib import CONTROL, lean_cluster

FOLDERS = ("/" + "a" * 202) * 20 if CONTROL else "/a" * 2030


def main(tmp):
    use_few_cores()
    cluster = lean_cluster(tmp)
    ada, bob = Person(cluster, "ada", "--path", "team"), Person(cluster, "bob", role="read")
    ada.save("deep", {f"team/{n}{FOLDERS}": "" for n in range(140)})
    before = peak_mib(cluster.replicas[0])
    answers = each(lambda _: bob.send("GET", "/v1/drafts", timeout=90, node=cluster.replicas[0])[0], range(4))
    after = peak_mib(cluster.replicas[0])
    expect(after and after < before + 960, f"four lists of one draft ({answers}) took the replica from {before} to {after} MiB")
    need(200 in answers, f"the lists got {answers}")
    return f"the replica had {after} MiB at most"


case(main, 180)
