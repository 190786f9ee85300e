#!/usr/bin/env python3
"""Bob tries Ada's draft with `draft take`, and changes nothing. He tells her that it holds a secret. She takes that file out, saves and submits.
Bob's `pull` says that the commit has left his stack. It has gained nothing since he took it (P97), so his next land must not land her secret,
unless the pull has told him that it stays. CONTROL=1 has Ada empty the file instead."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"app/main.py": lines(20), "app/other.py": "x\n"})
    ada, bob = (
        Copy(cluster, "ada", "plain", "app"),
        Copy(cluster, "bob", "plain", "app", TRUNKLINE_TOKEN=cluster.new_token("bob")),
    )
    ada.write({"app/main.py": lines(20, l3="the feature"), "app/prod.env": "KEY=secret\n"})
    bob("draft", "take", ada.save("-m", "A feature"))
    ada.write({"app/prod.env": "" if CONTROL else None})
    ada.save()
    ada("submit")
    need(not on_trunk(cluster, "app/prod.env"), "Ada's own submit landed the secret")

    pulled = bob("pull", code=None)
    if pulled.code == 3 or "prod.env" in pulled.said:
        return "the pull named the file"
    need(pulled.code == 0, pulled.said)
    bob.write({"app/other.py": "y\n"})
    landed = bob("land", "-m", "Something else")
    expect(
        not on_trunk(cluster, "app/prod.env"),
        f"`pull` said {pulled.said!r}, `land` said {landed.said!r}, and the secret is on the trunk",
    )
    return "the secret did not land"


case(main)
