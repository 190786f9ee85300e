#!/usr/bin/env python3
"""A program edits a file beneath a mount by a way that `/proc` did not show when the mount started: a bind mount of the folder above,
or a descriptor that was on its way through a socket. The mount must show the edit before any command has run. Needs root."""
from job_lib import private_mounts
from wc_lib import *


def main(tmp):
    private_mounts()
    cluster = small_cluster(tmp)
    cluster.land({"bound": "old\n", "passed": "old\n"})
    (tmp / "above/work").mkdir(parents=True), (tmp / "other").mkdir()
    sender, receiver = socket.socketpair()
    beneath = os.open(tmp / "above/work", os.O_RDONLY)
    socket.send_fds(sender, [b"."], [beneath])
    os.close(beneath)
    work = Copy(cluster, "above/work", "mount")
    same([work.read("bound"), work.read("passed")], ["old\n"] * 2, "the files")
    run("mount", "--bind", tmp / "above", tmp / "other")
    (tmp / "other/work/bound").write_text("new\n")
    run("umount", tmp / "other")
    Path(f"/proc/self/fd/{socket.recv_fds(receiver, 1, 1)[1][0]}/passed").write_text("new\n")
    stale = [name for name in ["bound", "passed"] if work.read(name) != "new\n"]
    same(work.changed(), ["bound", "passed"], "the changes")
    expect(not stale, f"until the next command, the mount showed the old bytes of {stale}")
    return "the mount showed both edits"


case(main)
