#!/usr/bin/env python3
"""A backup is restored for practice. The trial cluster gets a land, and backs up into the same place.
The real cluster must still be able to back up there. With CONTROL=1 the trial backs up into another place."""

from access_lib import *
from mix_lib import say


def main(tmp):
    real, backup = small(tmp), tmp / "backup"
    real.land({"a": "1"})
    real.cli("backup", backup)
    real.cli("restore", backup, "--dir", tmp / "trial")
    trial = small(tmp, "trial")
    trial.land({"practice": "1"})
    say(trial, "backup", tmp / "other" if CONTROL else backup)
    real.land({"a": "2"})
    code, output = say(real, "backup", backup)
    expect(code == 0, f"the real cluster's backup exits with {code}: {output}")
    return "the real cluster continues its backup"


case(main)
