#!/usr/bin/env python3
"""Ada has an ignored folder `env`, and has edited `tools/env`. The trunk moves that file to `env`, and removes the rule. Her pull
moves the folder to `env~local`, where its files must "stay hidden". After `pull --abort`, "an ignored file that was only moved
aside moves back". With CONTROL=1 she has not edited the file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "/env\n", "tools/env": lines(20)})
    work, colleague = Copy(cluster, "work"), Copy(cluster, "colleague")
    work.write({"env/key": "secret\n"} | ({} if CONTROL else {"tools/env": lines(21)}))
    colleague.write({"tools/env": None, "env": lines(20), ".gitignore": "/venv\n"})
    colleague("land", "-m", "Move the script")
    work("pull", code=3)
    counts = "env~local/key" in work.changed()
    work("pull", "--abort")
    is_back = work.read("env/key") == "secret\n"
    expect(not counts and is_back, f"the secret counts as new after the pull: {counts}; the abort brings it back: {is_back}")
    return "the secret stays hidden, and comes back"


case(main)
