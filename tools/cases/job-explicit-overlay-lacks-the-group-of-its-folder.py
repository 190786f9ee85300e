#!/usr/bin/env python3
"""A workspace has the set-group-id bit, so that a second user of its group can read what a job with the umask 027 writes there.
With `--method overlay` too, the files must get that group. CONTROL=1 leaves the method to the command. The case needs root."""

from tiers_lib import *


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    two_revisions(cluster, count=20)
    machine = Machine(tmp, cluster)
    (folder := machine.home() / "work").mkdir()
    os.chown(folder, ALICE, MALLORY), folder.chmod(0o2750)
    code, output = machine.shell(
        'umask 027 && trunkline checkout work --method "$1" && echo built > work/src/output', "auto" if CONTROL else "overlay"
    )
    need(code == 0, said(output))
    files = [folder / "src/d1/1.c", folder / "src/output"]
    expect(
        machine.shell('cat "$@"', *files, uid=MALLORY)[0] == 0,
        f"a source and an output have the groups {[file.stat().st_gid for file in files]}, not {MALLORY}, and the group's member cannot read them",
    )
    return "the group's member reads the files"


case(main)
