#!/usr/bin/env python3
"""Ada submits her draft from outside the working copy, and the submit waits for a review. She notices a secret, and amends it out.
`commit --amend` must cancel that submit, or say that the draft can still land, as `drop` does. With CONTROL=1 she submits in the working copy."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    ada, bob = cluster.new_token("ada"), cluster.new_token("bob")
    cluster.land({"app/main.py": "old\n"})
    head = cluster.land({"app/POLICY": 'owners = ["bob"]\n'})
    work = Copy(cluster, "work", "plain", "app", TRUNKLINE_TOKEN=ada)
    work.write({"app/main.py": "new\n", "app/password": "hunter2\n"})
    version = work.save("-m", "A fix")
    work("submit", "--wait") if CONTROL else work("submit", version, "--wait", cwd=tmp)
    work.write({"app/password": None})
    done = work("commit", "--amend")
    if any(word in done.said.lower() for word in ("submit", "still land")):
        return f"the author was told: {done.said}"
    cluster.cli("review", version, "--approve", TRUNKLINE_TOKEN=bob)
    expect(
        not within(30, lambda: cluster.head() > head and on_trunk(cluster, "app/password")),
        f"`commit --amend` said only {done.said!r}, and the secret then landed",
    )
    return "the secret did not land"


case(main)
