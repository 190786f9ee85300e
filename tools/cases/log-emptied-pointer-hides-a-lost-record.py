#!/usr/bin/env python3
"""The blob store loses its newest files under `positions/`, and the pointers lose their bytes but keep their names. The only replica
starts on an older disk. "The loss of either or both is noticed" (docs/design/promises.md), so it must wait and not reuse numbers.
With CONTROL=1 the pointers are deleted instead of emptied."""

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
        pointer.unlink() if os.environ.get("CONTROL") else pointer.write_bytes(b"")
    site.start(node)
    seq = within(10, lambda: site.try_land(node, {"other": "other"}))
    expect(not seq, f"land {acknowledged} was acknowledged, but another land got the number {seq}")
    return f"the replica waits: {site.last_reply.body}"


case(main)
