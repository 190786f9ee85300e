#!/usr/bin/env python3
"""All nodes run 0.2.0, and the backup job still runs 0.1.0. A large file is purged, a cleaned copy lands, and the job backs it up.
Then the job is upgraded. "The new version restores a backup of 0.1.0, and goes on adding to it" (P418, P55, P368). Nothing fails meanwhile.
With CONTROL=1 the job is upgraded before the cleaned copy is backed up."""

from mix_lib import old_binary, say
from outside_lib import *


def main(tmp):
    cluster, place, old = small(tmp), tmp / "backup", old_binary()
    cleaned = purge_a_large_file(cluster, lambda: same(say(cluster, "backup", place, program=old)[0], 0, "the first backup"))
    seq = land_file(cluster, "data.bin", cleaned)
    # Refusing the old job is fine.
    codes = [say(cluster, "backup", place, program=None if CONTROL else old)[0]]
    codes += [cluster.cli("backup", place)[0] for _ in range(2)]

    code, output = said(cluster, "restore", place, "--dir", tmp / "new")
    expect(code == 0, f"the backups exited {codes}, but `restore` exits {code}: {output[-160:]!r}")
    new = small(tmp, "new")
    expect(new.ask(new.caches[0], f"/v1/file/{seq}/data.bin").body == cleaned, "the restored cluster lacks the cleaned file")
    return "the backup restores the cleaned file"


case(main)
