#!/usr/bin/env python3
"""A process in another mount namespace has its own folder under the path of a checkout, and has that path as an argument.
It cannot write into the checkout, and "nobody sees into another container", so `checkout --reuse` must work.
With CONTROL=1 the process gets the path from its environment. The case needs root."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"version": "1\n"})
    work = Copy(cluster, "work")
    script = 'mount -t tmpfs own "$FOLDER" && echo ready && read go'
    stranger = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, "sh" if CONTROL else work.root],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        cwd=tmp,
        env=os.environ | {"FOLDER": str(work.root)},
    )
    need(stranger.stdout.readline() == b"ready\n", "this case needs root")
    time.sleep(0.1)  # The kernel counts the start of a process in ticks.
    done = work("checkout", work.root, "--reuse", "--method", "plain", cwd=tmp, code=None)
    expect(done.code == 0, f"the checkout was refused: {done.said}")
    return "the folder was reused"


case(main)
