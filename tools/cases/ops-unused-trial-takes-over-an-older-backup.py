#!/usr/bin/env python3
"""guides/backups.md: "A restored cluster can continue the backup that it came from. Once it has saved anything of its own
there, even a token's creation, the old cluster cannot."

A cluster backs up often to one place, and seldom to another. The newer backup is restored for practice. The trial is never
used, but its copy of the jobs backs it up to the other place. The real cluster must still be able to back up there.
With CONTROL=1 both backups are equally far."""

from access_lib import *
from mix_lib import say


def main(tmp):
    real, often, seldom = small(tmp), tmp / "often", tmp / "seldom"
    real.land({"a": "1"})
    real.cli("backup", seldom)
    if not CONTROL:
        real.land({"a": "2"})
    real.cli("backup", often)
    real.cli("restore", often, "--dir", tmp / "trial")
    say(small(tmp, "trial"), "backup", seldom)
    real.land({"a": "3"})
    code, output = say(real, "backup", seldom)
    expect(code == 0, f"the real cluster's backup exits with {code}: {output}")
    return "the real cluster continues its backup"


case(main)
