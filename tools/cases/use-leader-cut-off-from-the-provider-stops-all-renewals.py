#!/usr/bin/env python3
"""A sign-in renews itself (guides/sign-in.md), and the cluster bears the failure of one replica of three.

The leader's machine loses its way to the identity provider: the provider drops that process's connections. Both followers
reach it. Ada's token expires. One of her commands must work within 25 s, and she asks only the followers.
With CONTROL=1 one of the followers is cut off instead."""

from access_lib import *


class Firewalled(Provider):
    barred = None

    def verify_request(self, request, address):
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        sockets = {
            f"socket:[{row[9]}]"
            for row in rows
            if row[1].endswith(f":{address[1]:04X}") and row[2].endswith(f":{self.server_port:04X}")
        }
        for link in Path(f"/proc/{self.barred}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if os.readlink(link) in sockets:
                    return False
        return True


def main(tmp):
    provider = Firewalled(tmp)
    cluster = Cluster(tmp, replicas=3, caches=1, flags=(*ALONE, *provider.describe(lifetime="5s")))
    leader, *followers = cluster.settled()
    laptop = Laptop(cluster)
    laptop.env["TRUNKLINE_URL"] = ",".join(node["url"] for node in followers)
    laptop.login()
    ada = laptop.person()
    provider.barred = (followers[0] if CONTROL else leader)["pid"]
    until(lambda: ada.send("GET", "/v1/head")[0] == 401, "the token to end", 40)
    began = time.monotonic()
    while (answer := laptop.said("head"))[0] and time.monotonic() < began + 25:
        time.sleep(0.5)
    expect(answer[0] == 0, f"after {time.monotonic() - began:.0f} s, `head` still gives {answer}")
    return "the sign-in was renewed"


case(main, 150)
