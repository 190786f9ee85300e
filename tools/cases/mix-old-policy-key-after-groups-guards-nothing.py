#!/usr/bin/env python3
"""Under release 0.2.0, a policy lands with `owners` after `[groups]`. After an upgrade it must not let unreviewed
changes land. With CONTROL=1 the key comes first."""

from access_lib import *
from mix_lib import old_binary


def main(tmp):
    new, os.environ["TRUNKLINE_BIN"] = binary(), old_binary()
    cluster, owners, groups = small(tmp), 'owners = ["ada"]\n', '[groups]\nleads = ["ada"]\n'
    cluster.land({"POLICY": owners + groups if CONTROL else groups + owners})
    cluster.cli("down", "--dir", cluster.dir)
    cluster.program = new
    cluster.up()
    body = {"base": cluster.head(), "change_id": "x", "message": "A change", "changes": changes({"a": "0"})}
    expect(Person(cluster, "bob").ask("POST", "/v1/land", body)[0] != 200, "an unreviewed change landed")
    return "the promise holds"


case(main)
