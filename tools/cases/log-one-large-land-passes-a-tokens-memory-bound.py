#!/usr/bin/env python3
"""P128: a land that needs more than `total_memory_bytes` is refused, or is judged within that bound."""

from memory_lib import *

BOUND_MIB = 32


def main(tmp):
    cluster = small_cluster(tmp, replicas=1, total_memory_bytes=BOUND_MIB << 20)
    node, token, body = (
        cluster.replicas[0],
        cluster.new_token("ada"),
        land_of_many_files("large", 149_000, lambda number: f"{number}/file"),
    )
    statuses = []
    growth = growth_mib(node, lambda: statuses.append(cluster.http(node, "/v1/land", body, token=token, timeout=120).status))
    expect(growth <= 2 * BOUND_MIB, f"one land got {statuses[0]} and took {growth} MiB, and the bound is {BOUND_MIB} MiB")
    return f"the land got {statuses[0]}, and the replica grew by {growth} MiB"


case(main)
