#!/usr/bin/env python3
"""P277: the audit stream "has one event for each acknowledged sign-in, token, ...". The events of a cluster's first tokens come
"once every replica has answered" (reference/audit.md).

One replica of three dies within a second of a cluster's first start, and the operator runs `cluster status`. The replica
returns. The stream must then name the administrator's token. With CONTROL=1 no replica dies."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, start=False)
    site.ok("init", site.description, "--dir", site.admin)
    for node in site.replicas:
        site.copy(node), site.ok("cluster", "bootstrap", "--config", site.machine(node) / "node.toml")
    for node in site.replicas:
        site.start(node)
    site.wait(*site.replicas)
    if not os.environ.get("CONTROL"):
        site.stop("replica-3", signal.SIGKILL)
        site.ok("head"), site.say("cluster", "status", "--dir", site.admin)
        site.start("replica-3"), site.wait("replica-3")
    for _ in range(2):
        time.sleep(2), site.ok("cluster", "status", "--dir", site.admin)
    expect('name="admin"' in site.ok("audit"), "no event names the administrator's token")
    return "the stream names the administrator's token"


case(main)
