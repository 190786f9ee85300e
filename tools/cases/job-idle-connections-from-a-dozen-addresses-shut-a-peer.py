#!/usr/bin/env python3
"""P213: Connections that never show a token cannot starve others.

A dozen loopback addresses keep idle connections open to a node cache's port for peers. Another machine must still be able to
fetch from that node cache. With CONTROL=1 only one address does so."""

import re
import select
import threading

from wc_lib import *

CONTROL = os.environ.get("CONTROL") == "1"
ADDRESSES, CONNECTIONS_EACH = 1 if CONTROL else 12, 130


def keep_busy(port, is_full):
    """The peer closes each connection at once or after 2 s, and each is then opened again."""
    sources = [f"127.0.0.{n + 10}" for n in range(ADDRESSES) for _ in range(CONNECTIONS_EACH // (1 + n))]
    poll, links = select.poll(), {}
    while True:
        for source in sources:
            link = socket.create_connection(("127.0.0.1", port), source_address=(source, 0))
            links[link.fileno()] = link, source
            poll.register(link, select.POLLIN)
        is_full.set()
        sources = []
        for number, _ in poll.poll():
            poll.unregister(number)
            link, source = links.pop(number)
            link.close()
            sources.append(source)
        time.sleep(0.01)


def main(tmp):
    need(os.geteuid() == 0, "an overlay needs root")
    cluster = small_cluster(tmp)
    files = {f"d{n % 9}/f{n}": rng.randbytes(500).hex() for n in range(500)}
    cluster.land(files)

    def bytes_from_peers(name, port):
        env = {"TRUNKLINE_CACHE_DIR": str(tmp / f"{name}-cache"), "TRUNKLINE_PEER_ADDRESS": f"127.0.0.1:{port}"}
        work = Copy(cluster, name, "overlay", **env)
        need(all(work.read(path) == text for path, text in files.items()), "the checkout has wrong files")
        return sum(map(int, re.findall(r"(?m)^trunkline\S*peer\S* (\d+)$", work.json("daemon", "status")["metrics"])))

    port, is_full = free_ports(), threading.Event()
    bytes_from_peers("first", port)
    threading.Thread(target=keep_busy, args=(port, is_full), daemon=True).start()
    need(is_full.wait(30), "the connections were not opened")
    expect(bytes_from_peers("second", port + 1), "the peer has served nothing, and the regional cache had to send it all")
    return "the peer serves a caller with a ticket"


case(main)
