#!/usr/bin/env python3
"""P129: the largest land of one token does not delay the small lands of another."""

import threading

from log_lib import *


def land_of_many_files(name, count, path_of):
    return {
        "change_id": name,
        "base": 0,
        "changes": [{"path": f"{name}/{path_of(number)}", "text": ""} for number in range(count)],
    }


def main(tmp):
    cluster = small_cluster(tmp, replicas=1)
    node, ada, bob = cluster.replicas[0], cluster.new_token("ada"), cluster.new_token("bob")

    def small_land_s():
        name, began = os.urandom(8).hex(), time.monotonic()
        cluster.http(node, "/v1/land", land_of_many_files(name, 1, str), token=bob, timeout=30)
        return time.monotonic() - began

    usual_s, body, beside_s = (
        max(small_land_s() for _ in range(200)),
        land_of_many_files("large", 149_000, lambda number: f"{number}/f"),
        [],
    )
    large = threading.Thread(target=lambda: cluster.http(node, "/v1/land", body, token=ada, timeout=120))
    large.start()
    while large.is_alive():
        beside_s.append(small_land_s())
    until(lambda: cluster.http(node, "/v1/change/large").status == 200, "the large land")
    expect(
        max(beside_s) <= usual_s + 0.05,
        f"the slowest small land took {max(beside_s):.2f} s beside the large land, and {usual_s:.2f} s before it",
    )
    return f"the slowest small land took {max(beside_s):.2f} s"


case(main)
