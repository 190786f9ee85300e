#!/usr/bin/env python3
"""Bob saves a new version of the draft beneath Ada's, and both change one line. The server's rebase reports the conflict, and tells Ada
to take her draft and pull. Her working copy must then hold both lines, so that she can resolve the conflict before Bob's draft lands."""
from draft_lib import *


def main(tmp):
    cluster = Cluster(tmp, replicas=1, caches=1)
    ada, bob, work = Person(cluster, "ada"), Person(cluster, "bob"), tmp / "work"
    ada.save("upper", {"a": "Ada's line\n"}, parent=bob.save("lower", {"a": "first\n"}))
    bob.save("lower", {"a": "Bob's line\n"})
    same(ada.post("upper", "rebase")[0], 409, "the server's rebase")
    ada.cli("checkout", work, code=0)
    ada.cli("draft", "take", "upper", cwd=work)
    ada.cli("pull", cwd=work)
    text = (work / "a").read_text()
    expect("Ada's line" in text and "Bob's line" in text, f"after `draft take` and `pull` the file holds only {text!r}")
    return "the working copy shows the conflict"


case(main)
