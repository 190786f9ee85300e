#!/usr/bin/env python3
"""Two projects require the check `test`, and docs/examples/draft-runner tests app/. A draft breaks the test of billing/,
and adds a file there whose name is in Latin-1. The guide to CI promises: "The script reports nothing for a draft that
needs its check for a file outside its paths." So the draft must not land. With CONTROL=1 the name is in UTF-8."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    ci, ada = cluster.new_token("ci"), cluster.new_token("ada")
    policy = '[check.test]\nby = "ci"\n'
    cluster.land({"app/test.sh": "exit 0\n", "billing/test.sh": "exit 0\n", "app/POLICY": policy, "billing/POLICY": policy})
    work = Copy(cluster, "work", "plain", "billing", TRUNKLINE_TOKEN=ada)
    name = os.fsdecode("billing/café.txt".encode("utf-8" if CONTROL else "latin-1"))
    work.write({"billing/test.sh": "exit 1\n", name: "a fixture\n"})
    work.save("-m", "Break billing")
    later = save_draft(cluster, "later", {"app/main": "1\n"})
    _, log = start_example(cluster, "draft-runner", tmp / "state", "test", "sh app/test.sh", "app/", TRUNKLINE_TOKEN=ci)
    until(lambda: f"{later} pass" in log.read_text(), "the result of a later draft", 60)
    work("submit", code=None)
    expect(
        on_trunk(cluster, "billing/test.sh") == "exit 0\n",
        f"billing/ landed untested, on the result of the runner of app/: {' '.join(log.read_text().split())}",
    )
    return "the untested draft did not land"


case(main)
