#!/usr/bin/env python3
"""P64: the files at `N+d7` are right, and the read is a conflict only where the version does not fit N.

The lower draft of a stack lands, and is backed out. `head+UPPER`, which guides/review.md tells CI to test, still has the
lower draft's file. The submit then lands the upper draft alone on that very head, so the trunk is not the tree that was read.
With VARIANT=edit, the landed file is edited instead, and `head+UPPER` is a conflict although the draft lands as it is.
CONTROL=1 changes another file.
"""

from core_lib import CONTROL, NO_SEARCH, small_cluster
from draft_lib import *


def main(tmp):
    cluster = small_cluster(tmp, caches=1, flags=NO_SEARCH)
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    base = cluster.land({"lib/api": "old\n", "app/main": "old\n", "app/POLICY": '[check.test]\nby = "ci"\n'})
    lower = ada.save("lower", {"lib/api": "new\n"})
    upper = ada.save("upper", {"app/main": "needs the new api\n"}, parent=lower, base=base)
    ada.do("lower", "submit")
    head = cluster.land({"lib/other" if CONTROL else "lib/api": "newer\n" if os.environ.get("VARIANT") == "edit" else "old\n"})
    step("CI reads the upper draft over the head, and passes it")
    status, tested = ci.ask("GET", f"/v1/file/{head}+{upper}/lib/api")
    need(status in (200, 409), f"the read got {status} {tested}")
    ci.do("upper", "check", name="test", at=f"{head}+{upper}" if status == 200 else upper, passed=True)
    verdict, answer = ada.post("upper", "submit", version=upper)
    if verdict == 409:
        return "the draft does not land without a rebase"
    same((verdict, answer), (200, {"seq": head + 1}), "the submit")
    expect(status == 200, f"{head}+{upper} is a conflict, but {upper} landed on {head} as it is")
    landed = ada.file(head + 1, "lib/api")
    expect(tested == landed, f"lib/api is {tested!r} at {head}+{upper}, but {landed!r} once {upper} has landed on {head}")
    return "the tree that was read is the tree that landed"


case(main)
