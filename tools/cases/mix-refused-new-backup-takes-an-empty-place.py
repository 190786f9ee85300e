#!/usr/bin/env python3
"""The new program's first backup to a place is refused, because the cluster is old. The old program must then be able to use that place.
With CONTROL=1 the new program does not run."""

from mix_lib import *


def main(tmp):
    new, cluster = binary(), old_cluster(tmp)
    if not os.environ.get("CONTROL"):
        need(say(cluster, "backup", "safe", program=new)[0] != 0, "the new program was not refused")
    code, said = say(cluster, "backup", "safe")
    expect(code == 0, said)
    return "the promise holds"


case(main)
