#!/usr/bin/env python3
""" "An owner's block holds for every version, until that owner withdraws it or approves. It follows them through a rename",
and votes from people who own none of the files "have no effect" (reference/policy.md).

The owner `sam` blocks a draft, and is renamed to `sam.old`, also in the policy. Another person gets the name `sam`, and owns
nothing. They vote on the draft (VOTE, by default `block`). The draft must not land. With CONTROL=1 they do not vote."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe())
    for name, subject in ("sam", "00u1"), ("olga", "00u2"), ("pat", "00u3"):
        cluster.cli("token", "bind", name, "--subject", subject)
    olga, pat, first, second = Person(cluster, "olga"), Person(cluster, "pat"), Laptop(cluster), Laptop(cluster, "second")
    first.login()
    cluster.land({"POLICY": 'owners = ["olga", "sam"]\n'})
    version = pat.save("fix", {"a": "text"})
    olga.do("fix", "review", version=version, vote="approve")
    first.person().do("fix", "review", version=version, vote="block")
    cluster.cli("token", "bind", "sam.old", "--subject", "00u1")
    cluster.land({"POLICY": 'owners = ["olga", "sam.old"]\n'})
    cluster.cli("token", "bind", "sam", "--subject", "00u4")
    provider.subject = "00u4"
    time.sleep(2)
    second.login()
    same(pat.post("fix", "submit", version=version)[0], 409, "the submit of the blocked draft")
    if not CONTROL:
        second.person().do("fix", "review", version=version, vote=os.environ.get("VOTE", "block"))
    status, answer = pat.post("fix", "submit", version=version)
    expect(status != 200, f"the draft landed as {answer.get('seq')} with the votes {olga.draft('fix')['reviews']}")
    return "the block holds"


case(main)
