#!/usr/bin/env python3
"""A Git gateway's disk fills, so that it discards its database and starts afresh. Its port must stay open meanwhile,
so that every request gets an answer. The case needs root, and is a race."""
import threading
from harness import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    data, log = Path(cluster.gateways[0]["data_dir"]), cluster.dir / "git-1/node.log"
    cluster.signal(cluster.gateways[0], signal.SIGTERM)
    run("mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "gateway", data)
    cluster.up()
    address, refusals, is_over = ("127.0.0.1", int(cluster.gateways[0]["url"].rpartition(":")[2])), [], threading.Event()

    def knock():
        while not is_over.wait(0.0002):
            try:
                socket.create_connection(address).close()
            except ConnectionRefusedError as refusal:
                refusals.append(refusal)

    def has_started_afresh():
        run("sh", "-c", 'cat /dev/zero >> "$0"', data / "filler", code=None)
        cluster.land({"a": os.urandom(8).hex()}, message=os.urandom(30_000).hex())
        run("git", "ls-remote", url, code=None)
        return log.read_text().count('"listening"') > starts

    url, starts = cluster.cli("git-url")[1].decode().strip(), log.read_text().count('"listening"')
    run("git", "ls-remote", url, code=None)
    threading.Thread(target=knock, daemon=True).start()
    until(has_started_afresh, "the gateway to discard its database", 60)
    is_over.set()
    expect(not refusals, f"{len(refusals)} connections were refused while the gateway started afresh")
    return "the port stayed open"


case(main)
