#!/usr/bin/env python3
"""A user's clock is 15 s ahead of the replica's. A land is held up on its way, and the user interrupts it and amends a secret
out of the commit while offline. That command "first waits 7 s, after which a request that has not reached a replica has
expired". The request arrives after 16 s, and must not land. With CONTROL=1 the clocks agree."""

from clock_lib import cluster_with_clock
from public_lib import *


def slow_link(address):
    """A relay that holds back the request of the land. Gives its URL, and the events "holding" and "go on"."""
    server, holding, go = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()

    def pump(source, target, may_hold):
        with contextlib.suppress(OSError):
            seen = b""
            while data := source.recv(1 << 16):
                if may_hold and b"A delayed fix" in (seen := seen[-20:] + data):
                    holding.set(), go.wait()
                    target.sendall(data)
                    time.sleep(60)
                target.sendall(data)

    def accept():
        while True:
            near, far = server.accept()[0], socket.create_connection(address)
            for args in ((near, far, True), (far, near, False)):
                threading.Thread(target=pump, args=args, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}", holding, go


def main(tmp):
    cluster = cluster_with_clock(tmp)
    cluster.land({"main.py": "print(1)\n"})
    is_raised = lambda node: node.get("feature_level") == node.get("supported_feature_level")
    until(
        lambda: all(map(is_raised, cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"])),
        "the newest feature level",
        30,
    )
    url, holding, go = slow_link(("127.0.0.1", urllib.parse.urlsplit(cluster.caches[0]["url"]).port))
    work = Copy(cluster, "work", TRUNKLINE_TOKEN=cluster.new_token("ada"), TRUNKLINE_URL=url)
    work.write({"main.py": "print(2)\n", "password": "hunter2\n"})
    work("commit", "-m", "A delayed fix")
    (tmp / str(cluster.replicas[0]["pid"])).symlink_to("0" if CONTROL else "-15")
    land = work.start("land")
    need(holding.wait(30), "the land did not reach the relay")
    arrival = time.monotonic() + 16
    land.kill(), land.wait()
    refusing = socket.socket()
    refusing.bind(("127.0.0.1", 0))
    work.env["TRUNKLINE_URL"] = f"http://127.0.0.1:{refusing.getsockname()[1]}"
    work.write({"password": None})
    done = work("commit", "--amend")
    same(cluster.head(), 1, "the head before the request arrives")
    time.sleep(max(0, arrival - time.monotonic()))
    go.set()
    expect(
        not within(5, lambda: on_trunk(cluster, "password")),
        f"the amendment said {done.said!r}, and the secret then landed",
    )
    return "the secret did not land"


case(main)
