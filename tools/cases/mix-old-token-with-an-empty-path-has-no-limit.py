#!/usr/bin/env python3
"""Release 0.2.0 makes a token with an empty `--path`. After an upgrade, a token that was asked for with a path must
not land everywhere. With CONTROL=1 the path is `team`."""

from access_lib import *
from mix_lib import old_binary


def main(tmp):
    new, os.environ["TRUNKLINE_BIN"] = binary(), old_binary()
    cluster = small(tmp)
    team = Person(cluster, "team", "--path", "team" if CONTROL else "")
    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = new
    cluster.up()
    body = {"base": 0, "change_id": "x", "message": "A change", "changes": changes({"billing/rates": "0"})}
    expect(team.ask("POST", "/v1/land", body)[0] != 200, "the token landed in billing/")
    return "the promise holds"


case(main)
