#!/usr/bin/env python3
"""A draft adds a file to a folder, and its submit waits for a check. The trunk renames the folder, so the draft cannot land.
"`submit --follow` exits 3 as soon as its draft conflicts." With CONTROL=1 the trunk adds a file of the same name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    token = cluster.new_token("ada")
    cluster.new_token("ci")
    cluster.land({"old/a": lines(20), "POLICY": 'direct = ["admin"]\n[check.test]\nby = "ci"\n'})
    work, colleague = Copy(cluster, "work", TRUNKLINE_TOKEN=token), Copy(cluster, "colleague")
    work.write({"old/c": "ours\n"})
    version = work.save("-m", "Add a file")
    follower = work.start("submit", "--follow")
    until(lambda: "has asked to land it" in work("draft", "show", version).said, "the submit to wait")
    if CONTROL:
        colleague.write({"old/c": "theirs\n"})
    else:
        (colleague.root / "old").rename(colleague.root / "new")
    colleague("land", "-m", "Theirs")
    with contextlib.suppress(subprocess.TimeoutExpired):
        follower.wait(20)
    expect(follower.returncode == 3, f"20 s after the land, the command's exit code is {follower.returncode}")
    return "the command has exited with code 3"


case(main)
