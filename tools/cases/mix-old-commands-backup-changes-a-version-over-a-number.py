#!/usr/bin/env python3
"""P56, P64: a version never changes, and a restore brings it back as it was. Its mark "travels with the version, also into
backups" (journal 376).

All nodes are new. The lower draft of a stack lands, and is backed out. The backup machine still has release 0.2.0.
The new program restores that backup. `3+d2/api` must be what it was, or the backup must fail.
With CONTROL=1 the new program takes the backup. With VARIANT=again it takes a second one into the same folder."""

from access_lib import *
from mix_lib import old_binary, say


def main(tmp):
    cluster = small(tmp)
    ada = Person(cluster, "ada")
    cluster.land({"api": "old", "main": "old"})
    time.sleep(5)
    lower = ada.save("lower", {"api": "backed out"})
    at = "3+" + ada.save("upper", {"main": "new"}, parent=lower, base=1)
    ada.do("lower", "submit")
    same(cluster.land({"api": "old"}), 3, "the backout")
    same(ada.file(at, "api"), "old", "the file before the backup")
    code, said = say(cluster, "backup", tmp / "backup", program=None if CONTROL else old_binary())
    if code:
        return f"the backup is refused: {said}"
    if os.environ.get("VARIANT") == "again":
        cluster.cli("backup", tmp / "backup")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.cli("restore", tmp / "backup", "--dir", tmp / "restored")
    after = Person(small(tmp, "restored")).must("GET", f"/v1/file/{at}/api")
    expect(after == "old", f"{at}/api was 'old', and after the restore it is {after!r}")
    return "the address has the same bytes"


case(main)
