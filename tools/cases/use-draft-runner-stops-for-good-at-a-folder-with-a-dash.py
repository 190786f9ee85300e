#!/usr/bin/env python3
"""A draft edits app/, and by mistake also adds a file in a folder named `-p`. Its author abandons it.
docs/examples/draft-runner "runs one check on every draft whose policy asks for it", so the next draft must get its
result, at the latest after a restart of the runner. With CONTROL=1 the folder is named `p`."""

from user_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    ci = cluster.new_token("ci")
    cluster.land({"app/main": "1\n", "app/POLICY": '[check.test]\nby = "ci"\n'})
    save_draft(cluster, "stray", {"app/main": "2\n", "p/file" if CONTROL else "-p/file": "stray\n"})
    cluster.cli("draft", "abandon", "stray")
    version = save_draft(cluster, "next", {"app/main": "3\n"})

    def run_once():
        runner, log = start_example(cluster, "draft-runner", tmp / "state", "test", "true", "app/", TRUNKLINE_TOKEN=ci)
        until(lambda: runner.poll() is not None or f"{version} pass" in log.read_text(), "a result or the runner's end", 45)
        stop_example(runner)
        return log.read_text()

    printed = run_once()
    printed = printed if f"{version} pass" in printed else run_once()
    expect(f"{version} pass" in printed, f"the runner exits at every start, and tests no later draft: {printed.strip()}")
    return "the next draft got its result"


case(main)
