#!/usr/bin/env python3
"""Two large files share the chunk with a secret. One is purged under 0.2.0. After the upgrade the purge is repeated, by revision and
with `--local`. "`purge` names each file for which it kept chunks" (P360), so it must name the other file, or say that it cannot tell.
With CONTROL=1 the first purge comes after the upgrade."""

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
    cluster = run_by(binary() if CONTROL else old_binary(), tmp)
    shared = rng.randbytes(2 << 20) + b"password=hunter2" + rng.randbytes(3 << 20)
    leak = land_file(cluster, "data.bin", shared + b"one")
    land_file(cluster, "other.bin", shared + b"two")
    cluster.land({"data.bin": None})
    (tmp / "leak").write_bytes(shared + b"one")
    command = ("purge", "data.bin", "--reason", "A leaked key")
    need("other.bin" in say(cluster, *command, "--at", leak)[1], "the first purge did not name the other file")
    upgrade(cluster)
    answers = [say(cluster, *command, *how) for how in (("--at", leak), ("--local", tmp / "leak"))]
    until(lambda: purge_is_done(cluster), "the purge to be done", 40)
    silent = [output for code, output in answers if code == 0 and not re.search(r"other\.bin|0\.2\.0|cannot tell", output)]
    expect(
        not silent,
        f"{len(silent)} of 2 repeated purges name no file that keeps the secret, and the status is `done`: {silent[:1]}",
    )
    return "the repeated purges name the other file"


case(main)
