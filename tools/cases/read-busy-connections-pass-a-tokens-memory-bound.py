#!/usr/bin/env python3
"""P128: a token's requests and the connections that carry them stay within `total_memory_bytes` together."""

import resource
import socket

from memory_lib import *

BOUND_MIB, CONNECTIONS, BODY_BYTES = 64, 1700, 20_000


def main(tmp):
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(files_max > 4 * CONNECTIONS, "the limit on open files is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    cluster = small_cluster(tmp, replicas=1, total_memory_bytes=BOUND_MIB << 20)
    node, token, links = cluster.replicas[0], cluster.new_token("ada"), []
    unfinished = (
        f"POST /v1/land HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {BODY_BYTES + 1}\r\n\r\n"
        + " " * BODY_BYTES
    )

    def connect_all():
        for _ in range(CONNECTIONS):
            links.append(socket.create_connection(("127.0.0.1", int(node["url"].rpartition(":")[2]))))
            links[-1].sendall(unfinished.encode())
        time.sleep(3)

    growth = growth_mib(node, connect_all)
    expect(
        growth <= BOUND_MIB, f"{CONNECTIONS} connections with a request each took {growth} MiB, and the bound is {BOUND_MIB} MiB"
    )
    return f"the replica grew by {growth} MiB"


case(main)
