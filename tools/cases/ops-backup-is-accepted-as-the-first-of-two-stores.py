#!/usr/bin/env python3
"""The first of two stores is replaced, and `[store]` names a backup by mistake. A replica refuses a backup as its second store. It must
write no land into the first either, which also makes later backups fail. With CONTROL=1 `[second_store]` names the backup."""

from ops_lib import *


def main(tmp):
    site, node = Site(tmp, stores=("store", "second")), "replica-1"
    safe, replaced = site.root / "safe", site.root / ("second" if os.environ.get("CONTROL") else "store")
    site.land({"a": "1"})
    site.ok("backup", safe)
    (safe / "founders").mkdir()
    before = set(safe.rglob("*"))
    site.description.write_text(site.description.read_text().replace(str(replaced), str(safe)))
    code, said = site.say("init", site.description, "--dir", site.admin)
    if code:
        need("backup" in said, f"`init` failed: {said}")
        return "`init` refuses the backup"
    site.stop(node), site.copy(node), site.start(node)
    if not within(15, lambda: site.is_healthy(node)):
        need("holds a backup" in (site.root / f"{node}.log").read_text(), "the replica did not start")
        return "the replica refuses the backup"
    site.roll(*site.replicas[1:])
    for n in range(10):
        site.land({f"later{n}": str(n)}), time.sleep(1)
    added = [it for it in set(safe.rglob("*")) - before if it.is_file()]
    expect(not added, f"the cluster wrote {len(added)} files into the backup, and `backup` now gives {site.say('backup', safe)}")
    return "the backup is untouched"


case(main)
