#!/usr/bin/env python3
"""The nodes are upgraded, and the backup job still runs 0.2.0. A large file is purged, and its cleaned copy lands and is backed up.
The operator goes back to 0.2.0 by restoring that backup with 0.2.0: that cluster serves the file, and passes `verify`. When it is
upgraded, its stored data must open whole (P2, P362, P418). With CONTROL=1 the first cluster runs 0.2.0 too."""

from mix_lib import old_binary, say
from outside_lib import *


def run_by(program, tmp, name="cluster", *flags):
    new, os.environ["TRUNKLINE_BIN"] = binary(), program
    try:
        return small(tmp, name, *flags)
    finally:
        os.environ["TRUNKLINE_BIN"] = new


def upgrade(cluster):
    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = binary()
    cluster.up()
    nodes = lambda: cluster.json("cluster", "status", "--dir", cluster.dir)["nodes"]
    until(lambda: all(it.get("feature_level") == it.get("supported_feature_level") for it in nodes()), "the feature level")


def main(tmp):
    old, place = old_binary(), tmp / "backup"
    first = run_by(old if CONTROL else binary(), tmp)
    cleaned = purge_a_large_file(first)
    seq = land_file(first, "data.bin", cleaned)
    for command in (("backup", place), ("verify", "--backup", place), ("restore", place, "--dir", tmp / "second")):
        code, output = say(first, *command, program=old)
        if code != 0:
            return f"0.2.0 refuses `{command[0]}`: {output[-150:]}"
    first.cli("down", "--dir", first.dir)
    second = run_by(old, tmp, "second")
    read = lambda: second.http(second.replicas[0], f"/v1/file/{seq}/data.bin")
    until(lambda: read().body == cleaned, "0.2.0 to serve the file")
    second.cli("verify")

    step("upgrade the restored cluster")
    upgrade(second)
    code, output = say(second, "verify")
    cat = say(second, "checkout", tmp / "work", "--method", "plain")
    expect(
        code == 0 and cat[0] == 0,
        f"after the upgrade `verify` exits {code} ({output[:170]!r}), and a checkout exits {cat[0]}: {cat[1][-170:]!r}",
    )
    return "the upgraded cluster has the file"


case(main)
