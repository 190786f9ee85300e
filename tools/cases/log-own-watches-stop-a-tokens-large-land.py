#!/usr/bin/env python3
"""P129, limits.md: a caller's watches "can slow down its own lands, but cannot stop them". A fleet's watches, each on a
connection of its own, fill the token's `total_memory_bytes`. The same token then lands a file of 2 MB with `trunkline land`.
The watchers that do not fit try again. The total is a tenth of the default. CONTROL=1: the watches have another token."""

import resource
import threading

from harness import *
from mix_lib import say

TOTAL_MIB, WATCHES = int(os.environ.get("TOTAL_MIB", 96)), int(os.environ.get("WATCHES", 2100))
RETRIES_PER_S = float(os.environ.get("RETRIES_PER_S", 30))


def main(tmp):
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(files_max > WATCHES + 500, "the limit on open files is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    cluster = Cluster(tmp, replicas=1, caches=1, flags=("--git-gateways", "0"))
    if TOTAL_MIB:
        cluster.cli("down", "--dir", cluster.dir)
        path = cluster.dir / "cache-1" / "node.toml"
        text = path.read_text()
        text += "" if "[admission]" in text else "\n[admission]\n"
        path.write_text(text.replace("[admission]\n", f"[admission]\ntotal_memory_bytes = {TOTAL_MIB << 20}\n"))
        cluster.up()
    cluster.land({"first": "text"})
    cache, token, work, links = cluster.caches[0], cluster.new_token("ci"), tmp / "work", []
    watcher = cluster.new_token("other") if os.environ.get("CONTROL") else token
    cluster.cli("checkout", work, TRUNKLINE_TOKEN=token)
    (work / "new").write_bytes(rng.randbytes(int(os.environ.get("LAND_BYTES", 2_000_000))))
    cluster.cli("commit", "-m", "A file", cwd=work, TRUNKLINE_TOKEN=token)

    def watch():
        with contextlib.suppress(OSError):
            links.append(socket.create_connection(("127.0.0.1", int(cache["url"].rpartition(":")[2])), 5))
            links[-1].sendall(f"GET /v1/watch?from=2 HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {watcher}\r\n\r\n".encode())
            return b" 200 " in links[-1].recv(999)

    def keep_retrying():
        while not time.sleep(1 / RETRIES_PER_S):
            watch()

    step(f"{sum(bool(watch()) for _ in range(WATCHES))} watches were accepted")
    threading.Thread(target=keep_retrying, daemon=True).start()
    time.sleep(8)
    began = time.monotonic()
    code, said = say(cluster, "land", cwd=work, TRUNKLINE_TOKEN=token)
    took = time.monotonic() - began
    expect(code == 0, f"beside its token's watches, a land exited {code} after {took:.0f} s: {said[-400:]}")
    return f"the land took {took:.1f} s"


case(main, 200)
