#!/usr/bin/env python3
"""A draft adds a file to a folder that the trunk has renamed, so its submit conflicts. "A hint names a command that works."
With CONTROL=1 the submit conflicts because the trunk has edited another line of a file."""

import re

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"old/a": lines(20), "b": lines(30)})
    work, colleague = Copy(cluster, "work"), Copy(cluster, "colleague")
    work.write({"old/c": "new\n", "b": lines(30, l1="ours")})
    version = work.save("-m", "Add a file")
    if CONTROL:
        colleague.write({"b": lines(30, l30="theirs")})
    else:
        (colleague.root / "old").rename(colleague.root / "new")
    colleague("land", "-m", "Theirs")
    said = work("submit", version, code=3).said
    if hint := re.search(r"Hint: `trunkline (draft rebase \w+)`", said):
        rebased = work(*hint[1].split(), code=None)
        expect(rebased.code == 0, f"the hint names `{hint[1]}`, which exits {rebased.code}")
    return "no hint names a rebase that fails"


case(main)
