#!/usr/bin/env python3
"""A replica has missed a move to a new bucket, and `cluster status` names it. It still takes the retired bucket's word
that a content does not exist. "A replica refuses a retired, mistyped or foreign one." "Failures and overload cause only
retryable errors." With CONTROL=1 it gets its new configuration before it starts."""

from store_moves_lib import *


def main(tmp):
    old, new = Bucket(), Bucket()
    site = BucketSite(tmp, old)
    absent, *present = site.replicas
    site.stop(absent)
    site.configure(present, old, new)
    site.wait_until_in_both()
    site.configure(present, new)
    delete_notes_of_pair(new)
    site.land({"after.txt": "after"})
    site.ok("checkout", "work", "--method", "plain")
    (site.root / "work/draft.txt").write_text("draft")
    site.ok("draft", "save", "-m", "A draft", cwd=site.root / "work")
    time.sleep(3)
    until(lambda: site.metric(site.leader(), "trunkline_retained_bytes") == 0, "the replicas to drop the contents")
    if CONTROL:
        site.copy(absent)
    site.start(absent), site.wait(absent)

    commands = [("verify",), ("backup", "backup"), ("submit", "d1")]
    answers = {it[0]: site.say(*it, TRUNKLINE_URL=f"http://{site.address(absent)}") for it in commands}
    verdicts = {name: text for name, (code, text) in answers.items() if code not in (0, 75)}
    expect(not verdicts, f"nothing is lost, but these commands have failed for good: {verdicts}")
    return "no command gives a wrong verdict"


case(main, 240)
