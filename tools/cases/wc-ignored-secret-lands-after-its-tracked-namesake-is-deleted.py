#!/usr/bin/env python3
"""Ada has an ignored secret in `prod/.env`. She tracks a new `test/.env`, deletes it again, and lands a file in `prod`. Later a
pull removes the rule, and she lands an edit. If a command removes a rule, "the files that the rule was hiding then stay
hidden". With CONTROL=1 she does not track the other file."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitignore": ".env\n", "prod/server.py": lines(20), "test/run.py": lines(5)})
    work = Copy(cluster, "work")
    work.write({"prod/.env": "secret\n", "test/.env": "an example\n"})
    if not CONTROL:
        work("track", "test/.env")
    work.write({"test/.env": None, "prod/new.py": "new\n"})
    work("land", "-m", "Add a file")
    cluster.land({".gitignore": "*.log\n"})
    work("pull")
    work.write({"prod/server.py": lines(21)})
    landed = work("land", "-m", "Edit the server", code=None)
    expect(not on_trunk(cluster, "prod/.env"), f"the secret is on the trunk: {landed.said}")
    return "the secret has not landed"


case(main)
