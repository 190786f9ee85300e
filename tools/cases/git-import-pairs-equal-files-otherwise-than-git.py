#!/usr/bin/env python3
"""P26: one commit moves two equal files. After an import, `log` of each must list the commits that `git log --follow` lists."""
from git_lib import *


def main(tmp):
    cluster, source = Cluster(tmp, replicas=1, caches=1, flags=("--git-gateways", "0")), tmp / "source"
    git_ok(tmp, "init", "-q", "-b", "main", source)
    text, subjects = "".join(f"line {number}\n" for number in range(100)), ("Add the first", "Add the second", "Move both")
    for files, subject in zip(({"a": text}, {"b": text}, {"a": None, "b": None, "c": text, "d": text}), subjects):
        commit(source, files, subject)
    cluster.cli("import", "git", source)
    cluster.tell_client(3)
    for name in "cd":
        logs = cluster.cli("log", name)[1].decode(), git_ok(source, "log", "--follow", name)
        ours, gits = ([subject for subject in subjects if subject in log] for log in logs)
        expect(ours == gits, f"`log {name}` lists {ours}, and Git lists {gits}")
    return "the logs agree"


case(main)
