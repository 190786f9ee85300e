#!/usr/bin/env python3
"""Root hides a file in a job's folder by mounting over it. The job renames the folder that holds the file into its checkout's upper
layer. The overlay must not show it the hidden bytes."""
from job_lib import *


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    land_bytes(cluster, {"file": b"text"})
    machine = Machine(tmp, cluster)
    code, output = machine.shell("mkdir folder; trunkline checkout w --method overlay")
    need(code == 0, said(output))
    run("umount", machine.home() / "w")
    (machine.home() / "folder/secret").write_text("the hidden bytes")
    run("mount", "--bind", "/dev/null", machine.home() / "folder/secret")
    script = "mv folder w/.trunkline/layers/upper && echo moved; trunkline checkout --resume w; cat w/folder/secret"
    output = machine.shell(script)[1]
    need(b"moved" in output, said(output))
    expect(b"the hidden bytes" not in output, "the job read the hidden file through its overlay")
    return said(output)


case(main)
