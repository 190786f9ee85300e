#!/usr/bin/env python3
"""One job checks out as much as the shared node cache's memory holds, and keeps its overlay. It must get only its share of that memory."""
from job_lib import *

MEMORY_BYTES = 32 << 20


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    land_bytes(cluster, {f"large/{n}": str(n).encode().ljust(100_000) for n in range(300)})
    machine = Machine(tmp, cluster, TRUNKLINE_CACHE_MEMORY_BYTES=str(MEMORY_BYTES))
    code, output = machine.job("checkout", "w", "--method", "overlay", uid=MALLORY)
    need(code == 0, said(output))
    roots = [it for it in Path(f"/proc/{machine.daemon.pid}/fd").iterdir() if it.is_symlink() and os.readlink(it) == "/"]
    held = max(sum(os.lstat(root / name).st_size for name in os.listdir(root)) for root in roots)
    expect(held <= MEMORY_BYTES / 2, f"one job holds {held:,} of {MEMORY_BYTES:,} bytes of memory")
    return f"one job holds {held:,} bytes"


case(main)
