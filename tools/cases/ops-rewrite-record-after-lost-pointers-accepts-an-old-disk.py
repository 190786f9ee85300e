#!/usr/bin/env python3
"""The blob store loses its newest files under `positions/` and both pointers. The only replica starts on an older disk, and asks for
`rewrite-record`, of which the docs say "Nothing is lost" (docs/design/promises.md). That must not make it reuse an acknowledged number
without a warning. With CONTROL=1 the pointers stay."""

from ops_lib import *


def main(tmp):
    site, node = Site(tmp, replicas=1), "replica-1"
    data, positions = site.machine(node) / "data", site.root / "store/positions"
    site.land({"old": "old"})
    time.sleep(2)
    site.stop(node)
    run("cp", "-a", data, tmp / "old")
    earlier = set(positions.glob("*/*"))
    site.start(node)
    acknowledged = site.land({"new": "new"})
    site.stop(node, signal.SIGKILL)

    shutil.rmtree(data), (tmp / "old").rename(data)
    for file in set(positions.glob("*/*")) - earlier:
        file.unlink()
    for pointer in [*positions.glob("*/newest-record"), *positions.glob("*/newest-commit")]:
        os.environ.get("CONTROL") or pointer.unlink()
    site.start(node)
    until(lambda: "rewrite-record" in site.say("cluster", "status")[1], "the advice")
    print(site.say("cluster", "rewrite-record"))
    seq = within(10, lambda: site.try_land(node, {"other": "other"}))
    expect(not seq, f"land {acknowledged} was acknowledged, but another land got the number {seq}")
    return f"the replica waits: {site.last_reply.body}"


case(main)
