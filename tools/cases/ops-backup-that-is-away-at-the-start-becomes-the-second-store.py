#!/usr/bin/env python3
"""`[second_store]` names a backup by mistake, and its volume is mounted only after the replica has started. A replica refuses a backup
as its second store, so no land may be written into the backup, and backups must go on. With CONTROL=1 it is mounted at the start."""

from ops_lib import *


def main(tmp):
    site, node = Site(tmp), "replica-1"
    safe, away, is_late = site.root / "safe", tmp / "unmounted", not os.environ.get("CONTROL")
    site.land({"a": "1"})
    site.ok("backup", safe)
    (safe / "founders").mkdir()
    before = set(safe.rglob("*"))
    site.description.write_text(site.description.read_text() + f'[second_store]\nfolder = "{safe}"\n')
    site.ok("init", site.description, "--dir", site.admin)
    is_late and safe.rename(away)
    site.stop(node), site.copy(node), site.start(node)
    if not within(8, lambda: site.is_healthy(node)):
        need("holds a backup" in (site.root / f"{node}.log").read_text(), "the replica did not start")
        return "the replica refuses the backup"
    site.roll(*site.replicas[1:])
    is_late and away.rename(safe)
    for n in range(20):
        site.land({f"later{n}": str(n)}), time.sleep(1)
    added = [it for it in set(safe.rglob("*")) - before if it.is_file()]
    expect(not added, f"the cluster wrote {len(added)} files into the backup, and `backup` now gives {site.say('backup', safe)}")
    return "the backup is untouched"


case(main)
