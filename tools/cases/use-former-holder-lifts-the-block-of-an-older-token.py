#!/usr/bin/env python3
""" "An owner's block holds for every version, until that owner withdraws it or approves", and votes from people who own none
of the files "have no effect" (reference/policy.md).

The token `security` is an owner. An administrator binds that name to Sam's account by mistake, and corrects it to `sam` before
Sam ever signs in. Later the token blocks Sam's draft. Sam, who owns nothing, sends `withdraw`. The draft must not land.
With CONTROL=1 the mistake is not made."""

from access_lib import *


def main(tmp):
    cluster = small(tmp, "cluster", *Provider(tmp).describe())
    laptop, security, olga = Laptop(cluster), Person(cluster, "security"), Person(cluster, "olga")
    cluster.cli("token", "bind", "olga", "--subject", "00u2")
    cluster.land({"POLICY": 'owners = ["olga", "security"]\n'})
    if not CONTROL:
        cluster.cli("token", "bind", "security", "--subject", "00u1")
    cluster.cli("token", "bind", "sam", "--subject", "00u1")
    time.sleep(2)
    laptop.login()
    sam = laptop.person()
    version = sam.save("fix", {"a": "text"})
    olga.do("fix", "review", version=version, vote="approve")
    security.do("fix", "review", version=version, vote="block")
    same(sam.post("fix", "submit", version=version)[0], 409, "the submit of the blocked draft")
    sam.post("fix", "review", version=version, vote="withdraw")
    status, answer = sam.post("fix", "submit", version=version)
    expect(status != 200, f"the draft landed as {answer.get('seq')} with the votes {olga.draft('fix')['reviews']}")
    return "the block holds"


case(main)
