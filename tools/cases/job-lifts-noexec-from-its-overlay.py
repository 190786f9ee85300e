#!/usr/bin/env python3
"""A job's folder is on a volume with `noexec`, and the job may mount in a user namespace of its own. It cannot run a program from the
volume, and must not be able to run one from its overlay there."""
from job_lib import *


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    land_bytes(cluster, {"program": ("exec", b"#!/bin/sh\necho it ran\n")})
    machine = Machine(tmp, cluster)
    volume = small_disk(machine.home() / "volume", 16)
    run("mount", "-o", "remount,bind,noexec", volume)
    os.chown(volume, ALICE, ALICE)
    script = """trunkline checkout volume/w --method overlay || exit 0; echo mounted
        mount -o remount,bind,exec volume && echo the volume is not locked
        mount -o remount,bind,exec volume/w; volume/w/program"""
    output = machine.shell('unshare --user --map-root-user --mount sh -c "$1"', script)[1]
    need(b"not locked" not in output and (b"mounted\n" in output or b"overlay" in output), said(output))
    expect(b"it ran" not in output, "the job remounted its overlay, and ran a program on a volume with `noexec`")
    return said(output)


case(main)
