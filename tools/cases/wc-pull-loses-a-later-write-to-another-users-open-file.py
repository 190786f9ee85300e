#!/usr/bin/env python3
"""A program holds a file open while `pull` replaces it, and writes to it afterwards. The file belongs to another user, as one written by a container does.
A write that succeeded must be in the file or in `.trunkline/displaced`. With CONTROL=1 the file is the user's own.
The case needs root, and runs the commands without root's right to take a lease on any file."""

from public_lib import *


def main(tmp):
    need(os.geteuid() == 0 and shutil.which("setpriv"), "this case needs root and setpriv")
    ordinary = ("setpriv", "--bounding-set=-lease", "--inh-caps=-lease")
    cluster = lean_cluster(tmp)
    cluster.land({"notes": lines(9)})
    work = Copy(cluster, "work")
    if not CONTROL:
        os.chown(work.root / "notes", 61001, -1)
    cluster.land({"notes": lines(9, l1="the trunk's")})
    with open(work.root / "notes", "a") as file:
        done = work("pull", before=ordinary)
        file.write("my line\n")
    work("status", before=ordinary)
    expect(keeps(work, "my line"), f"`pull` said {done.said!r}, and the line written through the open file is nowhere")
    return "the line is kept"


case(main)
