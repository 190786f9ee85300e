#!/usr/bin/env python3
"""A user tracks a new demo/.env, and deletes it again. The secret app/.env has always been ignored. "A rule hides only files
that were never tracked", so no command may offer to track that secret, and `release` must work.
With CONTROL=1 the secret has another ignored name."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": "*.env\n", "app/main": "1\n", "demo/main": "2\n"})
    work = Copy(cluster, "work")
    work.write({"app/local.env" if CONTROL else "app/.env": "PASSWORD=hunter2\n", "demo/.env": "DEMO=1\n"})
    work("track", "demo/.env")
    work.write({"demo/.env": None, "demo/main": "3\n"})
    landed, released = work("land", "-m", "Change the demo"), work.release()
    expect(released.code == 0, f"the secret passes for unlanded work: {landed.said} {released.said}")
    return "the working copy was released"


case(main)
