#!/usr/bin/env python3
"""P321, P253: a run without a result within `deadline_seconds` counts as failed, so nobody can hold up a folder.

The leader's clock is 8 hours ahead while it makes one candidate, and is then corrected. The run never reports. Its deadline of 5 s
does not come for 8 hours, under any leader, and a tested entry behind it waits. CONTROL=1 leaves the clock alone.
"""

from clock_lib import *


def main(tmp):
    cluster = cluster_with_clocks(tmp)
    ada, bob, ci = (Person(cluster, name) for name in ("ada", "bob", "ci"))
    cluster.land({"app/POLICY": 'queue = true\ninputs = ["lib"]\n[check.test]\nby = "ci"\ndeadline_seconds = 5\n'})
    for who, id in ((bob, "hangs"), (ada, "behind")):
        ci.do(id, "check", name="test", at=who.save(id, {f"app/{id}": "1\n"}), passed=True)
    cluster.land({"lib/code": "1\n"})
    leader = cluster.settled()[0]
    entry = lambda id: ada.draft(id).get("queue") or {}
    move_clock(cluster, leader, 0 if CONTROL else 8 * 3600)
    bob.do("hangs", "submit", wait=True)
    until(lambda: entry("hangs").get("candidate"), "a candidate")
    move_clock(cluster, leader, 0)
    step("every clock is right again, and the leader restarts")
    cluster.signal(leader, signal.SIGTERM), start(cluster, leader), cluster.settled()
    ada.do("behind", "submit", wait=True)

    def has_landed():
        if (now := entry("behind")).get("state") == "testing":
            ci.post("behind", "check", name="test", at=now["candidate"], passed=True)
        return ada.draft("behind")["state"] == "landed"

    if not eventually(has_landed, 75):
        same(entry("behind").get("waits_for"), ["hangs"], "what the entry behind waits for")
        raise Bug(
            f"after 75 s, a run with a deadline of 5 s still holds up the queue; it is due in {entry('hangs')['deadline'] - time.time():.0f} s"
        )
    return "the late entry was ejected, and the next one landed"


case(main, 180)
