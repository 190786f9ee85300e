#!/usr/bin/env python3
"""Thirty users each land 240 KB over a link that carries 40 KB a second for each connection. No node fails, and every request
gets its answer. "A land with no conflict whose changes fit the head is accepted", so no land may give up.
With CONTROL=1 the link is fast."""

from public_lib import *


def slow_link(url):
    server = socket.create_server(("127.0.0.1", 0))

    def pump(source, target, is_slow):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                time.sleep(len(data) / 40_000 if is_slow else 0)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(url).port))
            for args in ((near, far, not CONTROL), (far, near, False)):
                threading.Thread(target=pump, args=args, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"README": "Hello\n"})
    url = slow_link(cluster.caches[0]["url"])

    def land(work):
        work.write({work.root.name: os.urandom(240_000)})
        return work("land", "-m", "Add a file", code=None)

    copies = [Copy(cluster, f"work{number}", TRUNKLINE_URL=url) for number in range(30)]
    failed = [done.said for done in each(land, copies, 30) if done.code]
    expect(not failed, f"{len(failed)} of 30 lands gave up: {failed[:1]}")
    return "all lands were accepted"


case(main)
