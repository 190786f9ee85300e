#!/usr/bin/env python3
"""A job runs as the host's root without capabilities, so it cannot write in another user's folder. It moves the parent of that folder
into its checkout's upper layer, and edits a file at that path. The overlay must not create the file in the other user's folder."""
from job_lib import *


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    land_bytes(cluster, {"folder/theirs/file": b"text\n"})
    machine = Machine(tmp, cluster)
    (theirs := machine.home(0) / "folder/theirs").mkdir(0o755, parents=True)
    os.chown(theirs, ALICE, ALICE)
    opened = os.open(theirs, os.O_RDONLY)
    job = lambda script: machine.shell('setpriv --bounding-set=-all --inh-caps=-all sh -c "$1"', script, uid=0)
    need(job("touch folder/theirs/file")[0] != 0, "the job may write in that folder by itself")
    code, output = job("trunkline checkout w --method overlay")
    need(code == 0, said(output))
    run("umount", machine.home(0) / "w")
    output = job("mv folder w/.trunkline/layers/upper && echo moved; trunkline checkout --resume w; echo mine > w/folder/theirs/file")[1]
    need(b"moved" in output, said(output))
    expect(not os.listdir(opened), f"the job had {os.listdir(opened)} created in another user's folder")
    return said(output)


case(main)
