#!/usr/bin/env python3
"""A draft changes `app` and `lib`, and waits in the queue. A name that may land directly fetches its candidate into a clone of
`app`, and pushes that commit to `main`. "If the draft also changes files outside your clone's folder, its commit can be pushed
neither for review nor to `main`." CONTROL=1 fetches the draft's version instead of its candidate."""

from draft_lib import Person
from git_shell_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    policy = 'queue = true\ndirect = ["admin"]\n[check.test]\nby = "ci"\n'
    cluster.land({"app/main.c": "old\n", "lib/lib.c": "old\n", "app/POLICY": policy})
    version = ada.save("both", {"app/main.c": "new\n", "lib/lib.c": "new\n"})
    ci.cli("check", "both", "test", "--at", version, "--pass", code=0)
    cluster.land({"app/other.c": "other\n"})
    ada.cli("submit", "both", "--wait", code=0)
    candidate = until(lambda: (ada.draft("both").get("queue") or {}).get("candidate"), "a candidate")
    ref = f"refs/drafts/{version}" if CONTROL else f"refs/candidates/{candidate}"
    shell(cluster, f"git clone -q $APP app; cd app; git fetch -q origin {ref}; git reset -q --hard FETCH_HEAD")
    code, _ = shell(cluster, "cd app; git push", must=False)
    app, lib = (cluster.get(cluster.replicas[0], f"/v1/file/head/{path}") for path in ("app/main.c", "lib/lib.c"))
    expect(app == lib, f"the push exited {code}, and has landed the change of `app` without that of `lib`")
    return "the push is refused"


case(main)
