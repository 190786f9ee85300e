#!/usr/bin/env python3
"""P67: "An owner's block holds for every version until that owner lifts it." It "follows them through a rename with
`token bind`, and a later holder of their old name cannot lift it" (reference/policy.md).

Sam's name is bound in advance, as guides/sign-in.md advises, and he blocks with the token that he still has. He becomes
`sam.old`, and the block follows. Then a new colleague gets the name `sam`. The block must hold.
With CONTROL=1 the colleague gets another name."""

from access_lib import *


def main(tmp):
    cluster = small(tmp, "cluster", *Provider(tmp).describe())
    sam, pat = Person(cluster, "sam"), Person(cluster, "pat")
    cluster.cli("token", "bind", "sam", "--subject", "00u1")
    cluster.land({"POLICY": 'owners = ["sam"]\napprovals = 0\n'})
    sam.do("fix", "review", version=pat.save("fix", {"a": "1"}), vote="block")
    cluster.cli("token", "bind", "sam.old", "--subject", "00u1")
    cluster.land({"POLICY": 'owners = ["sam.old"]\napprovals = 0\n'})
    same(pat.post("fix", "submit")[0], 409, "a submit after the rename")

    cluster.cli("token", "bind", "samuel" if CONTROL else "sam", "--subject", "00u2")
    expect(pat.post("fix", "submit")[0] == 409, "the draft landed, although nobody has lifted its owner's block")
    return "the block holds"


case(main)
