#!/usr/bin/env python3
"""The tag `ΑΣ` is created and deleted. A tag needs a name that none has ever had, whatever its case, so `ασ` must be refused.
CONTROL=1 uses `ΑΒ` and `αβ`."""

from links_lib import *


def main(tmp):
    cluster, (first, second) = small_cluster(tmp), ("ΑΒ", "αβ") if CONTROL else ("ΑΣ", "ασ")
    cluster.land({"a": "0\n"})
    cluster.cli("tag", "create", first)
    cluster.cli("tag", "delete", first)
    code, said = try_cli(cluster, "tag", "create", second)
    need(code in (0, 1, 3), said)
    expect(code != 0, f"{second} was created after {first}: {said}")
    return "the name is refused"


case(main)
