#!/usr/bin/env python3
"""The cluster moves to a new bucket: it adds a second store, and removes the first. One replica's machine is down
meanwhile, returns with its old configuration, and later leads. The old bucket is retired afterwards. "An acknowledged
land's files stay readable." A folder's seals prevent this. With CONTROL=1 the machine gets its new configuration
before it starts, and with CONTROL=folder both stores are folders."""

from bucket_lib import *
from ops_lib import *

FOLDERS = os.environ.get("CONTROL") == "folder"


def main(tmp):
    site, old, new = Site(tmp, stores=(), extra="[limits]\nstored_keep_s = 1\n", start=False), Bucket(), Bucket()
    nodes = site.description.read_text()
    first, second = (bucket.describe(site.root / "bucket.toml").read_text() for bucket in (old, new))
    if FOLDERS:
        first, second = (f'[store]\nfolder = "{tmp / name}"\n' for name in ("old", "new"))
        (tmp / "new" / "founders").mkdir(parents=True)
    site.description.write_text(nodes + first)
    site.set_up()
    site.land({"before.txt": "before"})
    *present, absent = site.replicas
    site.stop(absent)

    def configure(stores):
        site.description.write_text(nodes + stores)
        site.ok("init", site.description, "--dir", site.admin)
        leader = site.leader()
        site.roll(*sorted(present, key=lambda node: node == leader))

    configure(first + second.replace("[store", "[second_store"))
    status = lambda: site.ok("cluster", "status", "--dir", site.admin)
    until(lambda: "Every content is in both" in status(), "the second store to be filled", 60)
    configure(second)
    shutil.rmtree(tmp / "new" / "pairs", ignore_errors=True)
    for key in [key for key in list(new.objects) if key.startswith("pairs/")]:
        del new.objects[key]
    site.land({"moved.txt": "moved"})

    if CONTROL:
        site.copy(absent)
    site.start(absent)
    if not within(30, lambda: site.is_healthy(absent)):
        return "the replica with the old configuration does not get ready"
    for _ in range(12):
        if (leader := site.leader()) != absent:
            site.roll(leader)
    at = site.land({"after.txt": "after"}, seconds=60)
    time.sleep(25)  # The replicas drop the content, or else the leader hands over.
    print(status())

    site.roll(absent)
    old.objects.clear()
    read = lambda: site.http(present[0], f"/v1/file/{at}/after.txt")
    expect(within(20, lambda: read().body == b"after"), f"the acknowledged land {at} has lost its file: {read()[:2]}")
    return "the file is readable"


case(main, 300)
