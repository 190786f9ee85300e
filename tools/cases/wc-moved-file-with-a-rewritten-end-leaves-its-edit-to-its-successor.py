#!/usr/bin/env python3
"""One land moves a script, rewrites 6 of its last 7 lines, and writes another script under the old name. The moved script
keeps 15 of its 21 lines, and the new one has only 4 of them. "The other side's edit conflicts if the old version matches
another file of that change at least as well as its own new version." With CONTROL=1 only 4 lines are rewritten."""

from public_lib import *

START = "set -eu\numask 022\ncd /srv\n. ./settings\n"


def backup(rewritten):
    steps = "".join(f"{'upload' if n >= 16 - rewritten else 'copy'} table{n}\n" for n in range(16))
    return f"{START}{steps}echo done\n"


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"nightly.sh": backup(0)})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    cleanup = START + "".join(f"rm -r cache{n}\n" for n in range(10))
    colleague.write({"backup.sh": backup(4 if CONTROL else 6), "nightly.sh": cleanup})
    colleague("land", "-m", "Move the backup, and clean up at night")
    work.write({"nightly.sh": backup(0).replace("umask 022", "umask 077")})
    done = work("land", "--pull", "-m", "Keep the backups private", code=None)
    expect(on_trunk(cluster, "nightly.sh") == cleanup, f"the edit of the backup has landed in the cleanup: {done.said}")
    same(done.code, 3, "the exit code")
    return "the edit conflicts"


case(main)
