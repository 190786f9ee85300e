#!/usr/bin/env python3
"""P9, and queue.md: a submit that does not merge with the head gets `409 conflict` with `paths`.

Under a queue, the retry of such a submit (after a lost answer or a 503) gets `409 policy` with no needs and no paths.
CONTROL=1 leaves the queue out, and the retry then names the conflict again.
"""

from core_lib import CONTROL, NO_SEARCH, small_cluster
from draft_lib import *


def main(tmp):
    cluster = small_cluster(tmp, flags=NO_SEARCH)
    ada, ci = Person(cluster, "ada"), Person(cluster, "ci")
    cluster.land({"app/POLICY": ("" if CONTROL else "queue = true\n") + '[check.test]\nby = "ci"\n', "app/main": "old\n"})
    for id in ("first", "second"):
        ci.do(id, "check", name="test", at=ada.save(id, {"app/main": f"{id}\n"}), passed=True)
    ada.do("first", "submit")
    lost, retried = (ada.post("second", "submit", wait=True, retry_id="once")[1] for _ in range(2))
    same((lost["error"], lost["paths"]), ("conflict", ["app/main"]), "the first answer")
    expect((retried["error"], retried.get("paths")) == ("conflict", ["app/main"]), f"the retry got {retried}")
    return "the retry names the conflict"


case(main)
