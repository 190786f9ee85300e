#!/usr/bin/env python3
"""Two tokens each fill their share of the room for policies with comments. Another team's first policy must still land."""
from draft_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    ada, mallory, trudy = (Person(cluster, name) for name in ("ada", "mallory", "trudy"))

    def land(person, folder, size):
        files = changes({f"{folder}/POLICY": "#" * size})
        return person.ask("POST", "/v1/land", {"base": cluster.head(), "change_id": folder, "message": "A policy", "changes": files})

    for person in (mallory, trudy):
        for size in (250_000, 10_000, 400):
            refusal = next((got for n in range(200) if (got := land(person, f"{person.name}-{size}-{n}", size))[0] != 200), None)
            need(refusal and refusal[0] == 413, f"the room did not run out: {refusal}")
    status, answer = land(ada, "search", 1000)
    expect(status == 200, f"another team's first policy got {status} {answer}")
    return "there was room for another team"


case(main)
