#!/usr/bin/env python3
"""A restore loses the base of a working copy whose commit is saved as a draft. On the new trunk the draft is submitted, and backed out.
`pull --reattach` must drop the landed commit, which must not come back after the backout (P309, P97). CONTROL=1 keeps the base in the backup."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada = Copy(cluster, "ada", "plain", "app")
    ada.write({"app/main.py": lines(20, l3="this breaks production")})
    version = ada.save("-m", "A feature")
    cluster.cli("backup", tmp / "backup")
    cluster.land({"docs/readme": "unrelated\n"})
    ada("pull")
    if CONTROL:
        cluster.cli("backup", tmp / "backup")

    ada.cluster = cluster = restored(cluster, tmp / "backup")
    seq = cluster.json("submit", version)["seq"]
    oncall = Copy(cluster, "oncall", "plain", "app")
    oncall("backout", str(seq))
    oncall("land")

    pulled = ada("pull", "--reattach")
    ada.write({"app/other.py": "y\n"})
    again = ada("pull")
    landed = ada("land", "-m", "Something else")
    expect(
        on_trunk(cluster, "app/main.py") == lines(20),
        f"the pulls said {pulled.said!r} and {again.said!r}, `land` said {landed.said!r}, and the backed-out change has landed again",
    )
    return "the backed-out change stayed out"


case(main)
