#!/usr/bin/env python3
"""All nodes run 0.2.0, and the backup job still runs 0.1.0. A runner reports a result with a `guard`, and the job backs that up. Then the job is upgraded.
"The new version restores a backup of 0.1.0, and goes on adding to it" (P418), and 0.1.0 makes no incomplete backup in silence (P417).
With CONTROL=1 the result has no guard."""

from mix_lib import old_binary, say
from outside_lib import *


def main(tmp):
    cluster, place = small(tmp), tmp / "backup"
    cluster.land({"POLICY": '[check.test]\nby = "ci"\n'})
    version = Person(cluster, "ada").save("fix", {"file": "text"})
    Person(cluster, "ci").do("fix", "check", name="test", at=version, passed=True, **({} if CONTROL else {"guard": ["lib"]}))
    old = say(cluster, "backup", place, program=old_binary())[0]  # Refusing the old job is fine.
    Person(cluster).do("fix", "submit")
    for _ in range(2):
        code, output = said(cluster, "backup", place)
    expect(code == 0, f"the old job exited {old}; the upgraded one exits {code} each time: {output[-260:]!r}")
    return "the upgraded job goes on adding to the backup"


case(main)
