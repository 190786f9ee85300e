#!/usr/bin/env python3
"""A shared node cache in a PID namespace, as in a container, is killed while one overlay of a single small file is mounted, and another takes
its place. The 30 MB of contents that no checkout uses must be freed."""

from job_lib import *


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    land_bytes(cluster, {"small": b"text"} | {f"large/{n}": str(n).encode().ljust(100_000) for n in range(300)})
    machine = Machine(tmp, cluster, prefix=["unshare", "--pid", "--kill-child", "--mount-proc"])
    inner = int(Path(f"/proc/{machine.daemon.pid}/task/{machine.daemon.pid}/children").read_text())
    code, output = machine.shell("trunkline checkout w small --method overlay && trunkline checkout p large --method plain")
    need(code == 0, said(output))
    # The node cache's memory is a tmpfs that is mounted nowhere, and that every overlay keeps alive.
    roots = [it for it in Path(f"/proc/{inner}/fd").iterdir() if it.is_symlink() and os.readlink(it) == "/"]
    roots = [os.open(root, os.O_RDONLY) for root in roots]
    held = lambda: sum(os.stat(name, dir_fd=root).st_size for root in roots for name in os.listdir(root))
    need(held() > 25e6, "the node cache keeps its contents elsewhere")
    os.kill(inner, signal.SIGKILL), machine.daemon.wait()
    machine.start()
    time.sleep(2)
    expect(held() < 5e6, f"{held():,} bytes of memory stay in use for an overlay of 4 bytes")
    return f"{held()} bytes stay in use"


case(main)
