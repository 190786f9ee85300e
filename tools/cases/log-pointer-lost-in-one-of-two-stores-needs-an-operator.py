#!/usr/bin/env python3
"""The second store loses `newest-commit`, which only repeats a record's position in a cluster of three. Both stores have every record, and
the first has both pointers. All replicas restart. A store "gets all that it lacks with no operator" (P386), and docs/design/promises.md asks
for `rewrite-record` only if the newest record is damaged or missing. With CONTROL=1 nothing is lost."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, stores=("store", "second"))
    site.land({"a": "1"})
    site.wait_until_stored()
    for node in site.replicas:
        site.stop(node, signal.SIGKILL)
    for pointer in (site.root / "second/positions").glob("*/newest-commit"):
        os.environ.get("CONTROL") or pointer.unlink()
    for node in site.replicas:
        site.start(node)
    expect(within(20, lambda: site.try_land("replica-1", {"b": "2"})), f"no land for 20 s: {site.last_reply.body}")
    return "lands go on"


case(main)
