#!/usr/bin/env python3
"""P251 and queue.md, rule 5: a failure ejects an entry only once the entries in its candidate have passed or landed. Also P318.

The runner sends a guard with each pass, and none with a failure (a broken build cannot tell what it would have read).
app/ has come to depend on lib/ since the draft's base. The candidate of `innocent` holds `culprit`, which breaks lib/ and has not
been tested yet. Its failure ejects `innocent` at once. With CONTROL=1 the failure repeats the guard of the last pass.
"""

from core_lib import CONTROL, NO_SEARCH, small_cluster
from draft_lib import *

CHECK = '[check.test]\nby = "ci"\n'


def main(tmp):
    cluster = small_cluster(tmp, flags=NO_SEARCH)
    ada, bob, ci = (Person(cluster, name) for name in ("ada", "bob", "ci"))
    cluster.land(
        {
            "app/POLICY": 'queue = true\ninputs = ["lib", "build"]\n' + CHECK,
            "lib/POLICY": 'queue = true\ninputs = ["build"]\n' + CHECK,
            "app/main": "1\n",
            "lib/code": "1\n",
            "build/deps": "app:\n",
        }
    )
    bad, good = bob.save("culprit", {"lib/code": "broken\n"}), ada.save("innocent", {"app/main": "2\n"})
    ci.do("culprit", "check", name="test", at=bad, passed=True, guard=["lib", "build"])
    ci.do("innocent", "check", name="test", at=good, passed=True, guard=["app", "build"])
    cluster.land({"build/deps": "app: lib\n"})
    bob.do("culprit", "submit", wait=True), ada.do("innocent", "submit", wait=True)
    entry = lambda id: ada.draft(id).get("queue") or {}
    candidate = lambda id, old=None: until(lambda: (new := entry(id).get("candidate")) != old and new, f"a candidate of {id}")
    ahead, first = candidate("culprit"), candidate("innocent")
    ci.do("innocent", "check", name="test", at=first, passed=True, guard=["app", "build", "lib"])
    second = candidate("innocent", first)
    same(ci.file(second, "lib/code"), "broken\n", "the entry ahead in the second candidate")
    step("that candidate fails")
    ci.do("innocent", "check", name="test", at=second, passed=False, guard=["app", "build", "lib"] if CONTROL else [])
    time.sleep(3)
    same(entry("culprit").get("state"), "testing", "the entry ahead")
    ejected = ada.draft("innocent").get("ejected")
    expect(
        not ejected,
        f"it is ejected while `culprit`, which is in {second}, is still being tested: {ejected and ejected['message'][:50]}",
    )
    ci.do("culprit", "check", name="test", at=ahead, passed=False)
    until(
        lambda: (
            (at := entry("innocent").get("candidate")) not in (None, second)
            and not ci.post("innocent", "check", name="test", at=at, passed=True)
            or ada.draft("innocent")["state"] == "landed"
        ),
        "the innocent entry to land",
    )
    return "the entry waited for the one ahead, and landed without it"


case(main)
