#!/usr/bin/env python3
"""A Git gateway dies, and only then does an operator open /cluster. The page must name the node that is down.
With CONTROL=1 the page has been opened before the death too."""

from web_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    admin, victim = Person(cluster), cluster.gateways[0]
    if CONTROL:
        until(lambda: victim["name"] in Page(admin, "/cluster").text, "the page to name the gateway")
    cluster.signal(victim, signal.SIGKILL)
    time.sleep(3)
    page = Page(admin, "/cluster")
    same(page.status, 200, "the status of /cluster")
    expect(victim["name"] in page.text, f"/cluster does not name {victim['name']}: {words(page.part('table', 'nodes')):.300}")
    return "the page names the node"


case(main)
