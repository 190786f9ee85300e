#!/usr/bin/env python3
"""The guide says of a waiting submit: "The submitter, the draft's authors and administrators may cancel the request"
(guides/review.md).

Bob adds a file to Ada's draft, and Ada builds on it. She then goes back to her first version, and Bob saves the joint version
again. He has made the newest version, and it holds his file, so he must be able to cancel a submit.
With VARIANT=ada Ada brings the joint version back. With CONTROL=1 Bob's last save differs from it by one character."""

from access_lib import *


def main(tmp):
    cluster = small(tmp)
    ada, bob = Person(cluster, "ada"), Person(cluster, "bob")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    first, joint = {"a": "1"}, {"a": "2", "b": "Bob's work"}
    last = (ada if os.environ.get("VARIANT") == "ada" else bob, joint | {"a": "3"} if CONTROL else joint)
    version = ada.save("fix", first)
    for person, files in [(bob, joint | first), (ada, joint), (ada, first), last]:
        version = person.save("fix", files, replaces=version)
    ada.do("fix", "submit", wait=True, version=version)
    status, answer = bob.post("fix", "cancel-submit")
    expect(status == 200, f"Bob's file is in the draft, but his cancel got {status} {answer}")
    return "Bob can cancel"


case(main)
