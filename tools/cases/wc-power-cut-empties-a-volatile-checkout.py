#!/usr/bin/env python3
"""The power fails just after `checkout --method volatile`, and after the user has synced a new file. Commands must still work there."""
from wc_lib import *

SCRIPT = r"""
truncate -s 64M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk
"$0" checkout disk/work --method volatile > /dev/null
echo mine > disk/work/new; sync disk/work/new disk/work
# EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH, drops all that has not been synced.
perl -e 'open D, "<", "disk"; ioctl D, 0x8004587d, $flags = pack "I", 2 or die'
umount -l disk; cp image next; mount -o loop next disk
cd disk/work; test -s new
"$0" status 2>&1 && echo WORKS || true
"""


def main(tmp):
    need(os.getuid() == 0, "only root can mount a disk image")
    cluster = small_cluster(tmp)
    cluster.land({"file": "old\n"})
    # This starts the node cache, which would otherwise keep the image mounted.
    Copy(cluster, "first")
    said = run("unshare", "--mount", "bash", "-ec", SCRIPT, cluster.program, cwd=tmp, env=cluster.env)[1].decode()
    expect("WORKS" in said, f"`status` failed after the power cut: {' '.join(said.split())}")
    return "`status` worked after the power cut"


case(main)
