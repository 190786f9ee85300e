#!/usr/bin/env python3
"""P160: a regional cache of a new cluster restarts, serves a token, and goes silent at once. `token revoke` must name that cache.
It is a race, so the case tries several clusters."""

from harness import *


def names_the_silent_cache(tmp, name):
    cluster = Cluster(tmp, name)
    thief = cluster.new_token("thief", "read")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.up()
    cluster.get(cache := cluster.caches[0], "/v1/head?min=0", token=thief)
    cluster.signal(cache, signal.SIGSTOP)
    command = [cluster.program, "token", "revoke", "thief", "--no-wait", "--url", cluster.replicas[0]["url"]]
    said = subprocess.run(command, env=cluster.env, capture_output=True, text=True, check=True).stderr
    cluster.signal(cache, signal.SIGCONT)
    cluster.cli("down", "--dir", cluster.dir)
    return cache["name"] in said


def main(tmp):
    for attempt in range(8):
        expect(
            names_the_silent_cache(tmp, f"cluster{attempt}"),
            "`token revoke` did not wait for a silent cache that had served the token",
        )
    return "the command named the silent cache each time"


case(main)
