#!/usr/bin/env python3
"""A token with no path limit fills several top folders with POLICY files that hold only comments.
Another team must still be able to add its first policy."""
from draft_lib import *


def main(tmp):
    cluster = Cluster(tmp)
    mallory, ada = Person(cluster, "mallory"), Person(cluster, "ada")

    def land(who, files):
        return who.ask("POST", "/v1/land", {"change_id": os.urandom(8).hex(), "base": cluster.head(), "changes": changes(files)})

    size, count = 250_000, 0
    while size and count < 400:
        count += 1
        size //= 1 if land(mallory, {f"team-{count % 3}/{count}/POLICY": "#" * size})[0] == 200 else 2
    status, answer = land(ada, {"search/POLICY": 'owners = ["ada"]\napprovals = 1\n'})
    expect(status == 200, f"after {count} lands of one token, another team's first policy got {status}: {answer.get('message')}")
    return "others can still add policies"


case(main)
