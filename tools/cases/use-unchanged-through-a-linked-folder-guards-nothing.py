#!/usr/bin/env python3
"""`api/current` is a link to the folder `v2`. An author reads api/current/schema.json, and names it with `--unchanged`:
"Land only if no change since your last pull has touched this file or folder". A colleague has changed that file, so
the land must be refused, or must at least warn as for any other path that the trunk lacks.
With CONTROL=1 the author names api/v2/schema.json."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({"app/main.py": "0\n", "api/v2/schema.json": "0\n"})
    cluster.land({}, changes=[{"path": "api/current", "text": "v2", "mode": "symlink"}])
    work, path = Copy(cluster, "work"), "api/v2/schema.json" if CONTROL else "api/current/schema.json"
    same(work.read(path), "0\n", "the schema")
    cluster.land({"api/v2/schema.json": "1\n"})
    work.write({"app/main.py": "1\n"})
    done = work("land", "-m", "Use the schema", "--unchanged", path, code=None)
    need(done.code != 75, done.said)
    expect(done.code != 0 or "warning" in done.said, f"{path} had changed, but: {done.said}")
    return "no land passed in silence"


case(main)
