#!/usr/bin/env python3
"""One token keeps thousands of idle connections open. The replica must not grow by more than `total_memory_bytes`."""
import resource
from log_lib import *

BOUND_MIB, CONNECTIONS = 64, 8000


def main(tmp):
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(files_max > 2 * CONNECTIONS, "the limit on open files is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    cluster = small_cluster(tmp, replicas=1, total_memory_bytes=BOUND_MIB << 20)
    node, reader = cluster.replicas[0], cluster.new_token("reader", "read")
    resident_mib = lambda: int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10

    def connect(_):
        link = http.client.HTTPConnection(node["url"].split("/")[2], timeout=10)
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", "/v1/head?min=0", headers={"Authorization": f"Bearer {reader}"})
            link.getresponse().read()
        return link

    before = resident_mib()
    links = each(connect, range(CONNECTIONS))
    growth = resident_mib() - before
    expect(growth <= BOUND_MIB, f"{len(links)} idle connections took {growth} MiB, and the bound is {BOUND_MIB} MiB")
    return f"the replica grew by {growth} MiB"

case(main)
