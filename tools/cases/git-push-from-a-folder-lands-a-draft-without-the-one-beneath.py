#!/usr/bin/env python3
"""A draft of `app` is stacked on a draft of `lib`, which it needs. Somebody fetches the upper one into a clone of `app`, and
pushes it to `main`. A version "also holds the changes of the drafts beneath it", and "if the draft also changes files outside
your clone's folder, its commit can be pushed neither for review nor to `main`". With CONTROL=1 one draft has both changes."""

from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"app/main.c": "old\n", "lib/lib.c": "old\n"})
    lower = "" if CONTROL else "trunkline commit -m 'Add a function'"
    shell(
        cluster,
        f"""trunkline checkout bob --method plain; cd bob; echo new > lib/lib.c; {lower}
        echo new > app/main.c; trunkline commit -m 'Call the function'; trunkline draft save""",
    )
    top = "d1" if CONTROL else "d2"
    shell(cluster, f"git clone -q $APP app; cd app; git fetch -q origin refs/drafts/{top}; git reset -q --hard FETCH_HEAD")
    code, said = shell(cluster, "cd app; git push", must=False)
    app, lib = (cluster.get(cluster.replicas[0], f"/v1/file/head/{path}") for path in ("app/main.c", "lib/lib.c"))
    expect(app == lib, f"the push exited {code}, and has landed the change of `app` without that of `lib`")
    need("outside" in said, said)
    return "the push is refused"


case(main)
