#!/usr/bin/env python3
"""A land is held up on its way, and the user interrupts it. While offline, the user amends a secret out of the commit. Then the request arrives.
The secret must not land. With CONTROL=1 the user stays online."""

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
    cluster = lean_cluster(tmp)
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
    land = work.start("land")
    need(holding.wait(30), "the land did not reach the relay")
    land.kill(), land.wait()
    if not CONTROL:
        refusing = socket.socket()
        refusing.bind(("127.0.0.1", 0))
        work.env["TRUNKLINE_URL"] = f"http://127.0.0.1:{refusing.getsockname()[1]}"
    work.write({"password": None})
    done = work("commit", "--amend")
    same(cluster.head(), 1, "the head before the request arrives")
    go.set()
    expect(
        not within(5 if CONTROL else 25, lambda: on_trunk(cluster, "password")),
        f"the amendment said {done.said!r}, and the secret then landed",
    )
    return "the secret did not land"


case(main)
